package control

import (
	"context"
	"math"
	"time"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// historyConfirmationTimeout lets every node that is up send a heartbeat to a new leader.
	historyConfirmationTimeout = 2 * routing.HeartbeatInterval
	historyPollInterval        = 50 * time.Millisecond
)

// witnessedLeader is the leader of one request. It makes the loss of a change of tenants or tokens a mismatch of the
// history: the change raises the epoch, which every storage node saves, and the witnesses do so before it is acknowledged.
type witnessedLeader struct {
	*leader
	deadline                *wire.ProcessTime // may be nil
	hasProposedTenantChange bool
	awaitsWitnesses         bool
}

func (l *witnessedLeader) GetRemainingTime() time.Duration {
	if l.deadline == nil {
		return math.MaxInt64
	}
	return time.Duration(max(l.deadline.UptimeMs-node.GetProcessTime().UptimeMs, 0)) * time.Millisecond
}

// Propose also raises the epoch if command is refused, because an earlier attempt of the request may have applied it.
func (l *witnessedLeader) Propose(ctx context.Context, command *root.Command) error {
	// No node can hold a map without placement groups as evidence. The directory of any confirmed history supersedes this one.
	if !command.IsDirectoryChange() || len(l.GetState().Map.PlacementGroups) == 0 {
		return l.leader.Propose(ctx, command)
	}
	if !l.hasProposedTenantChange {
		l.waitForConfirmation(ctx)
	}
	l.hasProposedTenantChange, l.awaitsWitnesses = true, true
	// Unlike AdvanceEpoch, an empty UpdateSettings requests no fence, which would make puts store their bodies again.
	return l.proposer.propose(ctx, 0, command, &root.Command{Kind: &root.Command_UpdateSettings{UpdateSettings: &root.UpdateSettings{}}})
}

// waitForConfirmation gives the nodes time to contradict a new leader's history. Followers compare epochs and versions
// of the directory only by number, so those of restored disks would hide the changes on the newest ones.
func (l *leader) waitForConfirmation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, historyConfirmationTimeout)
	defer cancel()
	for current := l.GetState().Map; current.AwaitsConfirmation() && current.CheckHistory() == nil; current = l.GetState().Map {
		if !pace.Sleep(ctx, historyPollInterval) {
			break
		}
	}
}

// MayBeRestored is false for a process that was verified earlier, so that an election without storage nodes blocks no
// revocation. It is also false after a mismatch, with which the state machine refuses changes.
func (l *leader) MayBeRestored() bool {
	current := l.GetState().Map
	return current.AwaitsConfirmation() && current.CheckHistory() == nil && !l.node.Verifier.IsVerified()
}

// WaitForWitnesses returns once a quorum has saved the proposed changes' epoch, or every witness has answered or timed out.
func (l *witnessedLeader) WaitForWitnesses() {
	current := l.GetState().Map
	if !l.awaitsWitnesses || current.CheckHistory() != nil {
		return
	}
	l.awaitsWitnesses = false
	saved := make(chan struct{})
	l.node.recorder.SaveEpoch(current, func() { close(saved) })
	<-saved
}
