package writepath

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestPutWithOneCopyIsNeverCommitted(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BrokenNodes = map[uint32]bool{4: true, 5: true}
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			t.Error("a write reached the index")
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(c.putValue(t, "value", fakecluster.FailingTimeout)).Kind)
	heartbeat := &wire.HeartbeatRequest{}
	c.service.storage.ReportDamage(heartbeat)
	require.Equal(t, []uint32{body.Prefix{}.Encode(), body.Prefix{}.Encode()}, heartbeat.DamagedPrefixes)
	require.Equal(t, []uint32{4, 5}, heartbeat.DamagedNodeIds)
}

func TestPutReportsNoDamageForAMemberThatIsNotUp(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	suspect := c.Base.Maps.Get().Nodes[fakecluster.StorageIDs[2]].CloneVT()
	suspect.State = wire.NodeState_NODE_STATE_SUSPECT
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Nodes: []*wire.Node{suspect}}))
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	heartbeat := &wire.HeartbeatRequest{}
	c.service.storage.ReportDamage(heartbeat)
	require.Empty(t, heartbeat.DamagedPrefixes)
}

// putWhileMemberReturns starts a put while the last member is suspect, and marks it up when the first is asked.
func putWhileMemberReturns(t *testing.T, isLastMemberBroken bool, delayFirstMember func()) (firstMemberRequestCount int32) {
	var requestCount atomic.Int32
	var setState func(epoch uint64, state wire.NodeState) error
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BrokenNodes = map[uint32]bool{fakecluster.StorageIDs[2]: isLastMemberBroken}
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		setState = func(epoch uint64, state wire.NodeState) error {
			member := c.Base.Maps.Get().Nodes[fakecluster.StorageIDs[2]].CloneVT()
			member.State = state
			return c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: epoch - 1, Epoch: epoch, Nodes: []*wire.Node{member}})
		}
		c.BeforeStore = func(nodeID uint32) {
			if nodeID == fakecluster.StorageIDs[0] {
				if requestCount.Add(1) == 1 {
					assert.NoError(t, setState(3, wire.NodeState_NODE_STATE_UP))
				}
				delayFirstMember()
			}
		}
	})
	require.NoError(t, setState(2, wire.NodeState_NODE_STATE_SUSPECT))
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	return requestCount.Load()
}

func TestPutUsesAMemberThatReturnsWhileAnotherIsSilent(t *testing.T) {
	putWhileMemberReturns(t, false, func() { <-t.Context().Done() })
}

func TestMemberThatReturnsAndFailsRestartsNoSlowStore(t *testing.T) {
	require.EqualValues(t, 1, putWhileMemberReturns(t, true, func() { time.Sleep(time.Second) }))
}

func TestRetriesAfterALostReplyAreTheSameWriteAndEndIn504(t *testing.T) {
	var writes []*wire.Write
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if writes = append(writes, write); len(writes) == 1 {
				return 0, errors.New("leadership was lost after the append")
			}
			return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, nil
		}
	})
	require.Equal(t, apierror.KindOutcomeUnknown, apierror.Classify(c.putValue(t, "value", fakecluster.FailingTimeout)).Kind)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Greater(t, len(writes), 1)
	for _, write := range writes {
		require.True(t, writes[0].EqualVT(write), "a retry changed the request id or the deadline")
	}
}

func TestStaleEpochRenewsReceiptsWithoutAnotherUpload(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BrokenNodes = map[uint32]bool{6: true}
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if write.Epoch == 2 && write.Receipts[0].Signature[0] == 2 && write.Receipts[1].Signature[0] == 2 {
				return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
			}
			return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2})
		}
	})
	require.NoError(t, c.putValue(t, "value", limits.AnswerTimeout))
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Len(t, slices.DeleteFunc(c.Stores, (*wire.StoreItem).GetIsReverification), 2)
}

func TestStoreRoundWithSilentMembersEnds(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.service.index.FetchGroupTime(c.Base.Loop.AdoptGoroutine(), fakecluster.GroupID, time.Now().Add(time.Minute)))
	c.Mutex.Lock() // blocks every storage node
	defer c.Mutex.Unlock()
	err := c.putValue(t, "value", fakecluster.FailingTimeout)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind)
	require.ErrorContains(t, err, "too few members answered")
}

