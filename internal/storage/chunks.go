package storage

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

func parseChunksRequest(request *wire.FetchChunksRequest) (body.StorageID, body.Range, error) {
	selected := body.Range{Start: int(request.Start), End: int(request.End)}
	if len(request.StorageId) != body.StorageIDSize || selected.Len() <= 0 || selected.Len() > maxSmallResponseBytes {
		return body.StorageID{}, selected, rpc.Errorf(rpc.CodeInvalid, "storage_id is %d bytes and the range %d; expected %d, and 1 to %d",
			len(request.StorageId), selected.Len(), body.StorageIDSize, maxSmallResponseBytes)
	}
	return body.StorageID(request.StorageId), selected, nil
}

// fetchChunks returns a range of a body to a gateway, which verifies it.
func (p *process) fetchChunks(ctx context.Context, request *wire.FetchChunksRequest) (*wire.FetchChunksResponse, Attachments, error) {
	id, selected, err := parseChunksRequest(request)
	if err != nil {
		return nil, Attachments{}, err
	}
	s := p.service
	startTime := s.config.Runtime.Now()
	memory, err := s.acquireMemory(ctx, selected.Len())
	if err != nil {
		return nil, Attachments{}, err
	}
	attachments := Attachments{memory: memory, reservedBytes: selected.Len()}
	chunks, err := p.store.ReadChunks(id, selected, request.NeedsTree)
	response := s.attachChunks(&attachments, chunks, err, startTime)
	return response, attachments, nil
}

// startFetchChunks is fetchChunks under the rules of Service.StartFetch.
func (p *process) startFetchChunks(request *wire.FetchChunksRequest, reply func(*wire.FetchChunksResponse, Attachments)) bool {
	id, selected, err := parseChunksRequest(request)
	s, reservedBytes := p.service, max(selected.Len(), minAsyncReservedBytes)
	if err != nil || request.NeedsTree || !s.smallResponseMemory.TryAcquire(int64(reservedBytes)) {
		return false
	}
	attachments, startTime := Attachments{memory: s.smallResponseMemory, reservedBytes: reservedBytes}, s.config.Runtime.Now()
	finish := func(chunks segment.Chunks, err error) {
		response := s.attachChunks(&attachments, chunks, err, startTime)
		reply(response, attachments)
	}
	isStarted := p.store.StartReadChunks(id, selected, func(chunks segment.Chunks) {
		if chunks.Data != nil {
			finish(chunks, nil)
		} else {
			go func() { finish(p.store.ReadChunks(id, selected, false)) }()
		}
	})
	if !isStarted {
		attachments.Release()
	}
	return isStarted
}

func (s *Service) attachChunks(attachments *Attachments, chunks segment.Chunks, readErr error, startTime time.Time) *wire.FetchChunksResponse {
	if !s.checkRead(readErr) {
		s.absentCount.Add(1)
		return &wire.FetchChunksResponse{}
	}
	attachments.addBody(chunks.Data, chunks.Pooled)
	s.recordFetch(attachments, false, startTime)
	return &wire.FetchChunksResponse{IsFound: true, Tree: chunks.Tree}
}

// holdBody runs inline, so that a release cannot overtake its hold.
func (p *process) holdBody(_ *credentials.Identity, request *wire.HoldBodyRequest, reply func(*wire.Empty, error)) {
	id, err := body.StorageIDFromBytes(request.StorageId)
	if err != nil {
		reply(nil, rpc.Errorf(rpc.CodeInvalid, "%v", err))
		return
	}
	if p.requestGate.TryRLock() { // Otherwise the node is starting or stopping, and the next renewal counts.
		defer p.finishRequest()
		p.service.pins.Hold(id, request.DownloadId, time.Duration(request.DurationMs)*time.Millisecond)
	}
	reply(&wire.Empty{}, nil)
}
