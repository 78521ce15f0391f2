package transfer

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

// readTestData returns the output of etcdctl 3.4.16.
func readTestData(t *testing.T, name string) string {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(content)
}

type expectedPair struct {
	value   string
	options client.PutOptions
}

func readFormat(t *testing.T, format, text string, messages io.Writer) (map[string]expectedPair, error) {
	input, err := openSource(t.Context(), ImportOptions{Options: newOptions("-"), Input: strings.NewReader(text), Format: format})
	if err != nil {
		return nil, err
	}
	defer input.Close()
	pairs := map[string]expectedPair{}
	for next, err := range input.readPairs(t.Context(), io.Discard, messages) {
		if err != nil {
			return nil, err
		}
		pairs[next.key] = expectedPair{string(next.value), next.options}
	}
	return pairs, nil
}

func TestOtherStoresAreReadOnlyWithTheirFormat(t *testing.T) {
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, []byte(readTestData(t, "etcd.json")), "", "  "))
	etcdPairs := map[string]expectedPair{"app/binary": {value: "\xff\x00"}, "app/empty": {}, "app/port": {value: "8080"}}
	for _, sample := range []struct {
		format, text string
		expected     map[string]expectedPair
	}{
		{"consul", `[{"key":"app/port","flags":0,"value":"ODA4MA=="}, {"key":"app/","flags":18446744073709551615,"value":""}]`,
			map[string]expectedPair{"app/port": {value: "8080"}, "app/": {options: client.PutOptions{Metadata: []byte(`{"flags":18446744073709551615}`)}}}},
		{"consul", `[{"LockIndex":0,"Key":"a","Flags":0,"Value":"ODA4MA==","CreateIndex":1,"ModifyIndex":2}, {"Key":"b","Flags":0,"Value":null}]`,
			map[string]expectedPair{"a": {value: "8080"}, "b": {}}},
		{"etcd", readTestData(t, "etcd.json"), etcdPairs},
		{"etcd", "\ufeff" + indented.String(), etcdPairs},
		{"etcd", `{"key":"YQ==","create_revision":"2","mod_revision":"2","value":"Yg==","lease":"0"}`, map[string]expectedPair{"a": {value: "b"}}},
		{"redis", `{"db":1,"key":"a","ttl":79,"type":"string","value":"YQ==\n","size":5}
			{"db":1,"key":"b","ttl":-1,"type":"string","value":"v","size":1}
			{"db":1,"key":"gone","ttl":-2,"type":"string","value":"","size":0}`,
			map[string]expectedPair{"a": {"YQ==\n", client.PutOptions{TTL: 79 * time.Second}}, "b": {value: "v"}, "gone": {options: client.PutOptions{ExpiresAt: 1}}}},
		{"redis", `[{"db":0,"key":"a","expiration":"2033-05-18T11:33:19.18+08:00","size":8,"type":"string","encoding":"string","value":"v"}]`,
			map[string]expectedPair{"a": {"v", client.PutOptions{ExpiresAt: 2_000_000_000}}}},
		{"redis-base64", `{"db":0,"key":"a","ttl":-1,"type":"string","value":"/wA=\n","size":2}`, map[string]expectedPair{"a": {value: "\xff\x00"}}},
	} {
		var messages strings.Builder
		actual, err := readFormat(t, sample.format, sample.text, &messages)
		require.NoError(t, err, sample.text)
		require.Equal(t, sample.expected, actual, sample.text)
		require.Empty(t, messages.String())
		_, err = readFormat(t, "", sample.text, io.Discard)
		require.ErrorContains(t, err, "--format "+strings.TrimSuffix(sample.format, "-base64"), sample.text)
		for format := range foreignDecoders {
			_, err = readFormat(t, format, sample.text, io.Discard)
			require.Equal(t, format == sample.format, err == nil, "format=%s, text=%s: %v", format, sample.text, err)
		}
	}
}

func TestExportsThatWouldLoseSomethingAreRefused(t *testing.T) {
	const redisString = `{"db":0,"key":"a","ttl":-1,"type":"string","value":"v"}`
	for _, sample := range [][3]string{
		{"etcd", readTestData(t, "etcd-lease.json"), `key "lock": it has lease`},
		{"etcd", readTestData(t, "etcd-keys.json"), "--keys-only"},
		{"etcd", readTestData(t, "etcd-limit.json"), "--limit"},
		{"etcd", readTestData(t, "etcd-empty.json"), `no array "kvs"`},
		{"etcd", readTestData(t, "etcd.json")[:250], "the file ends inside the object"},
		{"etcd", `{"key":"/w==","mod_revision":1,"value":""}`, "is not UTF-8"},
		{"consul", `{"key":"a","value":"test"}`, `lacks the field "flags"`},
		{"consul", `{"key":"a","flags":0,"value":"8080!"}`, "not base64"},
		{"consul", `{"key":"a","flags":0,"value":"","expiration":5}`, `"expiration" would be ignored`},
		{"consul", `{"Key":"a","Flags":0,"Value":"","Session":"id"}`, "lacks its TTL"},
		{"consul", `[{"key":"a","flags":0,"value":"","namespace":"x"}, {"key":"a","flags":0,"value":""}]`, "its own --prefix"},
		{"redis", redisString + "\n" + strings.Replace(redisString, "0", "1", 1), "its own --prefix"},
		{"redis", `{"db":0,"key":"a","ttl":-1,"type":"list","value":["v"]}`, `type is "list"`},
		{"redis", `{"db":0,"key":"a","ttl":1900000000000,"type":"string","value":"v"}`, "is 1900000000000"},
		{"redis", `{"db":0,"key":"a","ttl":null,"type":"string","value":"v"}`, "ttl is null"},
		{"redis", `{"db":0,"key":"a","type":"string","value":"\ufffd"}`, "replaced bytes"},
		{"memcached", redisString, "expected one of consul, etcd, redis, redis-base64, wrangler"},
		{"wrangler", `{"key":"a","value":"v","ttl":60}`, `rename it to "expiration_ttl"`},
	} {
		_, err := readFormat(t, sample[0], sample[1], io.Discard)
		require.ErrorContains(t, err, sample[2], sample[1])
	}
}

func TestUnknownFieldsAreNamedOnce(t *testing.T) {
	var messages strings.Builder
	actual, err := readFormat(t, "wrangler", `[{"key":"a","value":"1","note":"x"}, {"key":"b","value":"2","note":"y","flags":1}]`, &messages)
	require.NoError(t, err)
	require.Equal(t, map[string]expectedPair{"a": {value: "1"}, "b": {value: "2"}}, actual)
	require.Equal(t, "ignoring the unknown field \"note\"\nignoring the unknown field \"flags\"\n", messages.String())
}
