package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/commitfile"
)

const (
	// commitSyncInterval bounds the positions that a power loss erases. No write waits for a sync.
	commitSyncInterval = 200 * time.Millisecond
	commitOpenInterval = 2 * time.Second

	problemCommitsUnreadable = "commits_unreadable"
	// mapWaitTimeout bounds the requests that wait for a confirmed map.
	mapWaitTimeout = 2 * time.Second
)

var errNoCommitFile = rpc.Errorf(rpc.CodeUnavailable, "the node cannot open its file %s", commitfile.Name)

// serveAsWitness keeps the log positions by which restarted control nodes detect a rollback. A node that cannot
// open the file still serves bodies, because each group has other witnesses.
func (p *process) serveAsWitness(server *rpc.Server) {
	wire.SaveHistoryPoint.Handle(server, p.saveHistoryPoint)
	var opened atomic.Pointer[commitfile.File]
	opened.Store(p.openCommitFile())
	syncSignal := node.NewSignal()
	wire.RecordCommits.Handle(server, func(ctx context.Context, call *rpc.Incoming, request *wire.WitnessedCommits) (*wire.WitnessedCommits, error) {
		file := opened.Load()
		if file == nil {
			return nil, errNoCommitFile
		}
		if err := witness.CheckSender(p.Maps.Get(), call.Peer.NodeID, request); err != nil {
			return nil, err
		}
		defer syncSignal.Notify()
		response, err := witness.SavePositions(ctx, file, request)
		p.store.RecordWriteResult(commitfile.Name, err)
		if err != nil {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
		}
		return response, nil
	})
	wire.ListCommits.HandleInline(server, func(_ *credentials.Identity, _ *wire.Empty, reply func(*wire.WitnessedCommits, error)) {
		if file := opened.Load(); file != nil {
			reply(witness.BuildAnswer(p.Maps.Get(), file.GetPositions(), p.Incarnation, node.GetProcessTime().UptimeMs), nil)
		} else {
			reply(nil, errNoCommitFile)
		}
	})
	p.Go(func(ctx context.Context) {
		for opened.Load() == nil { // A full filesystem may get space.
			if !pace.Sleep(ctx, commitOpenInterval) {
				return
			}
			opened.Store(p.openCommitFile())
		}
		file := opened.Load()
		p.recordSyncResult(fileutil.SyncDirectory(p.options.DataDirectory))
		syncSignal.NewWorker(func(ctx context.Context) {
			p.recordSyncResult(file.Sync())
			pace.Sleep(ctx, commitSyncInterval)
		})(ctx)
		p.recordSyncResult(errors.Join(file.Sync(), file.Close()))
	})
}

// openCommitFile returns nil after a failure, which is a problem until a later call succeeds.
func (p *process) openCommitFile() *commitfile.File {
	file, err := commitfile.Open(vfs.Default, p.options.DataDirectory)
	if err != nil {
		p.service.logFailure("cannot witness the commits of index groups", err)
		p.Router.Problems.Report(problemCommitsUnreadable, fmt.Sprintf("it cannot open its file %s, so it witnesses no commit (check its disk): %v", commitfile.Name, err))
		return nil
	}
	p.Router.Problems.Clear(problemCommitsUnreadable)
	return file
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
