package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/control/consensus"
)

const (
	// The file keeps a group halted across restarts, also while the replica that found the conflict is down.
	conflictsName       = "conflicts.json"
	conflictProblemCode = "conflicting_histories"
)

// StartStored also halts the replicas that had halted before the restart. The node must not be serving yet.
func (s *replicaSet) StartStored() error {
	if err := s.Supervisor.StartStored(); err != nil {
		return err
	}
	path := filepath.Join(s.node.options.DataDirectory, conflictsName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, json.Unmarshal(content, &s.savedConflicts)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for groupID, conflict := range s.savedConflicts {
		if replica := s.node.host.Replica(groupID); replica != nil {
			replica.Halt(conflict)
		}
	}
	return nil
}

// listConflicts returns the conflicts for which replicas have halted, by group id.
func (s *replicaSet) listConflicts() map[uint32]consensus.Conflict {
	n, conflicts := s.node, map[uint32]consensus.Conflict{}
	for _, stored := range n.host.ListReplicas() {
		if replica := n.host.Replica(stored.GroupID); replica != nil {
			if conflict := replica.GetConflict(); conflict != nil {
				conflicts[stored.GroupID] = *conflict
			}
		}
	}
	return conflicts
}

// recordConflicts reports and saves the conflicts for which replicas have halted.
func (s *replicaSet) recordConflicts() {
	n, conflicts := s.node, s.listConflicts()
	if len(conflicts) == 0 {
		s.surveys.Clear()
		n.Router.Problems.Clear(conflictProblemCode)
	} else {
		n.Router.Problems.Report(conflictProblemCode, s.describeConflicts(conflicts))
	}
	if maps.Equal(conflicts, s.savedConflicts) {
		return
	}
	directory := n.options.DataDirectory
	content, _ := json.Marshal(conflicts) // It cannot fail for integers.
	if err := renameio.WriteFile(filepath.Join(directory, conflictsName), content, 0o600, renameio.WithTempDir(directory)); err != nil {
		n.Logger.Error("cannot save the conflicts", "error", err)
		return
	}
	s.savedConflicts = conflicts
}

// describeConflicts does not say which replica was the witness, because either history can have won the election.
func (s *replicaSet) describeConflicts(conflicts map[uint32]consensus.Conflict) string {
	nodes := s.node.Maps.Get().Nodes
	joinNames := func(replicaIDs ...uint64) string {
		var names []string
		for _, replicaID := range replicaIDs {
			names = append(names, nodes[consensus.GetReplicaNodeID(replicaID)].GetName())
		}
		slices.Sort(names)
		return strings.Join(names, ", ")
	}
	var causes []string
	for _, groupID := range slices.Sorted(maps.Keys(conflicts)) {
		conflict := conflicts[groupID]
		cause := fmt.Sprintf("group %d has halted, because the logs of %s conflicted", groupID, joinNames(conflict.Leader, conflict.Witness))
		if survey, ok := s.surveys.Load(groupID); ok {
			cause += " (" + survey.(*logSurvey).describeHistories(joinNames) + ")"
		}
		causes = append(causes, cause)
	}
	return strings.Join(causes, "; ") + "; start all voters on disks of one history, or stop the nodes whose history is to be given up, and run `certkv group declare-lost` for them"
}
