package transfer

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/encoding/kvjson"
)

const (
	formatVersion = 1
	// maxTTLSeconds is the range of client.PutOptions.TTL.
	maxTTLSeconds = int64(math.MaxInt64 / time.Second)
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
	// checksum identifies the text of the record.
	checksum uint64
	// index counts the earlier records of the input.
	index int64
	// ignoredNames are those of the record's unknown fields.
	ignoredNames []string
	// keySpace and isValueOmitted are those of a foreignRecord.
	keySpace       string
	isValueOmitted bool
}

func (p *pair) isMarker() bool { return p.marker != marker{} }

func newPair(decoded kvjson.Pair, extended extensions, keyPrefix string) (*pair, error) {
	if text := extended.contentType; len(text) > attribute.MaxContentTypeBytes || !attribute.IsHeaderText(text) {
		return nil, fmt.Errorf("content_type is %.100q; expected up to %d bytes without control characters", text, attribute.MaxContentTypeBytes)
	}
	if decoded.TTLSeconds > maxTTLSeconds {
		return nil, fmt.Errorf("expiration_ttl is %d; expected 1 to %d seconds", decoded.TTLSeconds, maxTTLSeconds)
	}
	if extended.hash != "" {
		if actual := body.Sum(decoded.Value).String(); actual != extended.hash {
			return nil, fmt.Errorf(`value has hash %s, expected %s; if the value was edited, remove "hash"`, actual, extended.hash)
		}
	}
	if decoded.Metadata != nil {
		if _, err := client.EncodeMetadata(decoded.Metadata); err != nil {
			return nil, err
		}
	}
	result := &pair{key: keyPrefix + string(decoded.Key), value: decoded.Value, sizeBytes: int64(len(decoded.Value))}
	result.options = client.PutOptions{
		ContentType: extended.contentType, Metadata: decoded.Metadata,
		TTL: time.Duration(decoded.TTLSeconds) * time.Second, ExpiresAt: decoded.ExpiresAt,
	}
	return result, result.checkLimits()
}

func (p *pair) checkLimits() error {
	if p.sizeBytes > client.MaxValueBytes {
		return fmt.Errorf("value is %d bytes; the limit is %d", p.sizeBytes, client.MaxValueBytes)
	}
	return client.ValidateKey(p.key)
}
