package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/encoding/attribute"
)

// KeyVersion is one version in the history of a key.
type KeyVersion struct {
	Version uint64 `json:"version,string"`
	// WrittenAtMs is in Unix milliseconds, or 0 for a version from before the history.
	WrittenAtMs int64 `json:"written_at_ms,omitempty"`
	// LatestWrittenAtMs is 0 unless the cluster's time was uncertain. The write then happened between WrittenAtMs and this.
	LatestWrittenAtMs int64 `json:"latest_written_at_ms,omitempty"`
	// IsDeleted marks a delete, or the removal of an expired key. The other fields mean the same as in Entry.
	IsDeleted bool   `json:"is_deleted"`
	Size      int64  `json:"size"`
	Hash      string `json:"hash,omitempty"`
	ExpiresAt int64  `json:"expires_at,omitempty"`
}

// buildAsOfQuery returns "" for the zero time.
func buildAsOfQuery(asOf time.Time) string {
	if asOf.IsZero() {
		return ""
	}
	return "&as_of=" + attribute.FormatUnixMs(max(asOf.UnixMilli(), 0))
}

// ListVersions iterates over the history of key, newest first, and ends after the first error.
func (c *Client) ListVersions(ctx context.Context, key string) iter.Seq2[KeyVersion, error] {
	type versionPage struct {
		Versions []KeyVersion `json:"versions"`
		Cursor   string       `json:"cursor"`
	}
	return func(yield func(KeyVersion, error) bool) {
		for page, err := (&versionPage{}), ValidateKey(key); ; {
			if err == nil {
				page, err = getJSON[versionPage](ctx, c, "/v1/versions?key="+escapeQuery(key)+"&cursor="+escapeQuery(page.Cursor))
			}
			if err != nil {
				yield(KeyVersion{}, err)
				return
			}
			for _, version := range page.Versions {
				if !yield(version, nil) {
					return
				}
			}
			if page.Cursor == "" {
				return
			}
		}
	}
}

// CopyAsOf is Copy for the version that sourceKey had at asOf. The two keys may be equal.
func (c *Client) CopyAsOf(ctx context.Context, sourceKey string, asOf time.Time, key string, options *PutOptions) (*WriteResult, error) {
	if asOf.IsZero() {
		return nil, errZeroTime
	}
	return c.writeWithoutValue(ctx, http.MethodPost, key, "&from_key="+escapeQuery(sourceKey)+buildAsOfQuery(asOf), options)
}

var errZeroTime = fmt.Errorf("%w: asOf is the zero time; expected a time in the tenant's history", ErrInvalid)
