package edge

import (
	"cmp"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/edge/keycache"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/workerskv"
	"github.com/corvane/certkv/internal/platform/buffer"
)

var errBulkTooLarge = apierror.Errorf(apierror.KindTooLarge, "response_too_large",
	"the values of the bulk get exceed the limit of %d bytes; get fewer keys at once", client.MaxValueBytes)

type workerdBulkGet struct {
	workerskv.BulkGetQuery `json:",inline"`
	CacheTTL               string `json:"cacheTtl"`
}

func serveWorkerdBulkGet(c *call) error {
	content, err := io.ReadAll(io.LimitReader(bodyReader{c.RequestCtx}, workerskv.MaxBulkGetBodyBytes))
	var query workerdBulkGet
	if err := cmp.Or(err, json.Unmarshal(content, &query, json.RejectUnknownMembers(true))); err != nil {
		return apierror.Invalidf("body_invalid", "the body of the bulk get is not valid, or exceeds %d bytes: %v", workerskv.MaxBulkGetBodyBytes, err)
	}
	keys, keysErr := query.ListDistinctKeys()
	maxAge, ageErr := httpio.ParseCacheTTL(query.CacheTTL)
	if err := cmp.Or(keysErr, ageErr); err != nil {
		return err
	}
	if err := c.takeSlots(c.server.slots, &c.slots[1], len(keys)); err != nil {
		return err
	}
	return c.memory.runRead(c.ctx, func() error {
		items, err := c.getItems(keys, maxAge)
		if err != nil {
			return err
		}
		parts, err := query.encodeResponse(keys, items, c.memory.add)
		if err == nil {
			c.SetContentType(httpio.JSONContentType)
			c.SetBodyStream(&parts, buffer.CountBytes(parts))
		}
		return err
	})
}

// getItems lets every get end, so that the reservation knows the size of all values after errNoMemory.
func (c *call) getItems(keys [][]byte, maxAge time.Duration) ([]*keycache.Item, error) {
	// maxErrorBytes allows for the body of a 404.
	const maxErrorBytes = 128
	var downloadedBytes atomic.Int64
	addMemory := func(byteCount int64) error {
		isTooLarge := downloadedBytes.Add(byteCount) > client.MaxValueBytes+maxErrorBytes*int64(len(keys))
		if err := c.memory.add(byteCount); !isTooLarge {
			return err
		}
		return errBulkTooLarge
	}
	items := make([]*keycache.Item, len(keys))
	var gets errgroup.Group
	for index, key := range keys {
		gets.Go(func() (err error) {
			request := &getRequest{c.session, string(key), maxAge, &c.memory, download{addMemory: addMemory}}
			items[index], _, err = c.server.getItem(c.ctx, request)
			return err
		})
	}
	if err := gets.Wait(); err != nil {
		return nil, err
	}
	totalBytes := 0
	for _, item := range items {
		totalBytes += len(item.Value)
	}
	if totalBytes > client.MaxValueBytes {
		return nil, errBulkTooLarge
	}
	return items, nil
}

// encodeResponse refers to the values that need no escapes, instead of copying them.
func (q *workerdBulkGet) encodeResponse(keys [][]byte, items []*keycache.Item, addMemory func(int64) error) (parts net.Buffers, _ error) {
	text := []byte("{")
	for index, item := range items {
		if index > 0 {
			text = append(text, ',')
		}
		text = append(httpio.AppendJSONString(text, keys[index]), ':')
		if item.Version == 0 {
			text = append(text, "null"...)
			continue
		}
		if q.WithMetadata {
			text = append(httpio.AppendJSONOrNull(append(text, `{"metadata":`...), []byte(item.Metadata)), `,"value":`...)
		}
		value, err := q.EncodeValue(keys[index], item.Value, addMemory)
		if err != nil {
			return nil, err
		}
		parts, text = append(append(parts, text), value...), nil
		if q.WithMetadata {
			text = append(text, '}')
		}
	}
	return append(parts, append(text, '}')), nil
}
