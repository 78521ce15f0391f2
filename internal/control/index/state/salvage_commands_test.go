package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

func newPutMutation(key []byte, hash body.Hash, metadata string) *wire.Mutation {
	put := &wire.Put{Body: &wire.BodyRef{Hash: hash[:], Size: 1}, Metadata: []byte(metadata)}
	return &wire.Mutation{Key: key, Kind: &wire.Mutation_Put{Put: put}}
}

// buildCommandEntry attaches the summaries of the current heads, as a leader does. A previousHash makes it an increment.
func (f *replayFixture) buildCommandEntry(requestNumber int, previousHash []byte, mutations ...*wire.Mutation) *wire.IndexEntry {
	id := makeRequestID(requestNumber)
	command := &wire.Command{Identity: &wire.CommandIdentity{RequestId: id[:]}, Deadline: &wire.CommandDeadline{}, Mutations: mutations}
	if previousHash != nil {
		command.Increment = &wire.Increment{PreviousHash: previousHash, Requests: []*wire.IncrementRequest{{Identity: command.Identity, Deadline: command.Deadline}}}
		mutations[0].Condition = &wire.Condition{MustExist: true}
	}
	var submission wire.Submission
	submission.Seal(command)
	logged := &wire.LoggedCommand{Command: submission.Command, Checksum: submission.Checksum}
	entry := &wire.IndexEntry{Commands: []*wire.LoggedCommand{logged}, BasisIndex: f.next.AppliedIndex, FeatureLevel: release.FeatureLevel3}
	for _, mutation := range mutations {
		head, err := f.readHead(mutation.Key)
		require.NoError(f.t, err)
		entry.PreviousHeads = append(entry.PreviousHeads, append([]byte{}, head[:store.ParseHeadSummary(head).Length]...))
		logged.ReceiptChecks = append(logged.ReceiptChecks, &wire.ReceiptCheck{NodeIds: []uint32{1, 2}, DomainCount: 2})
	}
	return entry
}

func TestSalvageReportsEveryKeyOfAnAtomicWriteThatItCannotReplay(t *testing.T) {
	f, keys := newReplayFixture(t), [][]byte{wire.AppendIndexKey(nil, 1, []byte("a")), wire.AppendIndexKey(nil, 1, []byte("b"))}
	for number := range byte(2) {
		entry := f.buildCommandEntry(int(number), nil, newPutMutation(keys[0], body.Hash{number}, ""), newPutMutation(keys[1], body.Hash{number}, ""))
		f.isComplete = number == 0
		f.applyEntry(entry)
	}
	_, err := f.CompleteState()
	require.NoError(t, err)
	require.Equal(t, keys, f.lostKeys)
}

func TestSalvageKeepsAnIncrementedUnreadableHeadOnlyIfItHadNoAttributes(t *testing.T) {
	for metadata, lostCount := range map[string]int{"": 0, "[1]": 1} {
		f, key, hash := newReplayFixture(t), wire.AppendIndexKey(nil, 1, []byte("counter")), body.Hash{1}
		f.applyEntry(f.buildCommandEntry(1, nil, newPutMutation(key, hash, metadata)))
		usage := f.Tenants.GetTotalUsage()
		f.unknown.AddKey(store.AppendHeadKey(nil, key))
		f.applyEntry(f.buildCommandEntry(2, hash[:], newPutMutation(key, body.Hash{2}, "")))
		require.Equal(t, usage, f.Tenants.GetTotalUsage())
		_, err := f.CompleteState()
		require.NoError(t, err)
		require.Len(t, f.lostKeys, lostCount)
	}
}
