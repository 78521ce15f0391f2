package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

func TestWriteDeadlineCountsFromArrival(t *testing.T) {
	deadlinesMs := make(chan int64, 10)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			deadlinesMs <- write.DeadlineMs
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	beginAfter := func(wait time.Duration) *Operation {
		return setTimeout(c.beginOperation(t), limits.AnswerTimeout-wait)
	}
	key := []byte("key")
	require.NoError(t, beginAfter(3*time.Second).writer.Delete(key, writepath.Options{}))
	require.LessOrEqual(t, <-deadlinesMs, time.Now().Add(limits.AnswerTimeout-3*time.Second).UnixMilli())

	_, putErr := beginAfter(limits.AnswerTimeout).writer.Put(key, &writepath.Upload{}, writepath.Attributes{}, writepath.Options{})
	_, adminErr := beginAfter(limits.AnswerTimeout).CallAdmin(&wire.AdminRequest{Method: http.MethodDelete})
	deleteErr, bulkErr := beginAfter(limits.AnswerTimeout).writer.Delete(key, writepath.Options{}), beginAfter(limits.AnswerTimeout).writer.WriteMany([]writepath.BulkWrite{{Key: key}})
	for _, err := range []error{putErr, adminErr, deleteErr, bulkErr} {
		require.ErrorContains(t, err, "waited up to")
	}
	require.Empty(t, deadlinesMs)
}

func TestOnlyASmallPutIsOffered(t *testing.T) {
	value := strings.Repeat("v", wire.MaxCachedValueSize)
	head := fakecluster.NewHead(1, value)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
		c.OnLookup = func(_ uint32, request *wire.LookupRequest) (*wire.Head, error) {
			assert.Equal(t, []uint32{wire.GetHashPrefix(head.Hash)}, request.CachedHashPrefixes)
			return head, nil
		}
	})
	require.NoError(t, c.putValue(t, value, time.Minute))
	result := c.beginOperation(t).Reader.GetAndWait(readpath.GetRequest{Key: []byte("key")})
	require.NoError(t, result.Err)
	require.Equal(t, value, string(result.Value.Data))
	require.NoError(t, c.putValue(t, value+"v", time.Minute))
	c.RunLocked(func() {
		require.Zero(t, c.FetchCount)
		require.Equal(t, []string{value}, c.OfferedValues)
	})
}

