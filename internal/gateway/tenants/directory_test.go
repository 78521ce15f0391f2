package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/routing"
)

func TestFewIndexGroupsConfirmTheDirectoryFor60Seconds(t *testing.T) {
	const groupCount = 6
	d, start := &Directory{router: &routing.Router{}}, time.Now()
	for _, step := range []struct {
		second, answeredCount int
		isConfirmed           bool
	}{
		{second: 0, answeredCount: 1},
		{second: 1, answeredCount: 3, isConfirmed: true},
		{second: 5, answeredCount: 0, isConfirmed: true},
		{second: 6, answeredCount: 0},
		{second: 57, answeredCount: 1, isConfirmed: true},
		{second: 61, answeredCount: 1, isConfirmed: true},
		{second: 62, answeredCount: 2},
		{second: 3600, answeredCount: 3, isConfirmed: true},
	} {
		now := start.Add(time.Duration(step.second) * time.Second)
		d.recordSurvey(now, step.answeredCount, groupCount)
		require.Equal(t, step.isConfirmed, d.isConfirmed(now), "second=%d", step.second)
		require.Equal(t, step.isConfirmed, d.CheckContact(now) == nil, "second=%d", step.second)
	}
}

func TestConfirmationFromBeforeAPauseIsVoid(t *testing.T) {
	d, start := &Directory{router: &routing.Router{}}, time.Now()
	d.recordSurvey(start, 1, 1)
	resumed := clocks.Local{Now: start.Add(time.Millisecond), Suspended: time.Minute}
	require.True(t, d.router.Pauses.HasPausedSince(start, resumed))
	require.False(t, d.isConfirmed(resumed.Now))
	d.recordSurvey(start.Add(time.Second), 1, 1)
	require.True(t, d.isConfirmed(start.Add(time.Second)))
}
