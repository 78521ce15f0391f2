package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func makePlainEntries() []*pb.Entry {
	change, _ := proto.Marshal(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{makeChange(pb.ConfChangeAddNode, 7)}})
	entries := []*pb.Entry{
		{Type: pb.EntryNormal.Enum()},
		{Type: pb.EntryNormal.Enum(), Data: []byte("proposal")},
		{Type: pb.EntryNormal.Enum(), Data: []byte("\x00scrub")},
		{Type: pb.EntryConfChangeV2.Enum(), Data: change},
		{Type: pb.EntryConfChangeV2.Enum()}, // It leaves a joint configuration.
	}
	for index, entry := range entries {
		entry.Term, entry.Index = new(uint64(3*TermBlockSize+5000)), new(uint64(200+index))
	}
	return entries
}

func makeChecksummedEntries() []*pb.Entry {
	entries := makePlainEntries()
	for _, entry := range entries {
		AddChecksum(entry)
	}
	return entries
}

func TestEntriesWithAndWithoutChecksumAreIntact(t *testing.T) {
	plain, checksummed := makePlainEntries(), makeChecksummedEntries()
	require.NoError(t, errors.Join(VerifyEntries(plain...), VerifyEntries(checksummed...)))
	for index, entry := range checksummed {
		require.Equal(t, plain[index].GetType(), RemoveChecksum(entry).GetType())
		require.Equal(t, string(plain[index].Data), string(RemoveChecksum(entry).Data))
	}
}

func TestChecksumHasTheDocumentedFormat(t *testing.T) {
	entry := makeChecksummedEntries()[1]
	covered, err := binary.Append(nil, binary.LittleEndian, []uint64{entry.GetTerm(), entry.GetIndex(), 4})
	require.NoError(t, err)
	checksum := crc32.Checksum(append(covered, "proposal"...), castagnoliTable)
	require.Equal(t, fmt.Appendf(nil, "\x00\xc5%sproposal", binary.LittleEndian.AppendUint32(nil, checksum)), entry.Data)
}

func TestEveryFlippedBitOfAnEntryIsDetected(t *testing.T) {
	for _, entry := range makeChecksummedEntries() {
		requireDetection := func(field string, bitCount int, flip func(bit int)) {
			for bit := range bitCount {
				flip(bit)
				require.ErrorIs(t, VerifyEntries(entry), ErrEntryDamaged, "field=%s bit=%d", field, bit)
				require.False(t, hasUnknownType(entry), "field=%s bit=%d", field, bit)
				flip(bit)
			}
		}
		requireDetection("term", 64, func(bit int) { *entry.Term ^= 1 << bit })
		requireDetection("index", 64, func(bit int) { *entry.Index ^= 1 << bit })
		requireDetection("type", 32, func(bit int) { *entry.Type ^= 1 << bit })
		requireDetection("data", 8*len(entry.Data), func(bit int) { entry.Data[bit/8] ^= 1 << (bit % 8) })
		for data := entry.Data; len(entry.Data) > 0; {
			entry.Data = data[:len(entry.Data)-1]
			require.ErrorIs(t, VerifyEntries(entry), ErrEntryDamaged, "length=%d", len(entry.Data))
		}
	}
}

func TestNoFlippedBitOfTheEncodingYieldsOtherEntries(t *testing.T) {
	encoded := appendEntries(nil, makeChecksummedEntries())
	for bit := range 8 * len(encoded) {
		flipped := bytes.Clone(encoded)
		flipped[bit/8] ^= 1 << (bit % 8)
		decoder := NewDecoder(flipped)
		entries := decoder.readEntries()
		require.True(t, decoder.Err() != nil || decoder.HasMore() || VerifyEntries(entries...) != nil, "bit=%d", bit)
	}
}

func BenchmarkEntryChecksum(b *testing.B) {
	for _, byteCount := range []int{200, 4 << 10, 64 << 10} {
		entry, payload := makePlainEntries()[1], bytes.Repeat([]byte{1}, byteCount)
		b.Run(fmt.Sprint("add/", byteCount), func(b *testing.B) {
			for b.Loop() {
				entry.Data = payload
				AddChecksum(entry)
			}
		})
		b.Run(fmt.Sprint("verify/", byteCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := VerifyEntries(entry); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
