package watch

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	groupID         = 7
	maxWatcherCount = 100
)

// fixture is a hub whose polls the test answers.
type fixture struct {
	*Hub
	t        *testing.T
	request  *wire.ListChangesRequest
	done     func(*wire.ListChangesResponse, error)
	notified []string
}

func runWithFixture(t *testing.T, run func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.Hub = NewHub(eventloop.NewStepped(), f, maxWatcherCount)
		run(f)
	})
}

func (f *fixture) StartListChanges(request *wire.ListChangesRequest, _ time.Time, done func(*wire.ListChangesResponse, error)) {
	f.request, f.done = request, done
}

func makeKey(tenantID uint64, name string) []byte {
	return wire.AppendIndexKey(nil, tenantID, []byte(name))
}

func (f *fixture) watch(name string, isPrefix bool) *Watcher {
	watcher, err := f.StartWatcher(Keys{string(makeKey(1, name)), isPrefix}, []uint32{groupID}, func() { f.notified = append(f.notified, name) })
	require.NoError(f.t, err)
	return watcher
}

func (f *fixture) isPolling() bool {
	time.Sleep(retryInterval)
	f.loop.Step()
	return f.done != nil
}

// answerPoll returns the names of the notified watchers.
func (f *fixture) answerPoll(index uint64, response *wire.ListChangesResponse, err error) (notified []string) {
	require.True(f.t, f.isPolling())
	response.Position = &wire.ChangePosition{Index: index}
	f.done(response, err)
	notified, f.done, f.notified = f.notified, nil, nil
	return notified
}

// startPoller leaves it at index 10.
func (f *fixture) startPoller() {
	f.watch("first", false)
	require.Equal(f.t, []string{"first"}, f.answerPoll(10, &wire.ListChangesResponse{}, nil), "its read may precede the first position")
}

func TestChangeNotifiesOnlyItsWatchersOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startPoller()
		for name, isPrefix := range map[string]bool{"": true, "a": true, "ab": true, "abc": false, "abcd": true, "b": true} {
			f.watch(name, isPrefix)
		}
		f.watch("ab", false)
		f.watch("abc", true).Stop()
		require.Empty(t, f.answerPoll(11, &wire.ListChangesResponse{Changes: []*wire.Change{{Key: makeKey(2, "abc")}}}, nil))
		changes := []*wire.Change{{Key: makeKey(1, "abc")}, {Key: makeKey(1, "abc")}}
		require.ElementsMatch(t, []string{"", "a", "ab", "abc"}, f.answerPoll(12, &wire.ListChangesResponse{Changes: changes}, nil))
		require.Equal(t, 3, f.CountWatchers())
	})
}

func TestMoveOrGapNotifiesButAFailedPollDoesNot(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startPoller()
		f.watch("a", true)
		f.watch("z", false)
		require.Empty(t, f.answerPoll(99, &wire.ListChangesResponse{}, errors.New("no leader")))
		moved := []*wire.Span{{Start: makeKey(1, "am"), End: makeKey(1, "b")}}
		require.Equal(t, []string{"a"}, f.answerPoll(11, &wire.ListChangesResponse{MovedSpans: moved}, nil))
		require.EqualValues(t, 10, f.request.After.Index)
		require.Equal(t, []string{"z"}, f.answerPoll(50, &wire.ListChangesResponse{IsExpired: true}, nil))
		require.Empty(t, f.tenants)
	})
}

func TestCursorAdvancesOnlyOverEntriesThatTheWatcherSaw(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startPoller()
		watcher := f.watch("a", true)
		f.answerPoll(20, &wire.ListChangesResponse{}, nil)
		f.answerPoll(30, &wire.ListChangesResponse{Changes: []*wire.Change{{Key: makeKey(1, "a")}}}, nil)
		f.answerPoll(40, &wire.ListChangesResponse{}, nil)
		watcher.Stop()
		for position, expectedIndex := range map[*wire.ChangePosition]uint64{
			{Index: 9}: 9, {Index: 10}: 20, {Index: 15}: 20, {Index: 15, ChangeCount: 1}: 15, {Index: 25}: 25,
		} {
			cursor := &wire.ChangeCursor{Groups: []*wire.GroupPosition{{GroupId: groupID, Position: position}, {GroupId: 8, Position: position}}}
			watcher.AdvanceCursor(cursor)
			require.Equal(t, []uint64{expectedIndex, position.Index}, []uint64{cursor.Groups[0].Position.Index, cursor.Groups[1].Position.Index})
		}
	})
}

func TestPollsEndWithoutWatchers(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startPoller()
		for range maxIdlePollCount {
			f.answerPoll(10, &wire.ListChangesResponse{}, nil)
		}
		require.False(t, f.isPolling())
		f.startPoller()
	})
}

func TestTenantLeavesRoomForOtherTenants(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for range maxWatcherCount / 2 {
			f.watch("a", false)
		}
		_, err := f.StartWatcher(Keys{Text: string(makeKey(1, "a"))}, nil, nil)
		require.ErrorContains(t, err, "waiting requests")
		_, err = f.StartWatcher(Keys{Text: string(makeKey(2, "a"))}, nil, nil)
		require.NoError(t, err)
	})
}
