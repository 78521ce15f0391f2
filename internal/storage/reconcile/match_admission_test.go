package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesAreAcceptedOneAtATime(t *testing.T) {
	admission, now := matchAdmission{}, time.Unix(1e9, 0)
	require.NoError(t, admission.answerProbe(maxServedIDs, now))
	require.Error(t, admission.answerProbe(1, now), "reserved")
	now = now.Add(probeReservationTimeout)
	require.NoError(t, admission.answerProbe(maxServedIDs, now), "the first caller has failed")
	require.NoError(t, admission.startMatch(maxServedIDs))
	require.Error(t, admission.answerProbe(1, now), "full")
	admission.finishMatch(maxServedIDs)
	require.NoError(t, admission.answerProbe(1, now))
}
