package transfer

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
	"github.com/go-json-experiment/json/jsontext"
)

// optionalFields has the names that other formats and the HTTP API use for each field, in the form of normalizeName.
var optionalFields = []struct {
	name            string
	maxEditDistance int
	synonyms        []string
}{
	{"expiration_ttl", 2, []string{"ttl", "ttlseconds", "expiresin", "expirettl", "expiresttl", "expiryttl", "expirationseconds"}},
	{"expiration", 2, []string{"expire", "expires", "expiry", "expireat", "expiresat", "expirationtime", "expirationdate"}},
	{"metadata", 2, []string{"meta"}},
	{"content_type", 2, []string{"mimetype"}},
	{"base64", 1, []string{"b64", "base46", "isbase64", "base64encoded", "isbase64encoded", "encoding"}},
	{"hash", 0, nil},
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

// checkUnknownMember refuses a misspelled field. Ignoring it would store a key without its expiry, or with a wrong value.
func checkUnknownMember(name string, value jsontext.Value) error {
	normalized := normalizeName(name)
	if normalized == "encoding" && slices.Contains(textEncodings, normalizeName(string(value))) {
		return nil
	}
	for _, field := range optionalFields {
		if slices.Contains(field.synonyms, normalized) || levenshtein.ComputeDistance(normalized, normalizeName(field.name)) <= field.maxEditDistance {
			return fmt.Errorf("the field %.100q would be ignored; rename it to %q, or remove it", name, field.name)
		}
	}
	return nil
}
