package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/utf8"

	"github.com/corvane/certkv/internal/encoding/kvjson"
)

// extensions are the members that an export adds to wrangler's format.
type extensions struct {
	marker
	contentType, hash string
}

func (e *extensions) setMember(name string, value jsontext.Value) error {
	target := map[string]any{
		"content_type": &e.contentType, "hash": &e.hash,
		"source": &e.Source, "certkv_export": &e.ExportVersion, "certkv_export_complete": &e.IsComplete,
	}[name]
	if name == "source" && value.Kind() != '"' { // Any record may have a member of that name.
		return nil
	}
	if target == nil && value.Kind() != 'n' {
		return checkUnknownMember(name, value)
	}
	if target != nil && json.Unmarshal(value, target) != nil {
		return fmt.Errorf("%q is %.40s, which has the wrong JSON type", name, []byte(value))
	}
	return nil
}

// parsePair checks one JSON value of a file. The result does not refer to encoded.
func parsePair(encoded []byte, keyPrefix string) (*pair, error) {
	if !utf8.Valid(encoded) {
		return nil, errors.New("the text is not UTF-8; save the file as UTF-8")
	}
	var extended extensions
	decoder := kvjson.NewDecoder(bytes.NewBuffer(encoded))
	decoded, err := kvjson.DecodePair(decoder, extended.setMember)
	isMarker := errors.Is(err, kvjson.ErrIncompletePair) && decoded.Key == nil && extended.marker != marker{}
	switch rest := bytes.TrimSpace(encoded[decoder.InputOffset():]); {
	case extended.ExportVersion > formatVersion:
		return nil, fmt.Errorf("the export has format version %d; this release reads version %d", extended.ExportVersion, formatVersion)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("the record is incomplete; expected one record per line, or a JSON array")
	case err != nil && !isMarker:
		return nil, err
	case len(rest) > 0:
		return nil, fmt.Errorf("%.20q follows the record; expected one record per line, or a JSON array", rest)
	case isMarker:
		return &pair{marker: extended.marker}, nil
	}
	result, err := newPair(decoded, extended, keyPrefix)
	if err != nil {
		return nil, fmt.Errorf("key %.100q: %w", decoded.Key, err)
	}
	return result, nil
}
