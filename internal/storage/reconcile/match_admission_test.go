package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestProbesAreAcceptedOneAtATime(t *testing.T) {
	admission, now := matchAdmission{}, time.Unix(1e9, 0)
	probe := &wire.MatchFingerprintsRequest{ProbedCount: 1}
	require.NoError(t, admission.admitRequest(probe, maxServedIDs, now))
	require.Error(t, admission.admitRequest(probe, 1, now), "reserved")
	now = now.Add(probeReservationTimeout)
	require.NoError(t, admission.admitRequest(probe, maxServedIDs, now), "the first caller has failed")
	require.NoError(t, admission.admitRequest(&wire.MatchFingerprintsRequest{}, maxServedIDs, now))
	require.Error(t, admission.admitRequest(probe, 1, now), "full")
	admission.finishMatch(maxServedIDs)
	require.NoError(t, admission.admitRequest(probe, 1, now))
}

func TestAuditsYieldToARefusedRepair(t *testing.T) {
	admission, now := matchAdmission{}, time.Unix(1e9, 0)
	audit, repair := &wire.MatchFingerprintsRequest{IsAudit: true}, &wire.MatchFingerprintsRequest{}
	require.NoError(t, admission.admitRequest(audit, maxServedIDs, now))
	require.Error(t, admission.admitRequest(audit, 1, now))
	admission.finishMatch(maxServedIDs)
	require.NoError(t, admission.admitRequest(audit, maxServedIDs, now), "a refused audit defers none")
	require.Error(t, admission.admitRequest(repair, 1, now))
	admission.finishMatch(maxServedIDs)
	require.Error(t, admission.admitRequest(audit, 1, now))
	require.NoError(t, admission.admitRequest(repair, 1, now))
	require.NoError(t, admission.admitRequest(audit, 1, now.Add(auditDeferral)))
}
