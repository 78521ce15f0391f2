package writepath

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

// Release 33871786 produced the expected ids. Results are stored under them, so they must never change.
func TestWriteIdentitiesAreFrozen(t *testing.T) {
	for _, level := range []uint32{release.FeatureLevel2, release.FeatureLevel3} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { checkWriteIdentities(t, level) })
	}
}

func checkWriteIdentities(t *testing.T, featureLevel uint32) {
	var committed *wire.Write
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
		c.OnList = func(*wire.ListKeysRequest) *wire.ListKeysResponse {
			head, _ := fakecluster.NewHead(1, "value").MarshalVT()
			return &wire.ListKeysResponse{MatchingHead: head}
		}
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			committed = write.CloneVT()
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	settings := &wire.Settings{FeatureLevel: featureLevel}
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: settings}))

	type sender func(Options) error
	key := []byte("key")
	put := func(value string, attributes Attributes) sender {
		return func(options Options) error {
			upload := &Upload{Parts: [][]byte{[]byte(value)}, Size: len(value), Hash: body.Sum([]byte(value))}
			_, err := c.beginOperation(t).Put(key, upload, attributes, options)
			return err
		}
	}
	copyFrom := func(source CopySource, attributes Attributes) sender {
		return func(options Options) error {
			_, err := c.beginOperation(t).Copy(key, source, attributes, options)
			return err
		}
	}
	updateExpiry := func(attributes Attributes) sender {
		return func(options Options) error {
			_, err := c.beginOperation(t).UpdateExpiry(key, attributes, options)
			return err
		}
	}
	deleteKey := func(options Options) error { return c.beginOperation(t).Delete(key, options) }
	described := Attributes{ContentType: "text/plain", Metadata: []byte(`{"a":1}`), TTLSeconds: 3600}
	nullMetadata, dated := Attributes{Metadata: []byte("null")}, Attributes{ExpiresAt: 4_000_000_000}
	versions := &wire.Condition{MatchVersions: []uint64{1, 300, 1 << 40}, ExcludeVersions: []uint64{0, 7}}

	for _, test := range []struct {
		name      string
		send      sender
		condition *wire.Condition
		expected  string // the fingerprint and the content id
	}{
		{"put", put("value", Attributes{}), nil, "8050e77839d00dc9 8050e77839d00dc8cbf842ae04397034"},
		{"empty put", put("", Attributes{}), nil, "9274c8562883c45d 9274c8562883c45c0ce82a8db7a2d059"},
		{"long put", put(strings.Repeat("v", 300), dated), nil, "6ae4d19c81697061 6ae4d19c81697061f67c050c5d34835b"},
		{"put with attributes", put("value", described), nil, "39b136547cf27ca9 39b136547cf27ca893559f31b76db3e7"},
		{"put with null metadata", put("value", nullMetadata), nil, "e678b70ff5674375 e678b70ff5674374b42beb330bf62637"},
		{"put with empty condition", put("value", Attributes{}), &wire.Condition{}, "17856ad27d83bf71 17856ad27d83bf7057c9df01f2ffdd37"},
		{"put if absent", put("value", Attributes{}), &wire.Condition{MustNotExist: true}, "a930c53e92b11731 a930c53e92b117316e2fb5388836dcb7"},
		{"put if version", put("value", described), versions, "0464d373ed75dddf 0464d373ed75dddeabf834387e17cdc5"},
		{"delete", deleteKey, nil, "5bae8b868a38c6ef 5bae8b868a38c6efb788c8a7fe607321"},
		{"delete if present", deleteKey, &wire.Condition{MustExist: true}, "11cf281fd1f032c7 11cf281fd1f032c7c019fe9deacce97d"},
		{"expiry update with TTL", updateExpiry(Attributes{TTLSeconds: 60}), nil, "426d553d57549071 426d553d5754907049dbbc719a1686fb"},
		{"expiry update if version", updateExpiry(dated), versions, "1b391ee21628a2a9 1b391ee21628a2a94e68a77187516362"},
		{"copy", copyFrom(CopySource{Key: []byte("source")}, Attributes{}), nil, "ea400f0400a551e1 ea400f0400a551e085eeda7416ca80eb"},
		{"copy with null metadata", copyFrom(CopySource{Key: []byte("source")}, nullMetadata), nil, "2ec647b33af28143 2ec647b33af28143bf599a90ca862e36"},
		{"copy to itself", copyFrom(CopySource{Key: key}, described), versions, "954e15af5430a439 954e15af5430a439685c53d946ba7eb8"},
		{"copy by hash", copyFrom(CopySource{Hash: body.Sum([]byte("value"))}, dated), nil, "b362e57ccfc3858b b362e57ccfc3858a0c33f378e7a88304"},
	} {
		var fingerprint uint64
		require.NoError(t, test.send(Options{Condition: test.condition, IdempotencyKey: []byte("id")}), test.name)
		c.RunLocked(func() {
			fingerprint = committed.Fingerprint
			require.Equal(t, "817c8b0762e513a380969ba98d619d3b", fmt.Sprintf("%x", committed.RequestId), test.name)
		})
		require.NoError(t, test.send(Options{Condition: test.condition, Attempt: AttemptFirst}), test.name)
		c.RunLocked(func() {
			require.Equal(t, test.expected, fmt.Sprintf("%016x %x", fingerprint, committed.ContentId), test.name)
		})
	}
}

// Release 77eb4b2 takes the fingerprint from the attributes as they were sent.
func TestNullMetadataCountsInTheFingerprintAndIsNotStored(t *testing.T) {
	var committed *wire.Write
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			committed = write.CloneVT()
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	key, attributes, options := []byte("key"), Attributes{Metadata: []byte("null")}, Options{IdempotencyKey: []byte("id")}
	requireCommitted := func(hash body.Hash, size int) {
		expected := newPendingWrite()
		attributes.fillPut(expected.mutation.GetPut(), hash[:], size)
		require.NoError(t, c.beginOperation(t).identifyWrite(expected, key, options))
		c.RunLocked(func() {
			require.Equal(t, expected.Identity.Fingerprint, committed.Fingerprint)
			require.Empty(t, committed.Metadata)
		})
	}
	hash := body.Sum([]byte("value"))
	_, err := c.beginOperation(t).Put(key, &Upload{Parts: [][]byte{[]byte("value")}, Size: len("value"), Hash: hash}, attributes, options)
	require.NoError(t, err)
	requireCommitted(hash, len("value"))
	_, err = c.beginOperation(t).Copy(key, CopySource{Key: []byte("source")}, attributes, options)
	require.NoError(t, err)
	requireCommitted(body.Sum(append(make([]byte, body.HashSize), "source"...)), 0)
}

func TestRetryThatPrecedesTheFirstMapIsMarked(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) { c.WithholdsMap = true })
	c.FirstMap.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2}
	defer time.AfterFunc(100*time.Millisecond, func() { _ = c.Base.Maps.Apply(c.FirstMap) }).Stop()
	w := newPendingWrite()
	require.NoError(t, setTimeout(c.beginOperation(t), time.Minute).identifyWrite(w, []byte("key"), Options{Attempt: AttemptRetry}))
	require.True(t, w.Identity.IsClientRetry)
	require.NotEmpty(t, w.Identity.ContentId)
}
