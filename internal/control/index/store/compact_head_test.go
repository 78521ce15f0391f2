package store

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Replicas compare raw bytes, so a change of these needs a new feature level.
func TestCompactHeadsAreFrozen(t *testing.T) {
	key, hash := wire.AppendIndexKey(nil, 7, []byte("key")), bytes.Repeat([]byte{0xab}, body.HashSize)
	put := &wire.Put{Body: &wire.BodyRef{Hash: hash, Size: 1000}}
	plain := AppendHead(nil, 300, Expiry{}, AppendHeadContent(nil, key, put, []uint32{1, 200}))
	chosen := &wire.Put{Body: &wire.BodyRef{Hash: hash, Size: 1000, Placement: uint32(body.ChoosePlacement(0x1234))}}
	placed := AppendHead(nil, 300, Expiry{}, AppendHeadContent(nil, key, chosen, []uint32{1, 200}))
	put.ContentType, put.Metadata = "a/b", []byte("[]")
	full := AppendHead(nil, 1, Expiry{ExpiresAtMs: 2, ElapsedExpiryMs: 3, EarliestExpiryMs: 4, OutageCount: 5}, AppendHeadContent(nil, key, put, []uint32{1, 2, 3}))
	formatOne, err := (&wire.Head{Version: 9, Hash: hash, ReceiptNodeIds: []uint32{1, 2}}).MarshalVT()
	require.NoError(t, err)
	for expected, head := range map[string][]byte{
		"82ac02e807" + hex.EncodeToString(hash) + "01c801":                                           plain,
		"8aac02e807" + hex.EncodeToString(hash) + "1234" + "01c801":                                  placed,
		"8301e807" + hex.EncodeToString(hash) + "010203" + "3002400370047805" + "2203612f622a025b5d": full,
		"860900" + hex.EncodeToString(hash) + "0102":                                                 formatOne,
	} {
		require.Equal(t, expected, hex.EncodeToString(new(HeadCodec).Encode(key, head)))
	}
}

func drawHead(t *rapid.T) (key, head []byte) {
	drawBytes := func(label string, minCount, maxCount int) []byte {
		return rapid.SliceOfN(rapid.Byte(), minCount, maxCount).Draw(t, label)
	}
	drawTime := func() int64 { return rapid.Int64Min(0).Draw(t, "time") }
	key = wire.AppendIndexKey(nil, 7, drawBytes("key", 1, 200))
	put := &wire.Put{
		Body:        &wire.BodyRef{Hash: drawBytes("hash", body.HashSize, body.HashSize), Size: rapid.Uint32().Draw(t, "size")},
		ContentType: string(drawBytes("content type", 0, 200)), Metadata: drawBytes("metadata", 0, 200),
	}
	put.Body.Placement = rapid.Uint32Max(1<<body.ChosenPrefixLength).Draw(t, "placement")
	nodeIDs := rapid.SliceOfN(rapid.Uint32(), 0, 5).Draw(t, "node ids")
	expiry := Expiry{ExpiresAtMs: drawTime(), ElapsedExpiryMs: drawTime(), EarliestExpiryMs: drawTime(), OutageCount: uint64(drawTime())}
	return key, AppendHead(nil, rapid.Uint64Min(1).Draw(t, "version"), expiry, AppendHeadContent(nil, key, put, nodeIDs))
}

func TestEveryHeadBecomesCompactAndIsRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, head := drawHead(t)
		if rapid.Bool().Draw(t, "has a later field") {
			head = append(head, 11<<3, 1)
		}
		record := new(HeadCodec).Encode(key, head)
		require.True(t, IsCompactHead(record))
		require.Less(t, len(record), len(head))
		require.Equal(t, head, new(HeadCodec).Decode(key, record))
		require.Equal(t, head, new(HeadCodec).Decode(key, head))
	})
}

func TestCodecRestoresDamagedHeadsAndToleratesDamagedRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, head := drawHead(t)
		damage := func(data []byte) []byte {
			data = bytes.Clone(data[:rapid.IntRange(2, len(data)).Draw(t, "length")])
			data[rapid.IntRange(1, len(data)-1).Draw(t, "offset")] ^= rapid.Byte().Draw(t, "bits")
			return data
		}
		damaged := damage(head)
		require.Equal(t, damaged, new(HeadCodec).Decode(key, new(HeadCodec).Encode(key, damaged)))
		require.NotEmpty(t, new(HeadCodec).Decode(key, damage(new(HeadCodec).Encode(key, head))), "an empty head is an absent key")
	})
}

func BenchmarkHeadCodec(b *testing.B) {
	key := wire.AppendIndexKey(nil, 7, []byte("assets/ab/cd/0123456789ab-0123456789ab"))
	put := &wire.Put{Body: &wire.BodyRef{Hash: make([]byte, body.HashSize), Size: 90_000}}
	head := AppendHead(nil, 1<<32, Expiry{}, AppendHeadContent(nil, key, put, []uint32{100, 500}))
	var codec HeadCodec
	record := bytes.Clone(codec.Encode(key, head))
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.Encode(key, head)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			codec.Decode(key, record)
		}
	})
}
