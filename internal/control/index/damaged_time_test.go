package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// startWithExpiringKey returns a function that requires that key and its stored result, on the leader and a follower.
func startWithExpiringKey(t *testing.T) (_ *harness, requireKey func()) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	write := h.newExpiringPut("key", time.Hour)
	result := h.requireStatus(committed, firstGroup, write)
	return h, func() {
		h.advanceClock(2 * maintenanceInterval)
		require.NotNil(t, h.getHead(firstGroup, "key"))
		require.Equal(t, result, h.queryResult(firstGroup, write))
		require.NotEmpty(t, readStoredHead(t, h.buildFollower(), "key"))
	}
}

// damagingReplica changes each entry before the log's checksum would be computed.
type damagingReplica struct {
	*testReplica
	damage func(*wire.IndexEntry)
}

func (r damagingReplica) Propose(data []byte, done func(any, error)) {
	entry := &wire.IndexEntry{}
	require.NoError(r.t, entry.UnmarshalVT(data))
	r.damage(entry)
	r.testReplica.Propose(state.EncodeEntry(entry), done)
}

func TestNoReplicaAppliesAnEntryWithAFlippedTime(t *testing.T) {
	h, requireKey := startWithExpiringKey(t)
	g, intact := h.service.getGroup(firstGroup), h.replicas[firstGroup]
	for bit := range 64 {
		for _, damage := range []func(*wire.IndexEntry){
			func(entry *wire.IndexEntry) { entry.TimeMs ^= 1 << bit },
			func(entry *wire.IndexEntry) { entry.ElapsedMs ^= 1 << bit },
			func(entry *wire.IndexEntry) { entry.LatestTimeMs ^= 1 << bit },
			func(entry *wire.IndexEntry) { entry.EarliestTimeMs ^= 1 << bit },
			func(entry *wire.IndexEntry) { entry.AcceptedClock = &wire.AcceptedClock{OffsetMs: 1 << bit} },
		} {
			g.replica = damagingReplica{intact, damage}
			require.ErrorContains(t, h.startCommit(firstGroup, h.newDelete("key")).waitForError(), "the entry's times were damaged", "bit=%d", bit)
		}
	}
	g.replica = intact
	requireKey()
}

func TestFlippedReadingOfTheMonotonicClockIsRepeated(t *testing.T) {
	for damagedIndex := range 8 {
		h, requireKey := startWithExpiringKey(t)
		readingCount := 0
		h.service.options.ReadLocalClocks = func() clocks.Local {
			local := h.readLocalClocks()
			if readingCount++; readingCount == damagedIndex+1 {
				local.Now = local.Now.Add(1 << 44)
			}
			return local
		}
		h.putKeys("other")
		requireKey()
	}
}
