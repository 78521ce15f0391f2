package kvjson

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func decodeMembers(members string) (Pair, error) {
	return DecodePair(NewDecoder(bytes.NewBufferString(`{"key":"k","value":"v",`+members+`}`)), nil)
}

func TestAcceptedMembers(t *testing.T) {
	for members, expected := range map[string]Pair{
		`"note":"x"`:                   {},
		`"value":"dg","base64":true`:   {},
		`"base64":true,"value":"dg=="`: {},
		`"base64":null,"expiration":null,"expiration_ttl":null,"metadata":null`: {},
		`"expiration":1999999999.5`:           {ExpiresAt: 2000000000},
		`"expiration_ttl":6e1,"expiration":1`: {TTLSeconds: 60},
		`"metadata":{"a": 1, "a": "\ud800"}`:  {Metadata: []byte(`{"a":1,"a":"\ud800"}`)},
	} {
		expected.Key, expected.Value = []byte("k"), []byte("v")
		actual, err := decodeMembers(members)
		require.NoError(t, err, members)
		require.Equal(t, expected, actual, members)
	}
}

func TestRefusedMembers(t *testing.T) {
	for members, expected := range map[string]string{
		`"value":null`:          "expected a record",
		`"value":"\ud800"`:      "unpaired surrogate",
		"\"key\":\"\xff\"":      "key is not UTF-8",
		`"base64":1`:            "expected a boolean",
		`"base64":true`:         "illegal base64",
		`"expiration_ttl":0`:    "expiration_ttl is 0",
		`"expiration_ttl":1e12`: "expected 1 to",
		`"expiration":1e999`:    "expiration is 1e999",
		`"expiration":"1"`:      "expected a number",
	} {
		_, err := decodeMembers(members)
		require.ErrorContains(t, err, expected, members)
	}
}

func TestObjectWithManyMembersNeedsNoMemory(t *testing.T) {
	for name, expected := range map[string]error{"metadata": ErrMetadataTooLong, "unknown": nil} {
		text := fmt.Appendf(nil, `{"key":"k","value":"v",%q:{`, name)
		for index := range 500_000 {
			text = fmt.Appendf(text, `"%x":0,`, index)
		}
		text = append(text, `"":0}}`...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := DecodePair(NewDecoder(bytes.NewBuffer(text)), nil)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, expected)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(text)/10), name)
	}
}
