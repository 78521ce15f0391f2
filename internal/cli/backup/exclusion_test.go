package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// Each operation stops before each of its requests to the store, while others run to their end or it crashes.
func TestEveryInterruptionKeepsCompleteBackupsIntact(t *testing.T) {
	old := map[string]string{"shared": "shared", "changed": strings.Repeat("old", 100)}
	current := map[string]string{"shared": "shared", "changed": "current"}
	type operation func(*fixture, *Repository) error
	prune := func(f *fixture, repository *Repository) error {
		_, err := repository.Prune(f.t.Context(), 1)
		return err
	}
	// This backup needs the value that the prune finds unneeded.
	backUpOld := func(f *fixture, repository *Repository) error {
		_, err := f.tryBackup(repository, old)
		return err
	}
	supersede := func(f *fixture, repository *Repository) error {
		_, err := f.tryBackup(repository, current)
		f.gateway.edit(func() { f.gateway.values = old })
		return errors.Join(err, prune(f, repository))
	}
	finishAndPrune := func(f *fixture, repository *Repository) error {
		f.gateway.edit(func() { f.gateway.values = current })
		ids, _ := repository.listIDs(f.t.Context())
		_, err := repository.Run(f.t.Context(), f.cluster, ids[len(ids)-1], 1)
		f.gateway.edit(func() { f.gateway.values = old })
		return errors.Join(err, prune(f, repository))
	}
	for name, scenario := range map[string]struct{ interrupted, concurrent operation }{
		"backup during prune":                    {prune, backUpOld},
		"prune during prune":                     {prune, prune},
		"prune during backup":                    {backUpOld, prune},
		"newer backup and prune during backup":   {backUpOld, supersede},
		"second process and prune during backup": {backUpOld, finishAndPrune},
		"crash of prune":                         {prune, nil},
		"crash of backup":                        {backUpOld, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for operationIndex, wasInterrupted := 0, true; wasInterrupted; operationIndex++ {
				wasInterrupted = false
				t.Run(fmt.Sprint(operationIndex), func(t *testing.T) {
					f := newFixture(t)
					f.createBackup(old)
					f.createBackup(current)
					store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error {
						if wasInterrupted = true; scenario.concurrent == nil {
							return errors.New("crash")
						}
						_ = scenario.concurrent(f, f.repository) // Either of the two may be refused.
						return nil
					}}
					if err := scenario.interrupted(f, &Repository{store, f.repository.options}); !wasInterrupted {
						require.NoError(t, err)
					}
					f.requireBackupsAmong(old, current)
					f.createBackup(old)
					require.NoError(t, prune(f, f.repository))
					f.requireBackupsAmong(old)
				})
			}
		})
	}
}

func (f *fixture) requireBackupsAmong(expected ...map[string]string) {
	backups, err := f.repository.List(f.t.Context())
	require.NoError(f.t, err)
	completeCount := 0
	for _, backup := range backups {
		if backup.isComplete() {
			completeCount++
			require.Contains(f.t, expected, f.readValues(backup.ID))
		}
	}
	require.Positive(f.t, completeCount)
}

func TestTwoPrunesDoNotDeleteEachOthersCopy(t *testing.T) {
	for operationIndex, wasInterrupted := 0, true; wasInterrupted; operationIndex++ {
		wasInterrupted = false
		ctx, f, values := t.Context(), newFixture(t), map[string]string{"key": "value"}
		f.createBackup(values)
		duplicate := f.repository.newUploader(ctx)
		require.NoError(t, errors.Join(duplicate.addBody(body.Sum([]byte("value")), []byte("value")), duplicate.finish()))
		packs, _, err := f.repository.listPacks(ctx)
		require.NoError(t, err)
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error {
			wasInterrupted = true
			// A prune prefers the last pack, so this makes the second prune keep the other one.
			_, retirementErr := f.repository.retirePacks(ctx, []string{packs[1].Name})
			_, pruneErr := f.repository.Prune(ctx, 1)
			return errors.Join(retirementErr, pruneErr)
		}}
		_, _ = (&Repository{store, f.repository.options}).Prune(ctx, 1) // It may be refused.
		require.NoError(t, store.err)
		f.requireBackupsAmong(values)
	}
}
