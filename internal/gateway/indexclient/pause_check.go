package indexclient

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxSurveyAge bounds the time between a survey and the commit, in which the start of a pause goes unnoticed.
const maxSurveyAge = 250 * time.Millisecond

// ErrAgeUnknown is final, because no later reply can show the age.
var ErrAgeUnknown = errors.New("control nodes have restarted, and their wall clocks do not exclude that the gateway's machine was paused after the write arrived")

// noPauseCheck satisfies no leader, which then sends its rule.
var noPauseCheck = &wire.PauseCheck{}

// uptimeSurvey reads the uptimes of a group's voters and of the gateway's witnesses, for the writes that have joined it
// before its start.
type uptimeSurvey struct {
	groupID uint32
	rule    *wire.PauseCheckRule
	// awaitsAll is set after a majority has left a write's age open. It is constant once isStarted is set.
	awaitsAll bool
	isStarted atomic.Bool

	finished   eventloop.Event
	finishedAt time.Time
	check      *wire.PauseCheck // nil without a majority
	// The survey shows every pause from coveredSince on.
	coveredSince time.Time
}

// pauseChecks has the last rule of each group, and its survey that has not started.
type pauseChecks struct {
	mutex   sync.Mutex
	rules   map[uint32]*wire.PauseCheckRule
	surveys map[uint32]*uptimeSurvey
}

// recordRule takes the rule in a leader's response, which is nil if the last one holds.
func (p *pauseChecks) recordRule(groupID uint32, rule *wire.PauseCheckRule) {
	if rule != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.rules[groupID] = rule
	}
}

func (p *pauseChecks) removeRule(groupID uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.rules, groupID)
}

// joinSurvey returns the group's next survey, or nil if its rule is unknown.
func (c *Client) joinSurvey(groupID uint32, awaitsAll bool) *uptimeSurvey {
	p := &c.pauseChecks
	p.mutex.Lock()
	survey, isScheduled := p.surveys[groupID]
	if rule := p.rules[groupID]; !isScheduled && rule != nil {
		survey = &uptimeSurvey{groupID: groupID, rule: rule}
		p.surveys[groupID] = survey
		defer c.surveys.Add(survey)
	}
	if survey != nil && awaitsAll {
		survey.awaitsAll = true
	}
	p.mutex.Unlock()
	return survey
}

// PreparePauseCheck lets the round trip of CheckPauses overlap the storing of the commit's bodies.
func (c *Client) PreparePauseCheck(commit *Commit) {
	commit.survey = c.joinSurvey(commit.GroupID, false)
}

// FlushSurveys starts the prepared surveys before their scheduled time, as a full round of stores does.
func (c *Client) FlushSurveys() { c.surveys.Flush() }

// CheckPauses prepares a commit whose age only this machine's clock limits. The group's elapsed time may have stood
// still with that clock, so other nodes' uptimes are read after the write's arrival. The caller then asks the router's
// pause detector.
func (c *Client) CheckPauses(task *eventloop.Task, commit *Commit, arrivedAt, deadline time.Time) error {
	survey := commit.survey
	commit.survey, commit.pauseCheck = nil, noPauseCheck
	if survey == nil || survey.finished.IsSet() && time.Since(survey.finishedAt) > maxSurveyAge {
		survey = c.joinSurvey(commit.GroupID, false)
	}
	for ; survey != nil; survey = c.joinSurvey(commit.GroupID, true) {
		if len(commit.Receipts) > 0 && !survey.isStarted.Load() { // A large value is in no round.
			c.FlushSurveys()
		}
		switch {
		case !survey.finished.WaitUntil(task, deadline) || survey.check == nil:
			return rpc.Errorf(rpc.CodeUnavailable, "most voters of group %d have not reported their uptimes", commit.GroupID)
		case !arrivedAt.Before(survey.coveredSince):
			commit.pauseCheck = survey.check
			return nil
		case survey.awaitsAll:
			return ErrAgeUnknown
		}
	}
	return nil
}

// sendSurveys makes one round of calls for all groups with the same voters.
func (c *Client) sendSurveys(surveys []*uptimeSurvey) {
	var cells [][]*uptimeSurvey
	c.pauseChecks.mutex.Lock()
	for _, survey := range surveys {
		delete(c.pauseChecks.surveys, survey.groupID)
		survey.isStarted.Store(true)
		index := slices.IndexFunc(cells, func(cell []*uptimeSurvey) bool {
			return cell[0].awaitsAll == survey.awaitsAll && slices.Equal(cell[0].rule.VoterNodeIds, survey.rule.VoterNodeIds)
		})
		if index < 0 {
			index, cells = len(cells), append(cells, nil)
		}
		cells[index] = append(cells[index], survey)
	}
	c.pauseChecks.mutex.Unlock()
	finishers := make([]func(), len(cells))
	for index, cell := range cells {
		finishers[index] = c.surveyVoters(cell)
	}
	c.Router.SurveyWitnessUptimes(func() {
		for _, finishPart := range finishers {
			finishPart()
		}
	})
}

// surveyVoters finishes the surveys once their voters have replied, and finishPart has been called for the witnesses.
func (c *Client) surveyVoters(cell []*uptimeSurvey) (finishPart func()) {
	var finishedPartCount atomic.Int32
	finishPart = func() {
		if finishedPartCount.Add(1) == 2 {
			for _, survey := range cell {
				survey.finishedAt = time.Now()
				survey.finished.Set()
			}
		}
	}
	voterIDs := cell[0].rule.VoterNodeIds
	majority := len(voterIDs)/2 + 1
	replyCount := majority
	if cell[0].awaitsAll {
		replyCount = len(voterIDs)
	}
	c.Router.SurveyUptimes(voterIDs, replyCount, func(replies []*wire.VoterTime) {
		coveredSince := c.Router.Pauses.GetCoveredSince(replies)
		for _, survey := range cell {
			if len(replies) >= majority {
				survey.check, survey.coveredSince = &wire.PauseCheck{Interval: survey.rule.Interval}, coveredSince
			} else {
				c.pauseChecks.removeRule(survey.groupID) // The voters may have changed.
			}
		}
		finishPart()
	})
	return finishPart
}

// mergePauseChecks returns what holds for the writes of both checks, each of which may be nil.
func mergePauseChecks(first, second *wire.PauseCheck) *wire.PauseCheck {
	switch {
	case first == nil || first == second:
		return second
	case second == nil || first.Interval.IsSame(second.Interval):
		return first
	}
	return noPauseCheck
}
