package gateway

import (
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/bodycache"
)

// valueCopies has the copies of a key's small value that need no storage node. Either may be absent.
type valueCopies struct {
	cached     bodycache.KeyValue // as of the start of the lookup
	fromLeader []byte             // not verified
}

func isSmallValue(size int) bool { return size > 0 && size <= wire.MaxCachedValueSize }

// loadSmallValue is loadBody for a head that satisfies isSmallValue.
func (o *Operation) loadSmallValue(indexKey []byte, head *wire.Head, copies valueCopies) (data []byte, err error) {
	g, hash := o.gateway, body.Hash(head.Hash)
	isCached := string(copies.cached.Hash) == string(head.Hash) && len(copies.cached.Data) == int(head.Size)
	if g.metrics.countCacheLookup(isCached); isCached {
		return copies.cached.Data, nil
	}
	if data = copies.fromLeader; len(data) == int(head.Size) && body.Sum(data) == hash {
		g.metrics.leaderValues.Inc()
	} else {
		if data, err = o.fetchBody(head); err != nil {
			return nil, err
		}
		g.index.OfferValue(indexKey, head.Hash, data) // It also replaces a damaged copy.
	}
	g.cache.AddByKey(indexKey, hash, data)
	return data, nil
}
