//go:build faulttest

package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/test/testcluster"
)

// Each value's only key is deleted while the value is put under another key, and collection runs throughout.
func TestWritesWithoutUploadRaceCollection(t *testing.T) {
	runScenario(t, func(s *scenario) {
		tenant, err := client.New(client.Config{Endpoints: s.listEndpoints(nil), Token: s.Token})
		require.NoError(s.t, err)
		defer tenant.Close()
		s.startLoad()
		s.startCollection()
		ctx, values := s.t.Context(), make([][]byte, 150)
		var races errgroup.Group
		var refusedCount atomic.Int64
		races.SetLimit(2)
		for index := range values {
			values[index] = s.makeValue(1 << 20)
			races.Go(func() error {
				err := raceDeleteWithCopy(ctx, tenant, index, values[index])
				if errors.Is(err, client.ErrNotFound) {
					values[index], err = nil, nil
					refusedCount.Add(1)
				}
				return err
			})
		}
		require.NoError(s.t, races.Wait())
		s.t.Logf("%d of %d writes found no source", refusedCount.Load(), len(values))
		s.Reconcile()
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		for index, expected := range values {
			item, err := tenant.Get(ctx, fmt.Sprint("copy/", index), nil)
			if expected == nil {
				require.ErrorIs(s.t, err, client.ErrNotFound)
				continue
			}
			require.NoError(s.t, err)
			require.True(s.t, bytes.Equal(expected, item.Value), "value %d differs", index)
		}
	})
}

func raceDeleteWithCopy(ctx context.Context, tenant *client.Client, index int, value []byte) error {
	sourceKey, key := fmt.Sprint("source/", index), fmt.Sprint("copy/", index)
	_, err := tenant.Put(ctx, sourceKey, value, nil)
	if err != nil {
		return err
	}
	var deletion errgroup.Group
	deletion.Go(func() error { return tenant.Delete(ctx, sourceKey, nil) })
	time.Sleep(time.Duration(index%10) * time.Millisecond)
	switch index % 3 {
	case 0:
		_, err = tenant.Copy(ctx, sourceKey, key, nil)
	case 1:
		_, err = tenant.PutByHash(ctx, key, body.Sum(value).String(), nil)
	default:
		_, err = tenant.Put(ctx, key, value, nil)
	}
	return errors.Join(deletion.Wait(), err)
}

func TestWriteWithoutUploadOfALiveValueWithoutCopiesGets503(t *testing.T) {
	testcluster.RunIsolated(t, func() {
		cluster := testcluster.Start(t)
		tenant, err := client.New(client.Config{Endpoints: cluster.Admin.Endpoints, Token: cluster.Token})
		require.NoError(t, err)
		defer tenant.Close()
		value, names := []byte("value"), cluster.ListNodes(testcluster.Storage)
		_, err = tenant.Put(t.Context(), "source", value, nil)
		require.NoError(t, err)
		cluster.KillNodes(names...)
		for _, name := range names {
			cluster.WipeDirectory(name)
		}
		cluster.StartNodes(names...)

		_, err = tenant.PutByHash(t.Context(), "copy", body.Sum(value).String(), nil)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "upload it")
	})
}
