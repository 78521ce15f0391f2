package tenants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFewIndexGroupsConfirmTheDirectoryFor60Seconds(t *testing.T) {
	const groupCount = 6
	d, start := &Directory{}, time.Now()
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
