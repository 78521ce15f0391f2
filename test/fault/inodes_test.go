package fault

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/test/testcluster"
)

func TestControlNodeWithoutInodesIsReportedUntilItHasSome(t *testing.T) {
	testcluster.RunIsolated(t, func() {
		cluster := testcluster.Start(t, func(options *testcluster.Options) {
			options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.GatewayCount = 3, 3, 3, 1
		})
		cluster.MoveToMemoryVolumes("control-2")
		directory := cluster.GetNode("control-2").DataDirectory
		limitInodes := func(count uint64) error {
			return unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprintf("nr_inodes=%d", count))
		}
		cluster.WaitUntil("the status names the node", func(context.Context) error {
			var stats unix.Statfs_t
			require.NoError(t, unix.Statfs(directory, &stats))
			// The node may create or remove a file at any time, so each attempt sets the limit again.
			limitErr := limitInodes(stats.Files - stats.Ffree)
			problems := strings.Join(cluster.GetStatus().ListProblems(), "; ")
			if !strings.Contains(problems, "control-2") || !strings.Contains(problems, "cannot create a file") {
				return fmt.Errorf("problems=%q isLimitSet=%t", problems, limitErr == nil)
			}
			return nil
		})
		require.NoError(t, limitInodes(1<<16))
		cluster.WaitUntilHealthy()
	})
}
