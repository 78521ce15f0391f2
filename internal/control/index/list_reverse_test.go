package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// listInOrder scans request's span to its end, in whichever groups own it. It returns the names in ascending order.
func (h *harness) listInOrder(request *wire.ListKeysRequest) (names []string) {
	position := &request.Start
	if request.GroupId = firstGroup; request.IsReverse {
		position = &request.End
	}
	for silentCount := 0; !slices.Equal(request.Start, request.End); {
		response, previousCount := call(h, h.service.ListKeys, request.CloneVT()), len(names)
		require.Nil(h.t, response.HistoryRefusal)
		for entry, rest := wire.UnpackListEntry(nil, response.Entries); entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			names = append(names, string(entry.GetKey()))
		}
		require.LessOrEqual(h.t, len(names)-previousCount, int(request.Limit))
		if slices.Equal(*position, response.NextStart) {
			request.GroupId, silentCount = firstGroup+secondGroup-request.GroupId, silentCount+1
			require.Less(h.t, silentCount, 2, "no group owns the keys at %q", *position)
		} else {
			*position, silentCount = response.NextStart, 0
		}
	}
	if request.IsReverse {
		slices.Reverse(names)
	}
	return names
}

// Scans of both orders fill parts of one cache, which writes and expiries then change.
func TestListsOfBothOrdersEqualAModel(t *testing.T) {
	const keyCount = 3000 // more than one scan of the database covers
	h, random, isLive := newHarness(t), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	formatName := func(number int) string { return fmt.Sprintf("%04d", number/2) + "\x00"[:number%2] }
	for number := range keyCount {
		isLive[formatName(number)] = true
	}
	h.putKeys(slices.Sorted(maps.Keys(isLive))...)
	h.runtime.setPaused("index maintenance", true) // Expired heads stay.
	for range 150 {
		var writes []*wire.Write
		for _, number := range random.Perm(keyCount)[:10] {
			name, kind := formatName(number), random.IntN(3)
			writes = append(writes, []*wire.Write{h.newPut(name, "value"), h.newDelete(name), h.newExpiringPut(name, time.Second)}[kind])
			isLive[name] = kind == 0
		}
		h.commitAll(writes)
		h.advanceClock(2 * time.Second)
		first := random.IntN(keyCount)
		start, end := formatName(first), formatName(first+1+random.IntN([]int{5, 50, 50, 2500}[random.IntN(4)]))
		var expected []string
		for _, name := range slices.Sorted(maps.Keys(isLive)) {
			if isLive[name] && start <= name && name < end {
				expected = append(expected, name)
			}
		}
		request := &wire.ListKeysRequest{Start: makeKey(start), End: makeKey(end), Limit: []uint32{3, 100, 5000}[random.IntN(3)], IsReverse: random.IntN(3) > 0}
		require.Equal(t, expected, h.listInOrder(request.CloneVT()), "%v", request)
	}
}

func TestReverseListIsCachedAndFollowsWrites(t *testing.T) {
	h := newHarness(t)
	h.putKeys(makeKeyNames(100)...)
	request := &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey(""), End: getTenantEnd(), Limit: 5, IsReverse: true}
	request.Start = call(h, h.service.ListKeys, request).NextStart
	h.runtime.setPaused("index list", true)
	h.putKeys("z")
	require.Equal(t, append(slices.Sorted(slices.Values(makeKeyNames(100)))[95:], "z"), h.listInOrder(request))
}
