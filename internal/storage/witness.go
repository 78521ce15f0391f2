package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/commitfile"
)

const (
	// commitSyncInterval bounds the positions that a power loss erases. No write waits for a sync.
	commitSyncInterval = 200 * time.Millisecond
	// commitSaveTimeout bounds the requests that wait for a stalled disk.
	commitSaveTimeout = time.Second

	problemCommitsUnreadable = "commits_unreadable"
	// mapWaitTimeout bounds the requests that wait for a confirmed map.
	mapWaitTimeout = 2 * time.Second
)

// serveAsWitness keeps the log positions by which restarted control nodes detect a rollback. A node that cannot
// open the file still serves bodies, because each group has other witnesses.
func (p *process) serveAsWitness(server *rpc.Server) {
	wire.SaveHistoryPoint.Handle(server, p.saveHistoryPoint)
	file, err := commitfile.Open(vfs.Default, p.options.DataDirectory)
	if err != nil {
		p.Logger.Warn("cannot witness the commits of index groups until the next start", "error", err)
		p.Router.Problems.Report(problemCommitsUnreadable, fmt.Sprintf("it cannot open its file %s, so it witnesses no commit (check its disk, and restart it): %v", commitfile.Name, err))
		return
	}
	syncSignal := node.NewSignal()
	wire.RecordCommits.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.WitnessedCommits) (*wire.WitnessedCommits, error) {
		if registered := p.Maps.Get().Nodes[call.Peer.NodeID].GetIncarnation(); request.Incarnation != registered {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "node %s has incarnation %x, but the map has %x", call.Peer.Name, request.Incarnation, registered)
		}
		ctx, cancel := context.WithTimeout(ctx, commitSaveTimeout)
		defer cancel()
		defer syncSignal.Notify()
		response := &wire.WitnessedCommits{Positions: map[uint32]*wire.CommitPosition{}}
		for groupID, position := range request.Positions {
			unverified, err := file.SavePosition(ctx, groupID, position, request.VerifiedPositions[groupID])
			if p.store.RecordWriteResult(commitfile.Name, err); err != nil {
				return nil, rpc.Errorf(rpc.CodeUnavailable, "save the position of group %d: %v", groupID, err)
			}
			if unverified != nil {
				response.Positions[groupID] = unverified
			}
		}
		return response, nil
	})
	wire.ListCommits.Handle(server, func(context.Context, *rpc.Incoming, *wire.Empty) (*wire.WitnessedCommits, error) {
		return &wire.WitnessedCommits{Positions: file.GetPositions(), Incarnation: p.Incarnation}, nil
	})
	p.Go(func(ctx context.Context) {
		p.recordSyncResult(fileutil.SyncDirectory(p.options.DataDirectory))
		syncSignal.NewWorker(func(ctx context.Context) {
			p.recordSyncResult(file.Sync())
			pace.Sleep(ctx, commitSyncInterval)
		})(ctx)
		p.recordSyncResult(errors.Join(file.Sync(), file.Close()))
	})
}

// saveHistoryPoint waits for the confirmation of a new root leader's history, before which no point may be saved.
func (p *process) saveHistoryPoint(ctx context.Context, _ *rpc.Incoming, request *wire.MapEpoch) (*wire.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, mapWaitTimeout)
	defer cancel()
	current, err := p.Maps.WaitForEpoch(ctx, request.Epoch)
	for err == nil && !current.IsTrusted() {
		current, err = p.Maps.WaitForEpoch(ctx, current.Epoch+1)
	}
	if err == nil {
		err = p.service.Reconciler.RecordHistory()
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "save the history point of epoch %d: %v", request.Epoch, err)
	}
	return &wire.Empty{}, nil
}

func (p *process) recordSyncResult(err error) {
	if p.store.RecordWriteResult(commitfile.Name, err); err != nil {
		p.service.logFailure("cannot sync the witnessed commits", err)
	}
}
