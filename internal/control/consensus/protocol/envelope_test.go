package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func encodeFrame(envelopes []Envelope, unixMillis int64) []byte {
	frame := make([]byte, FrameHeaderBytes)
	PutFrameHeader(frame, unixMillis)
	for i := range envelopes {
		frame = AppendEnvelope(frame, &envelopes[i])
	}
	return frame
}

func makeEnvelopes() []Envelope {
	return []Envelope{
		{GroupID: 1, From: 2, To: 3, Poll: &Poll{Nonce: 1 << 63, MinimumTerm: 5, NeedsConfirmation: true}},
		{Report: &Report{1, 2, Position{3, 4}, Membership{5, []uint64{6, 7}, []uint64{8}, []uint64{9}}}},
		{Confirmation: &Confirmation{7}},
		{Lost: []uint64{1, 1 << 40}},
		{Chunk: &Chunk{1, 2, 3, true, []byte("data"), ChunkOfRecords}},
		{Chunk: &Chunk{1, 2, 3, true, []byte("data"), ChunkOfPrefetch}},
		{ChunkReply: &ChunkReply{1, 2, true, 0, nil}},
		{ChunkReply: &ChunkReply{1, 2, false, 3, []uint64{0, 4}}},
		{Probe: &Probe{1, true, false, 2, 3, 4}},
		{From: 1, To: 2, Raft: &pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(4)), LogTerm: new(uint64(3)), Index: new(uint64(9)), Commit: new(uint64(8)),
			Entries: []*pb.Entry{{Term: new(uint64(4)), Index: new(uint64(10)), Data: []byte("a")}, {Type: pb.EntryConfChangeV2.Enum()}},
		}},
	}
}

func TestFrameRoundTrip(t *testing.T) {
	expected := makeEnvelopes()
	frame := encodeFrame(expected, -12)
	actual, unixMillis, err := DecodeFrame(nil, frame)
	require.NoError(t, err)
	clear(frame)
	require.Equal(t, int64(-12), unixMillis)
	require.Equal(t, expected[:9], actual[:9])
	m := actual[9].Raft
	require.Equal(t, []uint64{1, 2, 4, 3, 9, 8}, []uint64{m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()})
	require.Equal(t, []byte("a"), m.GetEntries()[0].GetData())
	require.Equal(t, uint64(11), m.GetEntries()[1].GetIndex())
	require.Equal(t, pb.EntryConfChangeV2, m.GetEntries()[1].GetType())
}

func TestLocalMessageTypesAreRefused(t *testing.T) {
	for _, messageType := range []pb.MessageType{pb.MsgHup, pb.MsgProp, pb.MsgSnap, pb.MsgForgetLeader, pb.MsgStorageAppendResp} {
		_, _, err := DecodeFrame(nil, encodeFrame([]Envelope{{Raft: &pb.Message{Type: &messageType, Term: new(uint64(1))}}}, 0))
		require.ErrorIs(t, err, ErrMalformed, "type=%v", messageType)
	}
}

// FuzzDecodeFrame requires that whatever decodes also survives another round trip.
func FuzzDecodeFrame(f *testing.F) {
	f.Add(encodeFrame(makeEnvelopes(), 1))
	f.Fuzz(func(t *testing.T, frame []byte) {
		envelopes, unixMillis, err := DecodeFrame(nil, frame)
		if err != nil {
			require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, errors.ErrUnsupported), "error: %v", err)
			return
		}
		canonical := encodeFrame(envelopes, unixMillis)
		envelopes, unixMillis, err = DecodeFrame(nil, canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, encodeFrame(envelopes, unixMillis))
	})
}
