package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/segmentio/asm/utf8"

	"github.com/corvane/certkv/internal/encoding/kvjson"
)

var extraFields = []kvjson.Field{
	{Name: "content_type", MaxEditDistance: 2, Synonyms: regexp.MustCompile(`(content|mime|media)type`)},
	{Name: "hash"},
}

// extensions are the members that an export adds to wrangler's format.
type extensions struct {
	marker
	contentType, hash string
	policy            kvjson.MemberPolicy
}

func (e *extensions) setMember(name string, value jsontext.Value) error {
	target := map[string]any{
		"content_type": &e.contentType, "hash": &e.hash,
		"source": &e.Source, "certkv_export": &e.ExportVersion, "certkv_export_complete": &e.IsComplete,
	}[name]
	switch {
	case name == "version" && value.Kind() == '"': // `certkv get --json` writes it.
		return nil
	case target == nil, name == "source" && value.Kind() != '"': // Any record may have a member of that name.
		return e.policy.CheckMember(name, value)
	}
	if json.Unmarshal(value, target) != nil {
		return fmt.Errorf("%q is %.40s, which has the wrong JSON type", name, []byte(value))
	}
	return nil
}

// parsePair checks one JSON value of a file. The result does not refer to encoded.
func parsePair(encoded []byte, format, keyPrefix string) (*pair, error) {
	if !utf8.Valid(encoded) {
		return nil, errors.New("the text is not UTF-8; save the file as UTF-8")
	}
	if foreignDecoders[format] != nil {
		return parseForeignPair(encoded, format, keyPrefix)
	}
	extended := extensions{policy: kvjson.MemberPolicy{ExtraFields: extraFields, IsFormatKnown: format == formatWrangler}}
	decoder := kvjson.NewDecoder(bytes.NewBuffer(encoded))
	decoded, err := kvjson.DecodePair(decoder, extended.setMember)
	isMarker := errors.Is(err, kvjson.ErrIncompletePair) && decoded.Key == nil && extended.marker != marker{}
	_, isForeign := errors.AsType[*kvjson.ForeignFormatError](err)
	switch rest := bytes.TrimSpace(encoded[decoder.InputOffset():]); {
	case extended.ExportVersion > formatVersion:
		return nil, fmt.Errorf("the export has format version %d; this release reads version %d", extended.ExportVersion, formatVersion)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("the record is incomplete; expected one record per line, or a JSON array")
	case isForeign:
		return nil, fmt.Errorf("%w, or pass --format wrangler to ignore the field", err)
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
	if extended.Source != "" {
		extended.policy.AddIgnoredName("source")
	}
	result.ignoredNames = extended.policy.IgnoredNames
	return result, nil
}