// A front end that checks nothing, not even the result of OpenWriter, gets no further than its token permits.
func TestCoreAuthorizesEveryOperation(t *testing.T) {
	key, query, expiry := []byte("key"), readpath.ListQuery{Limit: 1}, writepath.Attributes{TTLSeconds: 60}
	var options writepath.Options
	dropResult := func(_ any, err error) error { return err }
	dropResults := func(_, _ any, err error) error { return err }
	reads := map[string]func(*Operation) error{
		"Get":           func(o *Operation) error { return o.Reader.GetAndWait(readpath.GetRequest{Key: key}).Err },
		"GetHead":       func(o *Operation) error { return dropResult(o.Reader.GetHead(key)) },
		"GetMany":       func(o *Operation) error { return dropResult(o.Reader.GetMany([][]byte{key}, 1, 0)) },
		"FindHash":      func(o *Operation) error { return dropResult(o.Reader.FindHash(body.Hash{})) },
		"List":          func(o *Operation) error { return dropResult(o.Reader.List(query, nil)) },
		"ListDelimited": func(o *Operation) error { return dropResults(o.Reader.ListDelimited(query, key, nil)) },
		"ListValues":    func(o *Operation) error { return dropResults(o.Reader.ListValues(query, nil, nil)) },
		"GetUsage":      func(o *Operation) error { return dropResult(o.Reader.GetUsage()) },
		"GetPastHead":   func(o *Operation) error { return dropResult(o.Reader.GetPastHead(key, 1)) },
		"ListVersions":  func(o *Operation) error { return dropResult(o.Reader.ListVersions(key, nil, 1)) },
		"Locate":        func(o *Operation) error { return dropResults(o.Locate(key, true)) },
	}
	writes := map[string]func(*writepath.Writer) error{
		"Put":    func(w *writepath.Writer) error { return dropResult(w.Put(key, w.NewUpload(key), expiry, options)) },
		"Delete": func(w *writepath.Writer) error { return w.Delete(key, options) },
		"Copy": func(w *writepath.Writer) error {
			return dropResult(w.Copy(key, writepath.CopySource{Key: key}, expiry, options))
		},
		"UpdateExpiry": func(w *writepath.Writer) error { return dropResult(w.UpdateExpiry(key, expiry, options)) },
		"DeletePage":   func(w *writepath.Writer) error { return dropResults(w.DeletePage(query)) },
		"DeleteVersions": func(w *writepath.Writer) error {
			return dropResult(w.DeleteVersions([]writepath.KeyVersion{{Key: "key", Version: 1}}))
		},
		"WriteMany": func(w *writepath.Writer) error { return w.WriteMany([]writepath.BulkWrite{{Key: key}}) },
	}
	c := startFakeCluster(t, func(*fakeCluster) {}) // It has no hook for a lookup or a write, and panics at one.
	tenant := clustermap.Account{ID: 1}
	for expectedCode, grant := range map[string]*clustermap.Grant{
		"token_missing":         nil,
		"admin_token_required":  {Tenant: clustermap.Account{ID: 2}},
		"token_monitoring_only": {IsReadOnly: true},
		"token_read_only":       {Tenant: tenant, IsReadOnly: true},
		"out_of_scope":          {Tenant: tenant, Scope: &clustermap.Scope{Key: "key/", IsPrefix: true, Actions: ^clustermap.Action(0)}},
	} {
		operation := c.gateway.Begin(c.Base.Loop.AdoptGoroutine(), fakecluster.FixedArrival(time.Now()), time.Now())
		if grant != nil {
			require.NoError(t, dropResult(operation.AcceptGrant(operation.ShareGrant(*grant))))
		}
		require.NoError(t, operation.Admit(tenant, nil, admission.ReadCost))
		for name, write := range writes {
			require.Equal(t, expectedCode, apierror.Classify(write(&operation.writer)).Code, name)
		}
		for name, read := range reads {
			if expectedCode != "token_read_only" {
				require.Equal(t, expectedCode, apierror.Classify(read(operation)).Code, name)
			}
		}
		operation.Close()
	}
}

// The gateway learns of the pause only from the reply to the operation's own call.
func TestRequestFromBeforeAPauseOfTheMachineIsRefused(t *testing.T) {
	key := []byte("key")
	dropResult := func(_ any, err error) error { return err }
	for name, run := range map[string]func(*Operation) error{
		"get":    func(o *Operation) error { return dropResult(o.Reader.GetHead(key)) },
		"list":   func(o *Operation) error { return dropResult(o.Reader.List(readpath.ListQuery{Limit: 1}, nil)) },
		"delete": func(o *Operation) error { return o.writer.Delete(key, writepath.Options{}) },
		"admin": func(o *Operation) error {
			return dropResult(o.CallAdmin(&wire.AdminRequest{Method: http.MethodDelete}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			changeCount := 0
			c := startFakeCluster(t, func(c *fakeCluster) {
				c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
				c.OnList = func(request *wire.ListKeysRequest) *wire.ListKeysResponse {
					return &wire.ListKeysResponse{NextStart: request.End}
				}
				c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
					if write.DeadlineMs < time.Now().Add(c.GatewayPause).UnixMilli() {
						return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED, nil
					}
					changeCount++
					return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
				}
				c.OnAdmin = func(*wire.AdminRequest) (*wire.AdminResponse, error) {
					changeCount++
					return &wire.AdminResponse{Status: http.StatusOK}, nil
				}
			})
			require.NoError(t, run(c.beginOperation(t)))
			paused := c.beginOperation(t)
			c.RunLocked(func() { c.GatewayPause, changeCount = time.Hour, 0 })
			require.Equal(t, apierror.KindUnavailable, apierror.Classify(run(paused)).Kind)
			c.RunLocked(func() { require.Zero(t, changeCount) })
			require.NoError(t, run(c.beginOperation(t)))
		})
	}
}
