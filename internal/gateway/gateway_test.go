package gateway

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/indexclient"
)

const failingTimeout = 2 * time.Second

func TestDeposedLeaderCannotAnswerARead(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.terms[2], c.terms[3] = 2, 2
		c.onLookup = func(nodeID uint32, request *wire.LookupRequest) (*wire.Head, error) {
			switch {
			case nodeID == 2:
				return newHead(2, "new"), nil
			case nodeID == 1 && request.CallerConfirmsTerm:
				return newHead(1, "old"), nil
			}
			return nil, rpc.NewNotLeaderError(testGroupID, 2)
		}
	})
	head, err := c.beginOperation(t).GetHead([]byte("key"))
	require.NoError(t, err)
	require.EqualValues(t, 2, head.Version)
}

func TestBatchAtItsDeadlineStillWaitsForTheLeader(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "no head")
		}
	})
	c.mutex.Lock() // keeps every node from answering
	defer c.mutex.Unlock()
	startedAt := time.Now()
	_, err := c.gateway.index.LookUp(c.gateway.Loop.AdoptGoroutine(), &indexclient.Lookup{}, startedAt)
	require.Error(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), 500*time.Millisecond)
}

func TestRetryDelaysGrowWithTheOperationsAge(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	operation := c.beginOperation(t)
	startedAt := time.Now()
	operation.deadline = startedAt.Add(answerTimeout / 2)
	require.True(t, operation.waitToRetry(100))
	require.GreaterOrEqual(t, time.Since(startedAt), maxRetryDelay)
}

func TestGetSkipsCorruptAndSilentCopies(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		hash := body.Sum([]byte("value"))
		c.bodies[4][hash], c.bodies[6][hash], c.silentNodes = []byte("valuE"), []byte("value"), map[uint32]bool{5: true}
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, "value"), nil }
	})
	_, value, err := c.beginOperation(t).Get([]byte("key"), SelectWholeValue)
	require.NoError(t, err)
	require.Equal(t, "value", string(value.Data))
}

func TestGetOfACollectedBodyReadsTheHeadAgain(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.bodies[5][body.Sum([]byte("new"))] = []byte("new")
		c.onLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CallerConfirmsTerm { // the leader has not applied the overwrite
				return newHead(1, "old"), nil
			}
			return newHead(2, "new"), nil
		}
	})
	head, value, err := c.beginOperation(t).Get([]byte("key"), SelectWholeValue)
	require.NoError(t, err)
	require.Equal(t, "new", string(value.Data))
	require.EqualValues(t, 2, head.Version)
}

func TestGetOfAMissingBodyIsUnavailableAndNotAbsent(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, "lost"), nil }
	})
	_, _, err := c.beginOperation(t).Get([]byte("key"), SelectWholeValue)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status)
}

func TestPutWithOneCopyIsNeverCommitted(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.brokenNodes = map[uint32]bool{4: true, 5: true}
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) {
			t.Error("a write reached the index")
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(c.putValue(t, "value", failingTimeout)).Status)
	heartbeat := &wire.HeartbeatRequest{}
	c.gateway.storage.ReportDamage(heartbeat)
	require.Equal(t, []uint32{body.Prefix{}.Encode(), body.Prefix{}.Encode()}, heartbeat.DamagedPrefixes)
	require.Equal(t, []uint32{4, 5}, heartbeat.DamagedNodeIds)
}

func TestPutReportsNoDamageForAMemberThatIsNotUp(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	suspect := c.gateway.Maps.Get().Nodes[storageIDs[2]].CloneVT()
	suspect.State = wire.NodeState_NODE_STATE_SUSPECT
	require.NoError(t, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Nodes: []*wire.Node{suspect}}))
	require.NoError(t, c.putValue(t, "value", answerTimeout))
	heartbeat := &wire.HeartbeatRequest{}
	c.gateway.storage.ReportDamage(heartbeat)
	require.Empty(t, heartbeat.DamagedPrefixes)
}

// putWhileMemberReturns starts a put while the last member is suspect, and marks it up when the first is asked.
func putWhileMemberReturns(t *testing.T, isLastMemberBroken bool, delayFirstMember func()) (firstMemberRequestCount int32) {
	var requestCount atomic.Int32
	var setState func(epoch uint64, state wire.NodeState) error
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.brokenNodes = map[uint32]bool{storageIDs[2]: isLastMemberBroken}
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		setState = func(epoch uint64, state wire.NodeState) error {
			member := c.gateway.Maps.Get().Nodes[storageIDs[2]].CloneVT()
			member.State = state
			return c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: epoch - 1, Epoch: epoch, Nodes: []*wire.Node{member}})
		}
		c.beforeStore = func(nodeID uint32) {
			if nodeID == storageIDs[0] {
				if requestCount.Add(1) == 1 {
					assert.NoError(t, setState(3, wire.NodeState_NODE_STATE_UP))
				}
				delayFirstMember()
			}
		}
	})
	require.NoError(t, setState(2, wire.NodeState_NODE_STATE_SUSPECT))
	require.NoError(t, c.putValue(t, "value", answerTimeout))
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
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if writes = append(writes, write); len(writes) == 1 {
				return 0, errors.New("leadership was lost after the append")
			}
			return wire.WriteStatus_WRITE_STATUS_NOT_OWNED, nil
		}
	})
	require.Equal(t, http.StatusGatewayTimeout, apierror.Classify(c.putValue(t, "value", failingTimeout)).Status)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Greater(t, len(writes), 1)
	for _, write := range writes {
		require.True(t, writes[0].EqualVT(write), "a retry changed the request id or the deadline")
	}
}

