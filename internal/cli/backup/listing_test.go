package backup

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// incompleteListingStore omits a pack from one listing, as if a prune had created it behind the listing's cursor.
type incompleteListingStore struct {
	objectstore.Store
	omittedName string
}

func (s *incompleteListingStore) List(ctx context.Context, directory string) ([]objectstore.Object, error) {
	objects, err := s.Store.List(ctx, directory)
	if directory == packsDirectory {
		objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool { return object.Name == s.omittedName })
		s.omittedName = ""
	}
	return objects, err
}

func TestPackThatAListingMissesIsNoDamage(t *testing.T) {
	f := newFixture(t)
	f.createBackup(map[string]string{"key": "first"})
	name := f.findStoredCopies("first")[0].name
	f.repository.store = &incompleteListingStore{f.repository.store, name}
	_, err := f.repository.Verify(t.Context(), "")
	require.NoError(t, err)

	f.repository.store = &incompleteListingStore{f.repository.store, name}
	_, err = f.repository.Prune(t.Context(), 1)
	require.ErrorIs(t, err, ErrBusy)
}
