package transfer

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/body"
)

const (
	formatVersion       = 1
	maxContentTypeBytes = 256
	// maxExpiration is the end of the year 9999. A larger number is probably in milliseconds.
	maxExpiration = 253402300799
	maxTTLSeconds = 100 * 365 * 24 * 3600
)

// Record is one key in a file. It extends the format of `wrangler kv bulk put` by ContentType and Hash.
type Record struct {
	Key      *string `json:"key"`
	Value    *string `json:"value"`
	IsBase64 bool    `json:"base64,omitempty"`
	// Expiration is in Unix seconds. TTLSeconds overrides it. Fractions are rounded up.
	Expiration  *float64        `json:"expiration,omitempty"`
	TTLSeconds  *float64        `json:"expiration_ttl,omitempty"`
	Metadata    json.RawMessage `json:"metadata,omitempty"`
	ContentType string          `json:"content_type,omitempty"`
	Hash        string          `json:"hash,omitempty"`
	// Version is for the reader of a single record. An export omits it and an import ignores it.
	Version uint64 `json:"version,string,omitempty"`
}

// marker is the first or last line of an export. Without the last, a file cut at a line boundary would look complete.
type marker struct {
	ExportVersion int `json:"certkv_export,omitempty"`
	// Source is the fingerprint of the tenant and prefix.
	Source     string `json:"source,omitempty"`
	IsComplete bool   `json:"certkv_export_complete,omitempty"`
}

// pair is a checked key and value that is ready to be put, or a marker.
type pair struct {
	marker  marker
	key     string
	value   []byte
	options client.PutOptions
	// path, if set, is the file that has the value.
	path      string
	sizeBytes int64
	// position and checksum identify the text of the record in its file.
	position span
	checksum uint64
}

func (p *pair) isMarker() bool { return p.marker != marker{} }

func (r *Record) toPair(keyPrefix string, value []byte) (*pair, error) {
	result := &pair{key: keyPrefix + *r.Key, value: value}
	var err error
	if result.options, err = r.toPutOptions(); err != nil {
		return nil, err
	}
	if r.IsBase64 {
		if result.value, err = decodeBase64(value); err != nil {
			return nil, fmt.Errorf("value: %w", err)
		}
	}
	if r.Hash != "" {
		if actual := body.Sum(result.value).String(); actual != r.Hash {
			return nil, fmt.Errorf(`value has hash %s, expected %s; if the value was edited, remove "hash"`, actual, r.Hash)
		}
	}
	result.sizeBytes = int64(len(result.value))
	return result, result.checkLimits()
}

func (r *Record) toPutOptions() (options client.PutOptions, err error) {
	options.ContentType = r.ContentType
	if len(r.ContentType) > maxContentTypeBytes || strings.ContainsFunc(r.ContentType, unicode.IsControl) {
		return options, fmt.Errorf("content_type is %.100q; expected up to %d bytes without control characters", r.ContentType, maxContentTypeBytes)
	}
	switch {
	case r.TTLSeconds != nil && (*r.TTLSeconds < 1 || *r.TTLSeconds > maxTTLSeconds):
		return options, fmt.Errorf("expiration_ttl is %.0f; expected 1 to %d seconds", *r.TTLSeconds, maxTTLSeconds)
	case r.TTLSeconds != nil:
		options.TTL = time.Duration(math.Ceil(*r.TTLSeconds)) * time.Second
	case r.Expiration != nil && (*r.Expiration < 1 || *r.Expiration > maxExpiration):
		return options, fmt.Errorf("expiration is %.0f; expected Unix seconds from 1 to %d", *r.Expiration, maxExpiration)
	case r.Expiration != nil:
		options.ExpiresAt = int64(math.Ceil(*r.Expiration))
	}
	if len(r.Metadata) > 0 && string(r.Metadata) != "null" {
		options.Metadata = r.Metadata
		_, err = client.EncodeMetadata(r.Metadata)
	}
	return options, err
}

func (p *pair) checkLimits() error {
	if p.sizeBytes > client.MaxValueBytes {
		return fmt.Errorf("value is %d bytes; the limit is %d", p.sizeBytes, client.MaxValueBytes)
	}
	return client.ValidateKey(p.key)
}
