package backup

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// limitedStore refuses a pack with which all packs would exceed capacityBytes.
type limitedStore struct {
	objectstore.Store
	capacityBytes int64
}

func (s *limitedStore) sumPackBytes(ctx context.Context) (sum int64, err error) {
	objects, err := s.List(ctx, packsDirectory)
	for _, object := range objects {
		sum += object.Size
	}
	return sum, err
}

func (s *limitedStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	sum, err := s.sumPackBytes(ctx)
	if err != nil {
		return err
	}
	for _, piece := range pieces {
		sum += int64(len(piece))
	}
	if strings.HasPrefix(name, packsDirectory) && sum > s.capacityBytes {
		return syscall.ENOSPC
	}
	return s.Store.Create(ctx, name, pieces...)
}

func TestPruneCompactsAFullRepositoryInSteps(t *testing.T) {
	t.Parallel()
	const valueBytes, packCount = 10_000, 6
	f, kept := newFixture(t), map[string]string{}
	for index := range packCount { // Half of each pack stays needed.
		kept[fmt.Sprint("kept", index)] = fmt.Sprintf("%*d", valueBytes, index)
		kept["replaced"] = fmt.Sprintf("%-*d", valueBytes, index)
		f.createBackup(kept)
	}
	delete(kept, "replaced")
	last := f.createBackup(kept)
	store := &limitedStore{Store: f.repository.store}
	usedBytes, err := store.sumPackBytes(t.Context())
	require.NoError(t, err)
	repository := &Repository{store, f.repository.options}

	store.capacityBytes = usedBytes
	_, err = repository.Prune(t.Context(), 1)
	require.ErrorContains(t, err, "no space to compact")
	require.Equal(t, kept, f.readValues(last.BackupID))

	store.capacityBytes = usedBytes + valueBytes*3/2
	summary, err := repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	require.Greater(t, summary.FreedBytes, int64(packCount*valueBytes))
	require.Equal(t, kept, f.readValues(last.BackupID))
}

func TestPruneOfAFullRepositoryDeletesNothingIfAKeptValueIsDamaged(t *testing.T) {
	t.Parallel()
	f, padding := newFixture(t), strings.Repeat(" ", 1000)
	f.createBackup(map[string]string{"intact": "intact value", "replaced": "first" + padding})
	f.createBackup(map[string]string{"damaged": "damaged value", "replaced": "second" + padding})
	f.createBackup(map[string]string{"intact": "intact value", "damaged": "damaged value"})
	damaged := f.findStoredCopies("damaged value")[0]
	_, err := (&Repository{damaged, f.repository.options}).pruneInSteps(t.Context(), 1, PruneSummary{})
	require.ErrorContains(t, err, "nothing was deleted")
	backups, err := f.repository.List(t.Context())
	require.NoError(t, err)
	require.Len(t, backups, 3)
}