func TestPutSendsNoCopyWhileTwoSendWindowsAreFull(t *testing.T) {
	const valueSize = 9 << 20 // fills a send window
	blockedNodes := map[uint32]*sync.RWMutex{4: {}, 5: {}, 6: {}}
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.BeforeStore = func(nodeID uint32) {
			blockedNodes[nodeID].RLock()
			defer blockedNodes[nodeID].RUnlock()
		}
	})
	blockNode := func(nodeID uint32) (unblock func()) {
		blockedNodes[nodeID].Lock()
		unblock = sync.OnceFunc(blockedNodes[nodeID].Unlock)
		t.Cleanup(unblock)
		return unblock
	}
	blockNode(6)
	for _, letter := range []string{"a", "b"} {
		require.NoError(t, c.putValue(t, strings.Repeat(letter, valueSize), limits.AnswerTimeout), "one blocked member")
	}
	unblock := blockNode(5)
	require.Error(t, c.putValue(t, strings.Repeat("c", valueSize), time.Second))
	require.ErrorContains(t, c.putValue(t, strings.Repeat("d", valueSize), time.Second), "send windows")
	c.Mutex.Lock()
	storedCount := len(c.Bodies[4])
	c.Mutex.Unlock()
	require.LessOrEqual(t, storedCount, 3, "the member that is not blocked received the fourth value")

	time.AfterFunc(100*time.Millisecond, unblock)
	require.NoError(t, c.putValue(t, strings.Repeat("e", valueSize), limits.AnswerTimeout))
}

func TestPutToASilentGroupReleasesScarceMemory(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return &wire.Head{}, nil }
	})
	holder := c.beginOperation(t)
	holder.request.Tenant.ID++
	require.NoError(t, holder.request.ReserveMemory(holder.request.GetMaxReservation()))
	c.Mutex.Lock() // blocks every control node
	defer c.Mutex.Unlock()
	require.ErrorContains(t, c.putValue(t, string(make([]byte, 100_000)), limits.AnswerTimeout), errGroupSilent.Error())
	require.False(t, c.admitter.Scheduler.IsMemoryScarce())
}

func TestPutOfTheKeysCurrentValueOnlyRenewsReceipts(t *testing.T) {
	value := fakecluster.MakeRandomValue(minDuplicateLookupSize)
	hash, otherHash := body.Sum(value), body.Sum(nil)
	for name, test := range map[string]struct {
		head      *wire.Head
		err       error
		isRenewal bool
	}{
		"same value":    {head: &wire.Head{Hash: hash[:]}, isRenewal: true},
		"other value":   {head: &wire.Head{Hash: otherHash[:]}},
		"absent key":    {},
		"failed lookup": {err: errors.New("no leader")},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCluster(t, func(c *fakeCluster) {
				c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return test.head, test.err }
				c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
			})
			require.NoError(t, c.putValue(t, string(value), limits.AnswerTimeout))
			c.Mutex.Lock()
			defer c.Mutex.Unlock()
			require.GreaterOrEqual(t, len(c.Stores), 2)
			require.False(t, slices.ContainsFunc(c.Stores, func(item *wire.StoreItem) bool { return item.IsReverification != test.isRenewal }))
		})
	}
}

func TestDistantIndexIsCheckedOnlyForTenantsWithDuplicates(t *testing.T) {
	var distance indexDistance
	countChecks := func(credit *searchCredit, duration time.Duration, isFound bool) (checkCount int) {
		for range 4 * putsPerSearch {
			if distance.shouldCheck(credit) {
				distance.recordCheck(duration, credit, isFound)
				checkCount++
			}
		}
		return checkCount
	}
	var credit searchCredit
	require.Equal(t, slowCheckCount+3, countChecks(&credit, minSlowCheckDuration, false))
	require.Greater(t, countChecks(&credit, minSlowCheckDuration, true), 3*putsPerSearch)
	require.LessOrEqual(t, countChecks(&credit, minSlowCheckDuration, false), searchesPerMatch+4)
	require.Greater(t, countChecks(&credit, time.Millisecond, false), 3*putsPerSearch)
}
