package indexclient

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// ErrAgeUnknown is final, because no later reply can show the age.
var ErrAgeUnknown = errors.New("control nodes have restarted, and their wall clocks do not exclude that the gateway's machine was paused after the write arrived")

// noPauseCheck satisfies no leader, which then sends its rule.
var noPauseCheck = &wire.PauseCheck{}

// groupPauseCheck is immutable.
type groupPauseCheck struct {
	rule *wire.PauseCheckRule
	// check is nil until the voters have been surveyed in the rule's interval.
	check *wire.PauseCheck
	// That survey has excluded a pause for the writes that arrived from coveredSince on.
	coveredSince time.Time
}

// pauseChecks has the last rule of each group.
type pauseChecks struct {
	mutex   sync.Mutex
	byGroup map[uint32]groupPauseCheck
}

func (p *pauseChecks) getCheck(groupID uint32) groupPauseCheck {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byGroup[groupID]
}

// recordRule takes the rule in a leader's response, which is nil if the last one holds and the group has a spare voter.
func (p *pauseChecks) recordRule(groupID uint32, rule *wire.PauseCheckRule) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.byGroup[groupID]
	switch {
	case rule == nil && known.rule.GetLacksSpareVoter():
		known.rule = &wire.PauseCheckRule{Interval: known.rule.Interval, VoterNodeIds: known.rule.VoterNodeIds}
	case rule == nil:
		return
	case rule.Interval.IsSame(known.rule.GetInterval()):
		known.rule = rule
	default:
		known = groupPauseCheck{rule: rule}
	}
	p.byGroup[groupID] = known
}

func (p *pauseChecks) removeRule(groupID uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.byGroup, groupID)
}

func (p *pauseChecks) recordSurvey(groupID uint32, interval *wire.ElapsedInterval, coveredSince time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.byGroup[groupID]; interval.IsSame(known.rule.GetInterval()) {
		p.byGroup[groupID] = groupPauseCheck{known.rule, &wire.PauseCheck{Interval: interval}, coveredSince}
	}
}

// uptimeSurvey is one write's wait for the uptimes of a group's voters.
type uptimeSurvey struct {
	groupID uint32
	rule    *wire.PauseCheckRule
	// awaitsAll is set after the first majority has left the write's age open.
	awaitsAll bool

	finished     eventloop.Event
	check        *wire.PauseCheck // nil without a majority
	coveredSince time.Time
}

// CheckPauses prepares a commit whose age only this machine's clock limits. The group's elapsed time shows a pause of
// that clock, unless it stood still too. Where the leader cannot exclude that, the voters' uptimes must.
// The caller then asks the router's pause detector.
func (c *Client) CheckPauses(task *eventloop.Task, commit *Commit, arrivedAt time.Time) error {
	known := c.pauseChecks.getCheck(commit.GroupID)
	switch {
	case known.rule == nil:
		commit.pauseCheck = noPauseCheck
		return nil
	case known.check != nil && !known.rule.LacksSpareVoter && !arrivedAt.Before(known.coveredSince):
		commit.pauseCheck = known.check
		return nil
	}
	for _, awaitsAll := range []bool{false, true} {
		survey := &uptimeSurvey{groupID: commit.GroupID, rule: known.rule, awaitsAll: awaitsAll}
		c.surveys.Add(survey)
		survey.finished.Wait(task)
		if survey.check == nil {
			return rpc.Errorf(rpc.CodeUnavailable, "most voters of group %d have not reported their uptimes", commit.GroupID)
		}
		if !arrivedAt.Before(survey.coveredSince) {
			commit.pauseCheck = survey.check
			return nil
		}
	}
	return ErrAgeUnknown
}

func (c *Client) sendSurveys(surveys []*uptimeSurvey) {
	describe := func(item *uptimeSurvey) (uint32, int) { return item.groupID, 1 }
	eventloop.SplitBatch(surveys, math.MaxInt, describe, c.sendSurvey)
}

func (c *Client) sendSurvey(groupID uint32, items []*uptimeSurvey) {
	rule := items[len(items)-1].rule
	majority := len(rule.VoterNodeIds)/2 + 1
	replyCount := majority
	if slices.ContainsFunc(items, func(item *uptimeSurvey) bool { return item.awaitsAll }) {
		replyCount = len(rule.VoterNodeIds)
	}
	c.Router.SurveyUptimes(rule.VoterNodeIds, replyCount, func(replies []*wire.VoterTime) {
		var check *wire.PauseCheck
		coveredSince := c.Router.Pauses.GetCoveredSince(replies)
		if len(replies) >= majority {
			check = &wire.PauseCheck{Interval: rule.Interval, FollowsArrival: true}
			c.pauseChecks.recordSurvey(groupID, rule.Interval, coveredSince)
		} else {
			c.pauseChecks.removeRule(groupID) // The voters may have changed.
		}
		for _, item := range items {
			item.check, item.coveredSince = check, coveredSince
			item.finished.Set()
		}
	})
}

// mergePauseChecks returns what holds for the writes of both checks, each of which may be nil.
func mergePauseChecks(first, second *wire.PauseCheck) *wire.PauseCheck {
	switch {
	case first == nil || first == second:
		return second
	case second == nil:
		return first
	case !first.Interval.IsSame(second.Interval):
		return noPauseCheck
	case first.FollowsArrival:
		return second
	}
	return first
}
