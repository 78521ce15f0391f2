package index

import (
	"errors"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// replica is the part of consensus.Replica that a group uses.
type replica interface {
	Status() *consensus.Status
	Propose(data []byte, done func(result any, err error))
	ReadBarrier(done func(err error))
	MedianTime() (lowerMillis, upperMillis int64, ok bool)
	GetMedianLagMs() int64
	ReadVoterClocks() map[uint32]int64
	ListSuccessors() []uint64
	HasDiverged() bool
	CheckIndependence() error
	HasUnrecordedCopies() bool
	ReadEntryTerm(index uint64) (uint64, error)
	HasEntry(term, index uint64) (bool, error)
}

// group is this node's member of one index group.
type group struct {
	id         uint32
	service    *Service
	machine    *state.Machine
	replica    replica
	committer  *committer
	turns      *incrementTurns
	maintainer *maintainer
	migrator   *migrator
	clock      *groupClock
	load       loadSampler
	sample     keySample
	ledger     *witness.Ledger
	readGate   *eventloop.WaitGate // nil without an event loop

	historyQuotas *historyQuotas
}

func newGroup(service *Service, id uint32) *group {
	g := &group{id: id, service: service, machine: state.NewMachine(service.options.CacheBytes, service.metrics.applyReads)}
	g.ledger, g.clock, g.historyQuotas = witness.NewLedger(), newGroupClock(g), newHistoryQuotas()
	g.committer, g.maintainer, g.migrator = newCommitter(g), newMaintainer(g), newMigrator(g)
	g.turns = newIncrementTurns(service.options.Runtime)
	return g
}

func (g *group) stop() {
	g.committer.stop()
	g.turns.stop()
	g.maintainer.task.Stop()
	g.migrator.task.Stop()
}

// checkLeadership returns the replica's status, and an error unless it is a serving leader.
//
// A read of heads passes it both before and after it reads. Lookups whose caller confirms the term see
// only what the leader has applied, and a deposed leader may have applied more than its successor.
func (g *group) checkLeadership() (*consensus.Status, error) {
	status := g.replica.Status()
	if !status.IsServingLeader {
		return nil, rpc.NewNotLeaderError(g.id, status.LeaderNode)
	}
	return status, nil
}

// serveSnapshot answers a request from a snapshot that one of workers opens.
func serveSnapshot[R any](g *group, workers *workerPool, read func(*state.Snapshot) (*R, error), reply func(*R, error)) {
	workers.submit(job{fail: func(err error) { reply(nil, err) }, run: func() {
		var response *R
		err := g.machine.ReadSnapshot(func(s *state.Snapshot) (err error) {
			if workers.isThrottled {
				s.Work = g.service.options.ScanThrottle.StartWork()
				defer s.Work.Pause()
			}
			response, err = read(s)
			return err
		})
		reply(response, err)
	}})
}

// serveAfterBarrier is serveSnapshot after a read barrier.
func serveAfterBarrier[R any](g *group, workers *workerPool, read func(*state.Snapshot) (*R, error), reply func(*R, error)) {
	g.replica.ReadBarrier(func(err error) {
		if err != nil {
			reply(nil, classifyError(err))
			return
		}
		serveSnapshot(g, workers, read, reply)
	})
}

// classifyError converts an error of the consensus host, which may be nil.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	if notLeader, ok := errors.AsType[*consensus.NotLeaderError](err); ok {
		return rpc.NewNotLeaderError(notLeader.GroupID, notLeader.LeaderNode)
	}
	if errors.Is(err, consensus.ErrNotAppended) || errors.Is(err, consensus.ErrUnavailable) {
		return rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	return err
}

func checkKeys(keys ...[]byte) error {
	for _, key := range keys {
		if len(key) < store.MinKeySize || len(key) > store.MaxKeySize {
			return rpc.Errorf(rpc.CodeInvalid, "index key is %d bytes, expected %d to %d", len(key), store.MinKeySize, store.MaxKeySize)
		}
	}
	return nil
}
