package fault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/test/testcluster"
)

// After each restart, the nodes of one domain have the credentials of one step, and others those of the step before.
func TestAuthorityIsReplacedUnderLoad(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, step := range []credentials.RotationStep{credentials.RotationPrepare, credentials.RotationSwitch, credentials.RotationFinish} {
			_, err := deployment.Directory(s.GetDirectory()).RotateAuthority(step)
			require.NoError(t, err)
			for _, name := range s.ListNodes(testcluster.Storage) {
				stopNodes(s, s.ListDomain(name)...)()
				s.waitForRecovery()
			}
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	})
}
