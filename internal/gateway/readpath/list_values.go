package readpath

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

const (
	// maxListedValueSize lets the get of a listed value do without a reservation of its own.
	maxListedValueSize = admission.MaxUnreservedBytes
	// maxValuePageBytes bounds a response with values in base64, apart from escapes and common prefixes.
	maxValuePageBytes = 4 << 20
	// entryFramingBytes bounds the names and the fields of fixed size in an entry of a response.
	entryFramingBytes = 224
)

// ListedValue is an entry of a list with its verified value.
type ListedValue struct {
	Entry wire.ListEntry // nil if the key was deleted after it was listed
	// Value is nil if it is larger than 32 KiB. It must not be modified.
	Value []byte
}

func (v *ListedValue) isValueListed() bool {
	return v.Entry != nil && v.Entry.GetSize() <= maxListedValueSize
}

func (v *ListedValue) getEncodedSize() int {
	if v.Entry == nil {
		return 0
	}
	size := entryFramingBytes + len(v.Entry.GetKey()) + len(v.Entry.GetContentType()) + len(v.Entry.GetMetadata())
	if v.isValueListed() {
		size += base64.StdEncoding.EncodedLen(int(v.Entry.GetSize()))
	}
	return size
}

// valuePage is a page whose entries are held until their values are known.
type valuePage struct {
	query    *ListQuery
	items    []ListedValue
	prefixes []string
	cursor   string
}

// truncate ends the page at maxValuePageBytes, and returns its size.
func (p *valuePage) truncate() (byteCount int) {
	var lastKey []byte
	for index := range p.items {
		item := &p.items[index]
		if byteCount+item.getEncodedSize() > maxValuePageBytes {
			p.items, p.cursor = p.items[:index], p.query.encodeCursor(lastKey)
			p.prefixes = slices.DeleteFunc(p.prefixes, func(prefix string) bool { return prefix > string(lastKey) != p.query.IsReverse })
			break
		}
		if byteCount += item.getEncodedSize(); item.Entry != nil {
			lastKey = item.Entry.GetKey()
		}
	}
	return byteCount
}

// ListValues is List, or ListDelimited with a delimiter, and adds the values. Each counts as a read.
//
// An entry and its value are of one version. A value that the gateway has not cached takes a get, which may find a later
// version, or none. The page then has that instead, which a scan permits for a key that changes meanwhile.
func (r *Reader) ListValues(query ListQuery, delimiter []byte, visit func(ListedValue)) (prefixes []string, cursor string, err error) {
	if err := r.request.AuthorizePrefix(inflight.ActionRead, query.findCommonPrefix()); err != nil {
		return nil, "", err
	}
	page := valuePage{query: &query}
	page.prefixes, page.cursor, err = r.ListDelimited(query, delimiter, func(entry wire.ListEntry) {
		page.items = append(page.items, ListedValue{Entry: bytes.Clone(entry)})
	})
	if err != nil {
		return nil, "", err
	}
	byteCount := page.truncate()
	if err := r.request.WaitForShare(admission.SizedWork, admission.Cost(len(page.items))*admission.ReadCost+admission.GetDownloadCost(byteCount)); err != nil {
		return nil, "", err
	}
	if err := r.request.ReserveMemory(2 * byteCount); err != nil { // for the values and the response
		return nil, "", err
	}
	if err := r.readListedValues(page.items, query.AsOfMs); err != nil {
		return nil, "", err
	}
	r.expectedPageSize = page.truncate() + typicalListEntryBytes // Values may have grown.
	r.request.PrepareToProcess(r.expectedPageSize)
	valueCount := 0
	for _, item := range page.items {
		if item.Entry == nil {
			continue
		} else if item.Value != nil {
			valueCount++
		}
		visit(item)
		if err := r.reservePage(); err != nil {
			return nil, "", err
		}
	}
	r.request.BillReads(valueCount)
	return page.prefixes, page.cursor, nil
}

func (r *Reader) readListedValues(items []ListedValue, asOfMs int64) error {
	var uncached []*ListedValue
	for index := range items {
		if item := &items[index]; item.isValueListed() {
			if item.Value = r.findCachedBody(item.Entry); item.Value == nil {
				uncached = append(uncached, item)
			}
		}
	}
	if len(uncached) == 0 {
		return nil
	}
	return r.runWorkers(inflight.StageFetch, len(uncached), func(worker *Reader, index int) error {
		item := uncached[index]
		result := worker.GetAndWait(GetRequest{Key: item.Entry.GetKey(), MaxValueSize: maxListedValueSize, AsOfMs: asOfMs})
		if errors.Is(result.Err, apierror.ErrNotFound) {
			item.Entry = nil
			return nil
		} else if result.Err != nil {
			return result.Err
		}
		head := result.Head
		item.Entry = wire.AppendListEntry(nil, item.Entry.GetIndexKey(), &wire.ListedHead{
			Version: head.Version, ExpiresAtMs: head.ExpiresAtMs, Size: head.Size, Hash: body.Hash(head.Hash),
			ContentType: []byte(head.ContentType), Metadata: head.Metadata,
		})
		if item.Value = result.Value.Data; head.Size == 0 {
			item.Value = []byte{}
		}
		return nil
	})
}

// findCachedBody returns the value with the entry's hash, or nil.
func (r *Reader) findCachedBody(entry wire.ListEntry) (data []byte) {
	s, size := r.service, int(entry.GetSize())
	switch {
	case size == 0:
		return []byte{}
	case !bodycache.IsCachedByKey(size):
		data, _ = s.cache.Get(bodycache.NewKey(bodycache.ScopeHash(r.request.Tenant.ID, body.Hash(entry.GetHash())), size))
	default:
		if cached := s.cache.GetByKey(entry.GetIndexKey()); bytes.Equal(cached.Hash, entry.GetHash()) && len(cached.Data) == size {
			data = cached.Data
		}
	}
	if data != nil { // The get counts a miss.
		s.metrics.countCacheLookup(true)
	}
	return data
}
