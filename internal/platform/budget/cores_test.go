package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCoreTimesAreThoseOfTheAllowedCores(t *testing.T) {
	const statistics = `cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0
cpu0 100 100 100 400 100 100 100 200 700 700
cpu1 5000 0 0 0 0 0 0 0 0 0
cpu12 100 0 0 100 0 0 0 0 0 0
intr 1 2 3 4 5 6 7 8
`
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(12)
	require.Equal(t, CoreTimes{Idle: 6, Stolen: 2, Total: 14}, sumCoreTimes(statistics, &allowed))
	require.Positive(t, ReadCoreTimes().Total)
}

func BenchmarkReadCoreTimes(b *testing.B) {
	for b.Loop() {
		ReadCoreTimes()
	}
}
