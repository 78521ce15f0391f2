package backup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cluster/body"
)

// slowFailureStore takes a minute for each failed read.
type slowFailureStore struct{ objectstore.Store }

func (s slowFailureStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	err := s.Store.ReadRange(ctx, name, offset, destination)
	if err != nil {
		time.Sleep(time.Minute)
	}
	return err
}

func TestSlowlyFailingSectorsCostOnlyTheirValues(t *testing.T) {
	const valueCount = 1000
	for _, damagedIndexes := range [][]int{{0}, {999}, {0, 1, 2, 300, 600, 900}} {
		f := newFixture(t)
		uploader := f.repository.newUploader(t.Context())
		var hashes []body.Hash
		for index := range valueCount {
			value := fmt.Appendf(nil, "value-%03d", index)
			hashes = append(hashes, body.Sum(value))
			require.NoError(t, uploader.addBody(hashes[index], value))
		}
		require.NoError(t, uploader.finish())
		for _, index := range damagedIndexes {
			f.repository.store = f.findStoredCopies(fmt.Sprintf("value-%03d", index))[0]
		}
		f.repository.store = slowFailureStore{f.repository.store}
		index, err := f.repository.buildIndex(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { index.close() })
		locations, err := index.findBodies(hashes)
		require.NoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			for range 2 {
				values, err := index.readBodies(t.Context(), locations)
				require.NoError(t, err)
				require.Equal(t, len(damagedIndexes), valueCount-len(values))
			}
		})
	}
}
