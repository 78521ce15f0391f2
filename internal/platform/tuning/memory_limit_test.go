package tuning

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLowestReadableLimitApplies(t *testing.T) {
	readNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	require.EqualValues(t, math.MaxInt64, findMemoryLimit(readNoLimit, memlimit.Limit(unix.RLIM_INFINITY)))
	require.EqualValues(t, 1<<30, findMemoryLimit(memlimit.Limit(2<<30), memlimit.Limit(1<<30), readNoLimit))
}

func TestOnlyDefaultSizesFollowALowLimit(t *testing.T) {
	require.EqualValues(t, 256<<20, MemoryLimit(1<<30).SelectSize(0, 0.25, 1))
	require.EqualValues(t, 64<<20, MemoryLimit(128<<20).SelectSize(0, 0.125, 64<<20))
	require.EqualValues(t, 2<<30, MemoryLimit(1<<30).SelectSize(2<<30, 0.25, 1))
	require.Zero(t, MemoryLimit(fullDefaultsBytes).SelectSize(0, 0.25, 1))
}

func TestHeapStaysBelowTheLimit(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	MemoryLimit(100 << 30).BoundHeap()
	require.EqualValues(t, 85<<30, debug.SetMemoryLimit(-1))
}
