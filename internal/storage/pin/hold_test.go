package pin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBodyIsHeldUntilEachDownloadIsReleasedOrHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, id := &Table{}, newHash(1)
		table.Hold(id, 1, time.Minute)
		table.Hold(id, 2, time.Hour)
		require.True(t, isDeletable(table, newHash(2), 1))
		table.Hold(id, 2, 0)
		time.Sleep(50 * time.Second)
		require.False(t, isDeletable(table, id, 1), "another download has released the body")
		table.Hold(id, 1, time.Minute)
		time.Sleep(50 * time.Second)
		require.False(t, isDeletable(table, id, 1), "the hold was renewed")
		time.Sleep(11 * time.Second)
		require.True(t, isDeletable(table, id, 1))
	})
}
