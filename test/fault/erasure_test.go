package fault

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

// Each node starts a pass every 10 s, so the crashes follow or interrupt some.
func TestKillEverythingDuringErasure(t *testing.T) {
	runScenario(t, func(s *scenario) {
		update := admin.UpdateSettingsRequest{ErasurePeriod: new(admin.Duration(admin.MinErasurePeriod))}
		require.NoError(t, s.Admin.Call(t.Context(), http.MethodPatch, "/v1/admin/settings", update, nil))
		s.startLoad()
		for range 2 {
			time.Sleep(admin.MinErasurePeriod / 3)
			s.KillNodes(s.ListNodes()...)
			s.StartNodes(s.ListNodes()...)
			s.waitForService()
		}
	})
}
