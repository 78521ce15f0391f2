package indexclient

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const maxWritesPerRequest = 512

// Commit is a write, and what its attempts have returned.
type Commit struct {
	Write   wire.Write // without a key, only the group's time is requested
	GroupID uint32
	// Result and the leader's MapEpoch are set by an attempt that succeeds.
	Result   *wire.WriteResult
	MapEpoch uint64

	deadline time.Time
	finished eventloop.Event
	err      error
}

// Commit sends the write to its group's leader. After an error with rpc.CodeUnknown, it may have applied.
func (c *Client) Commit(task *eventloop.Task, commit *Commit, deadline time.Time) error {
	commit.deadline = deadline
	commit.finished.Reset()
	if len(commit.Write.Receipts) > 0 {
		c.commits.AddEarly(commit)
	} else {
		c.commits.Add(commit)
	}
	commit.finished.Wait(task)
	return commit.err
}

func (c *Client) sendCommits(commits []*Commit) {
	c.Loop.Pacing.CountWrites(len(commits))
	describe := func(item *Commit) (uint32, int) { return item.GroupID, 1 }
	eventloop.SplitBatch(commits, maxWritesPerRequest, describe, c.sendCommitRequest)
}

func (c *Client) sendCommitRequest(groupID uint32, items []*Commit) {
	request, deadline := &wire.CommitRequest{GroupId: groupID, Writes: make([]*wire.Write, 0, len(items))}, items[0].deadline
	for _, item := range items {
		if item.Write.Key != nil {
			request.Writes = append(request.Writes, &item.Write)
		}
		if item.deadline.Before(deadline) {
			deadline = item.deadline
		}
	}
	request.Witnessed = c.positions.getPosition(groupID)
	request.OfferedValues = c.offers.takeOffers(groupID)
	startLeaderCall(c.leaders, groupID, c.Router.GetLeader(groupID), wire.Commit, request, deadline, func(response *wire.CommitResponse, err error) {
		if err == nil && len(response.Results) != len(request.Writes) {
			err = rpc.Errorf(rpc.CodeUnknown, "group %d returned %d results for %d writes", groupID, len(response.Results), len(request.Writes))
		}
		c.clocks.record(groupID, response, 0)
		c.positions.recordPosition(groupID, response.GetPosition())
		results := response.GetResults()
		for _, item := range items {
			if item.err = err; err == nil && item.Write.Key != nil {
				item.Result, item.MapEpoch, results = results[0], response.MapEpoch, results[1:]
			}
			item.finished.Set()
		}
	})
}
