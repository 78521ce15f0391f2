package pin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBodyIsHeldUntilEachDownloadIsReleasedOrHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, hash := &Table{}, newHash(1)
		table.Hold(hash, 1, time.Minute)
		table.Hold(hash, 2, time.Hour)
		require.True(t, isDeletable(table, newHash(2), 1))
		table.Hold(hash, 2, 0)
		time.Sleep(50 * time.Second)
		require.False(t, isDeletable(table, hash, 1), "another download has released the body")
		table.Hold(hash, 1, time.Minute)
		time.Sleep(50 * time.Second)
		require.False(t, isDeletable(table, hash, 1), "the hold was renewed")
		time.Sleep(11 * time.Second)
		require.True(t, isDeletable(table, hash, 1))
	})
}
