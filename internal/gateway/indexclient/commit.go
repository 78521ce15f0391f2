package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	maxKeysPerRequest = 512
	// incrementsPerKey is the number of combined increments that count as one key.
	incrementsPerKey = 8
)

// Commit is a command, and what its attempts have returned.
type Commit struct {
	wire.CommandBuffer // if it is empty, only the group's time is requested
	Receipts           []*wire.Receipt
	// ReceiptCounts and TurnID are those of wire.Submission.
	ReceiptCounts []uint32
	TurnID        uint64
	GroupID       uint32
	// EndsRound is set if no other put of the same round of stores still waits for receipts.
	EndsRound bool
	// Result and the leader's MapEpoch are set by an attempt that succeeds.
	Result   *wire.WriteResult
	MapEpoch uint64

	submission wire.Submission
	survey     *uptimeSurvey    // from PreparePauseCheck to CheckPauses
	pauseCheck *wire.PauseCheck // nil without CheckPauses
	deadline   time.Time
	finished   eventloop.Event
	err        error
}

func (c *Commit) hasCommand() bool { return c.GetFirstKey() != nil }

// Commit sends the command to its group's leader. After an error with rpc.CodeUnknown, it may have applied.
func (c *Client) Commit(task *eventloop.Task, commit *Commit, deadline time.Time) error {
	commit.submission.Seal(&commit.Command)
	commit.submission.Receipts, commit.deadline = commit.Receipts, deadline
	commit.submission.ReceiptCounts, commit.submission.TurnId = commit.ReceiptCounts, commit.TurnID
	commit.finished.Reset()
	if len(commit.Receipts) > 0 || commit.pauseCheck.GetInterval() != nil { // It has waited for a round.
		c.commits.AddEarly(commit)
	} else {
		c.commits.Add(commit)
	}
	if commit.EndsRound {
		commit.EndsRound = false
		c.commits.Flush()
	}
	commit.finished.Wait(task)
	return commit.err
}

func (c *Client) sendCommits(commits []*Commit) {
	describe := func(item *Commit) (uint32, int) {
		return item.GroupID, max(len(item.Mutations), len(item.Increment.GetRequests())/incrementsPerKey, 1)
	}
	eventloop.SplitBatch(commits, maxKeysPerRequest, describe, c.sendCommitRequest)
}

func (c *Client) sendCommitRequest(groupID uint32, items []*Commit) {
	request := &wire.ExecuteRequest{GroupId: groupID, Submissions: make([]*wire.Submission, 0, len(items))}
	deadline := items[0].deadline
	for _, item := range items {
		if item.hasCommand() {
			request.Submissions = append(request.Submissions, &item.submission)
			request.PauseCheck = mergePauseChecks(request.PauseCheck, item.pauseCheck)
		}
		if item.deadline.Before(deadline) {
			deadline = item.deadline
		}
	}
	request.Witnessed, request.GatewayClock = c.positions.GetPosition(groupID), c.buildClockSample()
	sentAt := time.Now()
	done := func(response *wire.CommitResponse, err error) {
		if err == nil && len(response.Results) != len(request.Submissions) {
			err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d results for %d commands", groupID, len(response.Results), len(request.Submissions))
		}
		c.recordGroupTime(groupID, response.GetElapsedMs(), sentAt, 0)
		if err == nil {
			c.pauseChecks.recordRule(groupID, response.PauseCheckRule)
		}
		c.finishCommits(groupID, items, response, err)
	}
	if len(request.Submissions) == 0 {
		c.leaders.startTimeQuery(&wire.GetGroupTimeRequest{GroupId: groupID, Witnessed: request.Witnessed}, deadline, done)
		return
	}
	request.OfferedValues = c.offers.takeOffers(groupID)
	c.leaders.startExecute(request, items, deadline, done)
}

func (c *Client) finishCommits(groupID uint32, items []*Commit, response *wire.CommitResponse, err error) {
	c.positions.RecordPosition(groupID, response.GetPosition())
	results := response.GetResults()
	for _, item := range items {
		item.err = err
		if err == nil && item.hasCommand() {
			item.Result, item.MapEpoch, results = results[0], response.MapEpoch, results[1:]
			convertLegacyResult(&item.Command, item.Result)
		}
		item.finished.Set()
	}
}
