package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStepIsReportedBesideWrongAnswers(t *testing.T) {
	c := newClock()
	require.NoError(t, c.checkWallClock())
	c.originUnix += int64(3 * time.Second)
	report := Report{WrongAnswerCount: 1, WrongAnswerExamples: []string{"wrong expiry"}, Failure: c.checkWallClock().Error()}
	require.ErrorContains(t, report.Err(), "clock stepped by -")
}
