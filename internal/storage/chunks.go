package storage

import (
	"context"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

// fetchChunks returns a range of a body to a gateway, which verifies it.
func (p *process) fetchChunks(ctx context.Context, request *wire.FetchChunksRequest) (*wire.FetchChunksResponse, Attachments, error) {
	s, selected := p.service, body.Range{Start: int(request.Start), End: int(request.End)}
	if len(request.Hash) != body.HashSize || selected.Len() <= 0 || selected.Len() > maxSmallResponseBytes {
		return nil, Attachments{}, rpc.Errorf(rpc.CodeInvalid, "hash is %d bytes and the range %d; expected %d, and 1 to %d",
			len(request.Hash), selected.Len(), body.HashSize, maxSmallResponseBytes)
	}
	startTime := s.config.Runtime.Now()
	memory, err := s.acquireMemory(ctx, selected.Len())
	if err != nil {
		return nil, Attachments{}, err
	}
	attachments := Attachments{memory: memory, reservedBytes: selected.Len()}
	chunks, err := p.store.ReadChunks(body.Hash(request.Hash), selected, request.NeedsTree)
	if !s.checkRead(err) {
		s.absentCount.Add(1)
		return &wire.FetchChunksResponse{}, attachments, nil
	}
	attachments.addBody(chunks.Data, chunks.Pooled)
	s.recordFetch(&attachments, false, startTime)
	return &wire.FetchChunksResponse{IsFound: true, Tree: chunks.Tree}, attachments, nil
}
