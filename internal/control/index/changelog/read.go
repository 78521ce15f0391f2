package changelog

import (
	"bytes"
	"sort"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// maxScannedChunkCount bounds the time of one Read, and the size of its response.
const maxScannedChunkCount = 16

// Read answers request, except for the owned spans and the position's term. The keys alias the log.
func (l *Log) Read(request *wire.ListChangesRequest) *wire.ListChangesResponse {
	response := &wire.ListChangesResponse{Position: &wire.ChangePosition{Index: l.lastIndex}}
	if request.After == nil {
		return response
	}
	// The entries up to readIndex have no change that the caller lacks.
	readIndex := request.After.Index
	if request.After.ChangeCount > 0 {
		readIndex--
	}
	if response.IsExpired = readIndex < l.baseIndex || max(readIndex, request.After.Index) > l.lastIndex; response.IsExpired {
		return response
	}
	for _, moved := range l.moves {
		if moved.index > readIndex {
			response.MovedSpans = moved.spans.Clip(request.Span).Union(response.MovedSpans)
		}
	}
	page := page{request: request, response: response, readIndex: readIndex}
	first := sort.Search(len(l.sealed), func(position int) bool { return l.sealed[position].lastIndex > readIndex })
	scannedCount := 0
	for _, sealed := range l.sealed[first:] {
		if !sealed.mayHaveKeys(request.Span) {
			continue
		}
		if !page.addRecords(sealed.records) {
			return response
		}
		if scannedCount++; scannedCount == maxScannedChunkCount {
			response.Position.Index, response.HasMore = sealed.lastIndex, true
			return response
		}
	}
	page.addRecords(l.open)
	return response
}

func (c *chunk) mayHaveKeys(span *wire.Span) bool {
	if len(span.Start) < wire.TenantIDSize || !bytes.HasPrefix(span.End, span.Start[:wire.TenantIDSize]) {
		return true
	}
	word, mask := locateTenant(store.GetTenantID(span.Start))
	return c.tenants[word]&mask != 0
}

// page is a Read in progress.
type page struct {
	request   *wire.ListChangesRequest
	response  *wire.ListChangesResponse
	readIndex uint64
	// The last record in the span was number changeCount of those of the entry at index.
	index       uint64
	changeCount uint32
}

// addRecords reports false if it has ended the response at its limit.
func (p *page) addRecords(records []byte) bool {
	after, response := p.request.After, p.response
	for len(records) > 0 {
		var next record
		if next, records = parseRecord(records); next.index <= p.readIndex || !keyspan.Contains(p.request.Span, next.key) {
			continue
		}
		if p.request.Limit > 0 && len(response.Changes) == int(p.request.Limit) {
			response.Position.Index, response.Position.ChangeCount, response.HasMore = p.index, p.changeCount, true
			return false
		}
		if next.index != p.index {
			p.index, p.changeCount = next.index, 0
		}
		if p.changeCount++; p.index != after.Index || p.changeCount > after.ChangeCount {
			response.Changes = append(response.Changes, &wire.Change{Key: next.key, Version: next.version, IsDeleted: next.isDeleted})
		}
	}
	return true
}
