package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/batch"
)

// listedKeysPerRequest keys of a listing cost the cluster about as much as one get.
const listedKeysPerRequest = 50

// getRequestWeight is the size of a request's job. A value that needs its own connection limits these to 512.
func getRequestWeight(valueSize int64) int64 {
	if valueSize <= batch.MaxValueBytes {
		return valueSize
	}
	return max(valueSize, pipeline.MaxBytesInFlight/512)
}

// Cluster has two clients with an admin token.
type Cluster struct {
	Admin *admin.Client
	Keys  *client.Client
}

func (c Cluster) selectTenant(tenantID uint64) *client.Client {
	return c.Keys.ForTenant(fmt.Sprintf("%016x", tenantID))
}

func listEntries(ctx context.Context, tenant *client.Client, options client.ListOptions, meter *meter) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		meter.waitForRate(ctx, 1, 0)
		count := 0
		for entry, err := range tenant.List(ctx, options) {
			if count++; count%listedKeysPerRequest == 0 {
				meter.waitForRate(ctx, 1, 0)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func convertEntry(tenantID uint64, entry *client.Entry) (head, error) {
	hash, err := body.ParseHash(entry.Hash)
	return head{tenantID, entry.Key, hash, entry.Size, entry.ExpiresAt, entry.ContentType, string(entry.Metadata)}, err
}

func hasErrorCode(err error, code string) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Code == code
}
