package fault

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// listReplicaFiles returns the paths that match pattern in a control node's replicas directory.
func (s *scenario) listReplicaFiles(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(s.GetNode(name).DataDirectory, "replicas", pattern))
	require.NoError(s.t, err)
	return paths
}

// waitForReplicas waits until a control node has caught up in every group of which it is a voter.
func (s *scenario) waitForReplicas(name string) {
	s.waitForRecovery()
	for _, group := range s.GetStatus().Groups {
		if !slices.Contains(group.Voters, name) {
			continue
		}
		expected := fmt.Sprintf(`certkv_consensus_is_caught_up{group="%d"} 1`, group.ID)
		s.WaitUntil("the replica has caught up", func(context.Context) error {
			_, metrics := s.sendUnrecorded(http.MethodGet, s.Admin.Endpoints[0]+"/metrics?node="+name, s.Admin.Token, nil)
			if !strings.Contains(string(metrics), expected) {
				return fmt.Errorf("the metrics of %s lack %s", name, expected)
			}
			return nil
		})
	}
}

func flipMiddleBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	offset := len(content) / 2
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	return err
}

// Every voter of a group is damaged in turn, so the group survives only if each was replaced.
func TestLatentDamageOfEveryReplica(t *testing.T) {
	testcluster.RequireFullSuite(t)
	faults := []struct {
		pattern string
		inject  func(path string) error
	}{
		{"*.sst", flipMiddleBit},
		{"MANIFEST-*", flipMiddleBit},
		{"*.sst", func(path string) error { return os.Truncate(path, 100) }},
	}
	runScenario(t, func(s *scenario) {
		s.startLoad()
		groups := []admin.Group{s.FindBusiestGroup(admin.GroupRoot), s.FindBusiestGroup(admin.GroupIndex)}
		voters := s.ListNodes(testcluster.Control)
		for index, name := range voters {
			s.StopNodes(name) // It flushes the stores.
			s.StartNodes(name)
			s.waitForRecovery()
			for _, group := range groups {
				paths := s.listReplicaFiles(name, fmt.Sprintf("state/%d-*/%s", group.ID, faults[index].pattern))
				require.NotEmpty(t, paths)
				s.PauseNodes(name)
				for _, path := range paths {
					require.NoError(t, faults[index].inject(path))
				}
				s.ResumeNodes(name)
			}
			s.Reconcile()
			s.WaitUntil("the damaged stores are set aside", func(context.Context) error {
				if paths := s.listReplicaFiles(name, "damaged/*"); len(paths) != len(groups) {
					return fmt.Errorf("%s has set aside %v, expected %d stores", name, paths, len(groups))
				}
				return nil
			})
			s.waitForReplicas(name)
		}
		s.requireFullRepair()
		for _, name := range voters {
			require.Len(t, s.listReplicaFiles(name, "damaged/*"), len(groups), "%s has replaced an intact store", name)
		}
	}, func(options *testcluster.Options) { options.ControlNodeCount = len(faults) })
}

func TestControlNodeExitsWithoutItsDirectory(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, isReplaced := range []bool{false, true} {
			name := s.FindBusiestGroup(admin.GroupIndex).Leader
			if isReplaced {
				s.RestoreDirectory(name, s.CopyDirectory(name))
			} else {
				s.WipeDirectory(name)
			}
			s.WaitUntilExited(name, "removed or replaced")
			s.StartNodes(name)
			s.waitForReplicas(name)
		}
		s.requireFullRepair()
	})
}