func TestStaleEpochRenewsReceiptsWithoutAnotherUpload(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.brokenNodes = map[uint32]bool{6: true}
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			if write.Epoch == 2 && write.Receipts[0].Signature[0] == 2 && write.Receipts[1].Signature[0] == 2 {
				return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
			}
			return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, c.gateway.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2})
		}
	})
	require.NoError(t, c.putValue(t, "value", answerTimeout))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Len(t, slices.DeleteFunc(c.stores, (*wire.StoreItem).GetIsRenewal), 2)
}

func TestRepeatedPutGetsItsResultOverQuota(t *testing.T) {
	for status, expectedCode := range map[wire.WriteStatus]string{wire.WriteStatus_WRITE_STATUS_COMMITTED: "", wire.WriteStatus_WRITE_STATUS_STALE_EPOCH: "quota_exceeded"} {
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.onUsage = func() (uint64, error) { return testQuotaBytes, nil }
			c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
				assert.Empty(t, write.Receipts)
				return status, nil
			}
		})
		operation := c.beginOperation(t)
		operation.tenant.IsOverQuota, operation.tenant.QuotaBytes = true, testQuotaBytes
		_, err := operation.Put([]byte("key"), &Upload{}, Attributes{}, WriteOptions{IdempotencyKey: []byte("repeat")})
		if expectedCode == "" {
			require.NoError(t, err)
		} else {
			require.Equal(t, expectedCode, apierror.Classify(err).Code)
		}
	}
}

func TestLimitsOfDeletedTenantsAreForgotten(t *testing.T) {
	var limits tenantLimits
	tenants := clustermap.NewTenants()
	require.NoError(t, tenants.Apply(&wire.TenantDelta{Version: 1, Tenants: []*wire.Tenant{
		{Id: 1, ModifiedVersion: 1}, {Id: 2, ModifiedVersion: 1, State: wire.TenantState_TENANT_STATE_DELETED},
	}}))
	active, deleted, purged := limits.getTenant(1), limits.getTenant(2), limits.getTenant(3)
	limits.forgetDeletedTenants(tenants)
	require.Same(t, active, limits.getTenant(1))
	require.NotSame(t, deleted, limits.getTenant(2))
	require.NotSame(t, purged, limits.getTenant(3))
}

func TestBulkGetOfACollectedBodyWaitsForALeaderWhoseApplyLags(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.bodies[5][body.Sum([]byte("new"))] = []byte("new")
		c.onLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			if request.CallerConfirmsTerm {
				return newHead(1, "old"), nil
			}
			return newHead(2, "new"), nil
		}
	})
	items, err := c.beginOperation(t).GetMany([][]byte{[]byte("key")}, body.MaxSize, 0)
	require.NoError(t, err)
	require.Equal(t, "new", string(items[0].Value))
}

func TestBulkPutJudgesExpiryByTheGroupsClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.clockOffset = clockOffset
			c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		})
		operation := c.beginOperation(t)
		require.NoError(t, operation.ReserveMemory(0))
		writes := []BulkWrite{{Key: []byte("a")}, {Key: []byte("b"), Attributes: Attributes{ExpiresAt: time.Now().Add(clockOffset / 2).Unix()}}}
		require.NoError(t, writes[1].Validate())
		if err := operation.WriteMany(writes); clockOffset < 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, `key "b": expires_at`)
		}
		require.Equal(t, clockOffset < 0, writes[0].IsApplied)
	}
}

func TestListPagesStayInsideTheMemoryBudget(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return &wire.Head{}, nil }
	})
	for tenantID := range uint64(2) {
		holder := c.beginOperation(t)
		holder.tenant.ID += tenantID
		require.NoError(t, holder.ReserveMemory(holder.GetMaxReservation()))
	}
	operation := c.beginOperation(t)
	operation.deadline = time.Now().Add(failingTimeout)
	_, err := operation.List(ListQuery{Limit: MaxListLimit}, nil)
	require.Equal(t, "overloaded", apierror.Classify(err).Code)
}

func TestStoreRoundWithSilentMembersEnds(t *testing.T) {
	c := startFakeCluster(t, func(*fakeCluster) {})
	require.NoError(t, c.gateway.index.FetchGroupTime(c.gateway.Loop.AdoptGoroutine(), testGroupID, time.Now().Add(time.Minute)))
	c.mutex.Lock() // blocks every storage node
	defer c.mutex.Unlock()
	err := c.putValue(t, "value", failingTimeout)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status)
	require.ErrorContains(t, err, "too few members answered")
}
