package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
)

func TestImportPutsOnlyTheLastRecordOfAKey(t *testing.T) {
	gateway, tenant := startGateway(t)
	gateway.values["live"] = "stored"
	summary, err := importText(t, tenant, t.TempDir(), `[
		{"key": "new", "value": "earlier"}, {"key": "live", "value": "earlier"}, {"key": "other", "value": "earlier"},
		{"key": "new", "value": "", "expiration": 1000}, {"key": "live", "value": "", "expiration": 1000}, {"key": "other", "value": "later"}]`)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"live": "stored", "other": "later"}, gateway.getValues())
	require.Equal(t, Summary{KeyCount: 1, ValueBytes: 5, ExpiredCount: 2, SupersededCount: 3}, *summary)
}

func TestContinuedImportPutsNoFinishedRecord(t *testing.T) {
	const text = `[{"key": "twice", "value": "v", "expiration": 2000}, {"key": "overwritten", "value": "v"},
		{"key": "deleted", "value": "v"}, {"key": "twice", "value": "v"}, {"key": "last", "value": "v"}]`
	gateway, tenant := startGateway(t)
	checkpointDirectory := t.TempDir()
	gateway.refuseKey("last")
	_, err := importText(t, tenant, checkpointDirectory, text)
	require.ErrorContains(t, err, "4 of 5 keys are imported")
	gateway.mutex.Lock()
	gateway.values["overwritten"], gateway.refusedKey = "newer", ""
	delete(gateway.values, "deleted")
	gateway.mutex.Unlock()

	summary, err := importText(t, tenant, checkpointDirectory, text)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"twice": "v", "overwritten": "newer", "last": "v"}, gateway.getValues())
	require.Equal(t, Summary{KeyCount: 1, ValueBytes: 1, ResumedCount: 1, SupersededCount: 1, ChangedCount: 2}, *summary)
}

func TestImportRefusesOnlyMisspelledFields(t *testing.T) {
	const format = `{"key": "k", "value": "v", %q: 60}`
	for name, expected := range map[string]string{
		"expirationTtl": "expiration_ttl", "expiration_tll": "expiration_ttl", "TTL": "expiration_ttl", "experation": "expiration",
		"expires_at": "expiration", "EXPIRATION": "expiration", "metdata": "metadata", "Content-Type": "content_type", "Base64": "base64",
		"expiration_seconds": "expiration_ttl", "expiration_date": "expiration", "encoding": "base64",
		"pttl": "expiration_ttl", "ttl_ms": "expiration_ttl", "cacheTTLSeconds": "expiration_ttl", "max-age": "expiration_ttl",
		"TimeToLive": "expiration_ttl", "expiry_time": "expiration", "expireAtMs": "expiration", "valid_until": "expiration",
		"value_base64": "base64", "value_encoding": "base64", "user_metadata": "metadata", "media_type": "content_type",
	} {
		_, err := parsePair(fmt.Appendf(nil, format, name), "", "")
		require.ErrorContains(t, err, fmt.Sprintf("rename it to %q", expected), name)
	}
	for _, name := range []string{"version", "id", "note", "name", "base", "data", "type", "content", "description", "operation", "created_at", "source", "settled", "throttling", ""} {
		_, err := parsePair(fmt.Appendf(nil, format, name), "", "")
		require.NoError(t, err, name)
	}
}

func TestImportRefusesOnlyAnEncodingThatChangesTheValue(t *testing.T) {
	for encoding, isAccepted := range map[string]bool{"utf-8": true, "UTF8": true, "text": true, "base64": false, "hex": false} {
		_, err := parsePair(fmt.Appendf(nil, `{"key": "k", "value": "v", "encoding": %q}`, encoding), "", "")
		require.Equal(t, isAccepted, err == nil, "encoding %q: %v", encoding, err)
	}
}

func TestCheckOfADirectoryFindsAnUnreadableFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "unreadable"), nil, 0))
	runtime.LockOSThread() // The thread ends with the test, because it drops the capabilities with which root reads any file.
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	_, _, err := checkSource(t.Context(), &directorySource{root: directory}, newOptions(directory))
	require.ErrorContains(t, err, "unreadable: permission denied")
}

func TestRecordMatchesMetadataInAnotherSpelling(t *testing.T) {
	record := &pair{options: client.PutOptions{Metadata: []byte(`{"name":"Zo\u00eb"}`)}}
	for metadata, expected := range map[string]bool{`{ "name": "Zoë" }`: true, `{"name":"Zoe"}`: false, "": false} {
		require.Equal(t, expected, record.matchesEntry(&client.Entry{Hash: body.Sum(nil).String(), Metadata: []byte(metadata)}, nil), metadata)
	}
}
