package credentials

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockJumpPastTheCertificateDoesNotExpireIt(t *testing.T) {
	node := issueNode(t, newTestAuthority(t), "control", RoleControl)
	start, pastEnd := node.loadedAt.Now.Round(0), node.ExpiresAt.Add(time.Hour)
	requireTime := func(expected, wallTime time.Time, age time.Duration) {
		t.Helper()
		require.WithinDuration(t, expected, node.chooseVerificationTime(wallTime, age), 0)
	}
	requireTime(start.Add(time.Hour), pastEnd, time.Hour)
	requireTime(pastEnd, pastEnd, pastEnd.Sub(start))
	requireTime(node.ExpiresAt, node.ExpiresAt, time.Hour)
	requireTime(node.issuedAt, time.Unix(0, 0), time.Hour)

	for _, node.loadedAt.Now = range []time.Time{pastEnd, time.Unix(0, 0)} {
		requireTime(pastEnd, pastEnd, time.Hour)
	}
}
