package kvjson

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxNameBytes exceeds the length of any misspelling.
	maxNameBytes = 64
	// maxIgnoredNameCount bounds the notices about one input.
	maxIgnoredNameCount = 20
)

// Field is an optional member of a pair, with the names that other formats and the HTTP API use for it.
type Field struct {
	Name            string
	MaxEditDistance int
	// Synonyms matches the other names in the form of normalizeName. It may be nil.
	Synonyms *regexp.Regexp
}

// pairFields matches stems, because other formats add units and qualifiers to them, as in "pttl" and "expireAtMs".
// The excluded letters after "ttl" spare words such as "settled" and "throttling".
var pairFields = []Field{
	{"expiration_ttl", 2, regexp.MustCompile(`ttl($|[^ei]|in[^g])|expir.*(in|after|seconds)$|maxage|timetolive|lifetime`)},
	{"expiration", 2, regexp.MustCompile(`expir|^exp$|validuntil`)},
	{"metadata", 2, regexp.MustCompile(`^meta$|metadata`)},
	{"base64", 1, regexp.MustCompile(`b64|base64|base46|encoding$`)},
}

// foreignFormats has the members that mark another store's export, whose values or TTLs mean something else.
var foreignFormats = map[string]string{
	"flags": "consul", "Flags": "consul", "db": "redis",
	"kvs": "etcd", "create_revision": "etcd", "mod_revision": "etcd", "lease": "etcd",
}

// textEncodings are the values of "encoding" that need no decoding, in the form of normalizeName.
var textEncodings = []string{"", "utf8", "ascii", "usascii", "text", "plain", "none", "identity"}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

// ForeignFormatError refuses a member of another store's export.
type ForeignFormatError struct{ Name, Format string }

func (e *ForeignFormatError) Error() string {
	return fmt.Sprintf("the field %q belongs to an export of %s; read it with `certkv import --format %[2]s`", e.Name, e.Format)
}

// MemberPolicy is the rule for the members that DecodePair does not know. Those whose loss would store a key without
// its expiry, or with a wrong value, are refused. The others are ignored, and collected for a notice.
type MemberPolicy struct {
	// ExtraFields are the fields that the caller reads besides those of Pair.
	ExtraFields []Field
	// IsFormatKnown means that the user has named the format, so no member marks another.
	IsFormatKnown bool
	// IgnoredNames has each ignored name once, up to a limit.
	IgnoredNames []string
}

// CheckMember is a visitOther for DecodePair.
func (p *MemberPolicy) CheckMember(name string, value jsontext.Value) error {
	if value.Kind() == 'n' {
		return nil
	}
	if format := foreignFormats[name]; format != "" && !p.IsFormatKnown {
		return &ForeignFormatError{name, format}
	}
	if field := p.findMisspelledField(name, value); field != "" {
		return fmt.Errorf("the field %.100q would be ignored; rename it to %q, or remove it", name, field)
	}
	p.AddIgnoredName(name)
	return nil
}

// AddIgnoredName reports whether it has added name to IgnoredNames.
func (p *MemberPolicy) AddIgnoredName(name string) bool {
	isNew := len(p.IgnoredNames) < maxIgnoredNameCount && !slices.Contains(p.IgnoredNames, name)
	if isNew {
		p.IgnoredNames = append(p.IgnoredNames, name)
	}
	return isNew
}

// FormatIgnoredName returns the notice about one of IgnoredNames.
func FormatIgnoredName(name string) string {
	return fmt.Sprintf("ignoring the unknown field %.100q", name)
}

func (p *MemberPolicy) findMisspelledField(name string, value jsontext.Value) string {
	if len(name) > maxNameBytes {
		return ""
	}
	normalized := normalizeName(name)
	if strings.HasSuffix(normalized, "encoding") && slices.Contains(textEncodings, normalizeName(string(value))) {
		return ""
	}
	for _, fields := range [][]Field{pairFields, p.ExtraFields} {
		for _, field := range fields {
			isLongEnough := len(normalized) >= len(field.Name)-strings.Count(field.Name, "_")-field.MaxEditDistance
			if field.Synonyms != nil && field.Synonyms.MatchString(normalized) ||
				isLongEnough && levenshtein.ComputeDistance(normalized, normalizeName(field.Name)) <= field.MaxEditDistance {
				return field.Name
			}
		}
	}
	return ""
}
