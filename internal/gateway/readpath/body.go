package readpath

import (
	"bytes"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// Value is a range of a verified value: either a Download or Data.
type Value struct {
	Data     []byte // must not be modified
	Download *Download
}

// valueCopies has the copies of a key's small value that need no storage node. Either may be absent.
type valueCopies struct {
	indexKey   []byte             // nil if the head was not found by its key
	cached     bodycache.KeyValue // as of the start of the lookup
	fromLeader []byte             // not verified
}

func (r *Reader) getValueCopies() valueCopies {
	return valueCopies{r.lookup.IndexKey, r.cachedValue, r.lookup.Value}
}

func (r *Reader) getCacheHash(head *wire.Head) body.Hash {
	return bodycache.ScopeHash(r.request.Tenant.ID, body.Hash(head.Hash))
}

// readBody returns the selected range of head's body, verified, within the memory that the caller has leased.
// If that covers the body, the result is Data, and the caller has also taken the tenant's share for it. Otherwise the
// result is a Download, for which memory must cover one chunk and the body's tree.
func (r *Reader) readBody(head *wire.Head, copies valueCopies, selected body.Range, memory *fairshare.Lease) (Value, error) {
	size := int(head.Size)
	var data []byte
	var err error
	switch {
	case size > max(int(memory.GetSize()), admission.MaxUnreservedBytes):
		download := &Download{reader: r, head: head, remaining: selected}
		return Value{Download: download}, download.startStream()
	case size > bodycache.MaxWholeSize:
		download := &Download{reader: r, head: head, remaining: selected}
		data, err = download.readAll()
		return Value{Data: data}, err
	case bodycache.IsCachedByKey(size) && copies.indexKey != nil:
		data, err = r.readByKey(head, copies)
	default:
		data, err = r.readByHash(head)
	}
	if err != nil {
		return Value{}, err
	}
	return Value{Data: data[selected.Start:selected.End]}, nil
}

// readByKey tries the gateway's cache, the index leader's copy and the storage nodes.
func (r *Reader) readByKey(head *wire.Head, copies valueCopies) (data []byte, err error) {
	s, hash := r.service, body.Hash(head.Hash)
	isCached := string(copies.cached.Hash) == string(head.Hash) && len(copies.cached.Data) == int(head.Size)
	s.metrics.countCacheLookup(isCached)
	if isCached {
		return copies.cached.Data, nil
	}
	data = copies.fromLeader
	if len(data) == int(head.Size) && body.Sum(data) == hash {
		s.metrics.leaderValues.Inc()
	} else {
		data, err = r.fetchBody(head)
		if err != nil {
			return nil, err
		}
		s.index.OfferValue(copies.indexKey, head.Hash, data) // It also replaces a damaged copy.
	}
	s.cache.AddByKey(copies.indexKey, hash, data)
	return data, nil
}

// readByHash tries the gateway's cache and the storage nodes.
func (r *Reader) readByHash(head *wire.Head) ([]byte, error) {
	data, isCached := r.service.cache.Get(bodycache.NewKey(r.getCacheHash(head), int(head.Size)))
	r.service.metrics.countCacheLookup(isCached)
	if isCached {
		return data, nil
	}
	return r.fetchBody(head)
}

// CloneBody reserves memory for the body of a head that the reader has returned. The result stays valid after Close.
func (r *Reader) CloneBody(head *wire.Head) ([]byte, error) {
	head = head.CloneVT() // A fetch may outlast the request.
	size := int(head.Size)
	if err := r.request.ReserveMemory(size + min(size, maxWindowBytes)); err != nil {
		return nil, err
	}
	value, err := r.readBody(head, valueCopies{}, body.Range{End: size}, &r.request.Reservation)
	if size > bodycache.MaxWholeSize { // Its pieces were joined in a new allocation.
		return value.Data, err
	}
	return bytes.Clone(value.Data), err
}
