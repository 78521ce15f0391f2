package transfer

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/internal/encoding/kvjson"
)

const (
	formatWrangler = "wrangler"
	formatEtcd     = "etcd"
)

// foreignDecoders read one record of another store's export.
var foreignDecoders = map[string]func(*foreignRecord){
	"consul":       (*foreignRecord).decodeConsul,
	formatEtcd:     (*foreignRecord).decodeEtcd,
	"redis":        func(record *foreignRecord) { record.decodeRedis(false) },
	"redis-base64": func(record *foreignRecord) { record.decodeRedis(true) },
}

// ListFormats returns the values of ImportOptions.Format besides the empty one.
func ListFormats() []string {
	return append(slices.Sorted(maps.Keys(foreignDecoders)), formatWrangler)
}

// foreignRecord turns the members of one record into a pair. Its methods remove the members that they read, and keep
// the first error.
type foreignRecord struct {
	kvjson.Pair
	members map[string]jsontext.Value
	// keySpace names the part of the store within which keys are unique.
	keySpace       string
	isValueOmitted bool
	err            error
}

func parseForeignPair(encoded []byte, format, keyPrefix string) (*pair, error) {
	record := &foreignRecord{}
	if kind := jsontext.Value(encoded).Kind(); kind != '{' {
		return nil, fmt.Errorf("the record starts with %.20q; expected a JSON object", encoded)
	}
	if err := json.Unmarshal(encoded, &record.members); err != nil {
		return nil, err
	}
	foreignDecoders[format](record)
	policy := kvjson.MemberPolicy{ExtraFields: extraFields}
	for _, name := range slices.Sorted(maps.Keys(record.members)) {
		if policy.CheckMember(name, record.members[name]) != nil {
			record.failf("the field %.100q would be ignored, because --format %s has no such field", name, format)
		}
	}
	var result *pair
	err := record.err
	if err == nil {
		result, err = newPair(record.Pair, extensions{}, keyPrefix)
	}
	if err != nil && record.Key != nil {
		return nil, fmt.Errorf("key %.100q: %w", record.Key, err)
	} else if err != nil {
		return nil, err
	}
	result.ignoredNames, result.keySpace, result.isValueOmitted = policy.IgnoredNames, record.keySpace, record.isValueOmitted
	return result, nil
}

func (r *foreignRecord) failf(format string, values ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, values...)
	}
}

func (r *foreignRecord) requireMembers(store string, names ...string) {
	for _, name := range names {
		if r.members[name] == nil {
			r.failf("the record lacks the field %q, which every export of %s has; check --format", name, store)
		}
	}
}

// takeMember returns null for an absent member.
func (r *foreignRecord) takeMember(name string) jsontext.Value {
	value := r.members[name]
	delete(r.members, name)
	if value == nil {
		return jsontext.Value("null")
	}
	return value
}

func (r *foreignRecord) dropMembers(names ...string) {
	for _, name := range names {
		delete(r.members, name)
	}
}

func (r *foreignRecord) takeString(name string) []byte {
	content, err := kvjson.DecodeString(name, r.takeMember(name))
	if err != nil {
		r.failf("%w", err)
	}
	return content
}

func (r *foreignRecord) decodeBase64(name string, text []byte) []byte {
	content, err := base64.StdEncoding.AppendDecode([]byte{}, text)
	if err != nil {
		r.failf("%s is not base64: %w", name, err)
	}
	return content
}

// takeInteger returns 0 for an absent member.
func takeInteger[Integer int64 | uint64](record *foreignRecord, name string) (number Integer) {
	isPresent := record.members[name] != nil
	value := record.takeMember(name)
	if isPresent && (value.Kind() != '0' || json.Unmarshal(value, &number) != nil) {
		record.failf("%s is %.40s; expected an integer", name, []byte(value))
	}
	return number
}

// decodeConsul reads `consul kv export`, and the HTTP API's `?recurse`, whose names are capitalized.
func (r *foreignRecord) decodeConsul() {
	for _, name := range []string{"Key", "Flags", "Value", "Namespace", "Partition"} {
		if r.members[name] != nil {
			r.members[strings.ToLower(name)] = r.takeMember(name)
		}
	}
	r.requireMembers("Consul", "flags", "key", "value")
	r.Key, r.Value = r.takeString("key"), r.decodeBase64("value", r.takeString("value"))
	if flags := takeInteger[uint64](r, "flags"); flags != 0 {
		r.Metadata = fmt.Appendf(nil, `{"flags":%d}`, flags)
	}
	if session := r.takeString("Session"); len(session) > 0 {
		r.failf("session %.40q holds the key, and the export lacks its TTL; remove the record, or its \"Session\" to keep the key forever", session)
	}
	r.keySpace = fmt.Sprintf("partition %q, namespace %q", r.takeString("partition"), r.takeString("namespace"))
	r.dropMembers("LockIndex", "CreateIndex", "ModifyIndex")
}

