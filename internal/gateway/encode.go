package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/gateway/bodycache"
)

// Encoding turns a value into its part of a bulk response.
type Encoding struct {
	Derivation bodycache.Derivation
	// Encode is a pure function. It returns nil if the value needs no change, and false if the value has no encoding.
	Encode func(value []byte) (encoded []byte, ok bool)
}

// loadItems sets the encoded value of each item that has a head. Fetches and large encodings run concurrently.
func (o *Operation) loadItems(items []BulkItem, encoding Encoding) error {
	var pending []*BulkItem
	for index := range items {
		if item := &items[index]; item.Head != nil && !o.gateway.loadCachedItem(item, encoding) {
			pending = append(pending, item)
		}
	}
	return o.runConcurrently(len(pending), func(_ *Operation, index int) error {
		return o.gateway.finishItem(pending[index], encoding, o.deadline)
	})
}

// loadCachedItem reports whether item is complete. Otherwise it leaves the raw value in item, if that is cached.
func (g *Gateway) loadCachedItem(item *BulkItem, encoding Encoding) bool {
	isLarge := bodycache.IsDerivationCached(int(item.Head.Size))
	if isLarge {
		if item.Value, item.IsEncoded = g.cache.GetDerived(body.Hash(item.Head.Hash), encoding.Derivation); item.Value != nil {
			g.metrics.cacheHits.Inc()
			return true
		}
	}
	value, isCached := g.getCachedBody(item.Head)
	if !isCached {
		return false
	}
	if item.Value = value; !isLarge {
		item.encodeValue(encoding)
	}
	return item.IsEncoded || !isLarge
}

// finishItem caches a large value only in the form that is sent, and without a copy.
func (g *Gateway) finishItem(item *BulkItem, encoding Encoding, deadline time.Time) (err error) {
	hash, isLarge := body.Hash(item.Head.Hash), bodycache.IsDerivationCached(int(item.Head.Size))
	var fetched, encoded []byte
	if item.Value == nil {
		if fetched, err = g.fetchBody(g.newFetch(item.Head), deadline, func() {}); err != nil {
			return err
		}
		item.Value = fetched
	}
	if !item.IsEncoded {
		encoded = item.encodeValue(encoding)
	}
	if isLarge && item.IsEncoded {
		g.cache.AddDerived(hash, encoding.Derivation, encoded)
	}
	switch {
	case fetched == nil:
	case !isLarge:
		g.cache.Offer(hash, fetched)
	case encoded != nil:
		buffer.Put(fetched)
	default:
		g.cache.Add(hash, fetched)
	}
	return nil
}

// encodeValue returns the new value, or nil if the value stays.
func (i *BulkItem) encodeValue(encoding Encoding) (encoded []byte) {
	if encoded, i.IsEncoded = encoding.Encode(i.Value); encoded != nil {
		i.Value = encoded
	}
	return encoded
}
