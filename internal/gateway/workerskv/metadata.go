package workerskv

import (
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/internal/encoding/kvjson"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
)

const (
	metadataField = "metadata"
	// The limit of metadata applies without whitespace, so a field may be longer.
	maxMetadataFieldBytes = 8 * limits.MaxMetadataSize
)

// metadataFields collects the metadata of a form: either one JSON document, or an object that an SDK has
// flattened into fields such as metadata[a][b], metadata[list][] or metadata.a.b. Flattening has lost the
// JSON types, so those leaves are strings.
type metadataFields struct {
	document  []byte
	flattened map[string]any
	// minEncodedBytes is a lower bound of the size of flattened as JSON. It is checked before each allocation.
	minEncodedBytes int
}

func (m *metadataFields) read(name string, part io.Reader) error {
	content, err := io.ReadAll(io.LimitReader(part, maxMetadataFieldBytes+1))
	switch {
	case err != nil:
		return apierror.Invalidf("form_invalid", "form field %.100q cannot be read: %v", name, err)
	case len(content) > maxMetadataFieldBytes:
		return apierror.Invalidf("metadata_too_long", "form field %.100q is more than %d bytes; the limit of metadata is %d", name, maxMetadataFieldBytes, limits.MaxMetadataSize)
	case name == metadataField && m.document == nil && m.flattened == nil:
		m.document = content
	case m.document != nil || !m.addLeaf(name[len(metadataField):], string(content)):
		if m.minEncodedBytes > limits.MaxMetadataSize {
			return apierror.Invalidf("metadata_too_long", "with form field %.100q, metadata exceeds the limit of %d bytes", name, limits.MaxMetadataSize)
		}
		return apierror.Invalidf("metadata_invalid", "form field %.100q does not fit into one JSON object with the other fields; send metadata as one JSON string", name)
	}
	return nil
}

// addEncodedBytes reports false once the metadata is too long.
func (m *metadataFields) addEncodedBytes(count int) bool {
	m.minEncodedBytes += count
	return m.minEncodedBytes <= limits.MaxMetadataSize
}

// addLeaf reports false if suffix is no path or is ambiguous, or if the metadata becomes too long.
func (m *metadataFields) addLeaf(suffix, text string) bool {
	suffix, isElement := strings.CutSuffix(suffix, "[]")
	var path []string
	switch {
	case strings.HasPrefix(suffix, "[") && strings.HasSuffix(suffix, "]"):
		path = strings.Split(suffix[1:len(suffix)-1], "][")
	case strings.HasPrefix(suffix, "."):
		if path = strings.Split(suffix[1:], "."); slices.Contains(path, "0") { // an array's first element, or a member's name
			return false
		}
	default:
		return false
	}
	// An empty name is an element of an array of arrays or objects, and nothing marks where it ends. A form escapes
	// three characters of a name, but not the percent sign.
	if slices.Contains(path, "") || strings.Contains(suffix, "%22") || strings.Contains(suffix, "%0A") || strings.Contains(suffix, "%0D") {
		return false
	}
	if m.flattened == nil {
		m.flattened = map[string]any{}
	}
	parent, leafName := m.flattened, path[len(path)-1]
	for _, name := range path[:len(path)-1] {
		if parent[name] == nil {
			if !m.addEncodedBytes(len(name) + len(`"":{}`)) {
				return false
			}
			parent[name] = map[string]any{}
		}
		child, isObject := parent[name].(map[string]any)
		if !isObject {
			return false
		}
		parent = child
	}
	if parent[leafName] == nil {
		m.minEncodedBytes += len(leafName) + len(`"":`)
	}
	if !m.addEncodedBytes(len(text) + len(`""`)) {
		return false
	}
	switch previous := parent[leafName].(type) {
	case nil:
		parent[leafName] = text
		if isElement {
			parent[leafName] = []string{text}
		}
	case string:
		parent[leafName] = []string{previous, text}
	case []string:
		parent[leafName] = append(previous, text)
	default:
		return false
	}
	return true
}

func (m *metadataFields) encode() ([]byte, error) {
	if m.flattened == nil {
		return compactMetadata(m.document)
	}
	document, err := json.Marshal(m.flattened, json.Deterministic(true))
	if err != nil {
		return nil, apierror.Invalidf("metadata_invalid", "the metadata fields are not UTF-8: %v", err)
	}
	return document, nil
}

func compactMetadata(document jsontext.Value) ([]byte, error) {
	if len(document) == 0 {
		return nil, nil
	}
	compact, err := kvjson.CompactMetadata(document)
	if err != nil {
		return nil, apierror.Invalidf("metadata_invalid", "metadata %.200q is not JSON: %v", []byte(document), err)
	}
	return compact, nil
}