// decodeEtcd reads an element of "kvs" in the output of `etcdctl get -w json`, which omits an empty value.
func (r *foreignRecord) decodeEtcd() {
	r.requireMembers("etcd", "mod_revision", "key")
	r.isValueOmitted = r.members["value"] == nil
	if r.err != nil {
		return
	}
	r.Key, r.Value = r.decodeBase64("key", r.takeString("key")), r.decodeBase64("value", r.takeString("value"))
	// etcd's HTTP gateway writes its integers as strings.
	if lease := bytes.Trim(r.takeMember("lease"), `"`); !slices.Contains([]string{"null", "0"}, string(lease)) {
		r.failf("it has lease %.40s, whose TTL the export lacks; remove the record, or its \"lease\" to keep the key forever", lease)
	}
	r.dropMembers("create_revision", "mod_revision", "version")
}

// decodeRedis reads the output of redis-dump, which has "ttl", and of `rdb -c json`, which has "expiration".
func (r *foreignRecord) decodeRedis(isBase64 bool) {
	r.requireMembers("Redis", "db", "key", "type")
	// rdb writes this escape for each byte that is not UTF-8, and the character itself unescaped.
	isEscaped := func(name string) bool { return bytes.Contains(r.members[name], []byte(`\ufffd`)) }
	isRDB := r.members["ttl"] == nil
	mayHaveLostBytes := isRDB && (isEscaped("key") || isEscaped("value"))
	r.Key, r.keySpace = r.takeString("key"), "db "+strconv.FormatInt(takeInteger[int64](r, "db"), 10)
	if kind := r.takeString("type"); string(kind) != "string" {
		r.failf("type is %.40q; only \"string\" has a value to store", kind)
	}
	r.requireMembers("a Redis string", "value")
	if r.Value = r.takeString("value"); r.Value == nil {
		r.failf("value is null; expected a string")
	}
	if mayHaveLostBytes && bytes.ContainsRune(slices.Concat(r.Key, r.Value), utf8.RuneError) {
		r.failf("the export has replaced bytes that are not UTF-8; export with `redis-dump --base64`")
	}
	size := takeInteger[int64](r, "size") // In redis-dump, it is the length before base64.
	switch hasBase64 := !isRDB && isRubyBase64(r.Value, size); {
	case isBase64 && (hasBase64 || len(r.Value) == 0):
		r.Value = r.decodeBase64("value", r.Value)
	case isBase64:
		r.failf("value is not the base64 of %d characters; pass --format redis", size)
	case hasBase64:
		r.failf("value is the base64 of %d characters; pass --format redis-base64", size)
	}
	if isRDB {
		r.decodeRDBExpiration()
		r.dropMembers("encoding") // Redis's internal one
		return
	}
	switch seconds := takeInteger[int64](r, "ttl"); {
	case seconds > 0:
		r.TTLSeconds = seconds
	case seconds == 0 || seconds == -2: // The key was expiring, or had expired, during the export.
		r.ExpiresAt = 1
	case seconds != -1:
		r.failf("ttl is %d; expected seconds, or -1 for none", seconds)
	}
}

// isRubyBase64 reports whether text is the result of Base64.encode64 for a string of size characters.
func isRubyBase64(text []byte, size int64) bool {
	if !bytes.HasSuffix(text, []byte("\n")) || size == 0 {
		return false
	}
	content, err := base64.StdEncoding.AppendDecode(nil, text)
	return err == nil && size <= int64(len(content))
}

func (r *foreignRecord) decodeRDBExpiration() {
	text := r.takeString("expiration")
	if text == nil {
		return
	}
	expiresAt, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		r.failf("expiration is %.40q; expected a time in RFC 3339", text)
	}
	r.ExpiresAt = max(1, expiresAt.Add(time.Second-1).Unix())
}

// exportChecker finds the faults of another store's export that no single record shows.
type exportChecker struct {
	first    *pair
	hasValue bool
}

func (c *exportChecker) checkPair(next *pair) error {
	if c.first == nil {
		c.first = &pair{key: next.key, keySpace: next.keySpace}
	}
	c.hasValue = c.hasValue || !next.isValueOmitted
	if next.keySpace != c.first.keySpace {
		return fmt.Errorf("key %.100q is in %s and key %.100q in %s, so equal keys could replace each other; "+
			"export each separately, and import it with its own --prefix", c.first.key, c.first.keySpace, next.key, next.keySpace)
	}
	return nil
}

func (c *exportChecker) checkEnd() error {
	if c.first != nil && !c.hasValue {
		return errors.New("no record has a value; export without --keys-only")
	}
	return nil
}
