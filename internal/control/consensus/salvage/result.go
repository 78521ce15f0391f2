package salvage

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/consensus"
)

// resultKey has the Result as JSON. It is written last, so it also marks the output as complete.
const resultKey = "\x00salvage"

func writeResult(database *pebble.DB, result *Result) error {
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return errors.Join(database.Set([]byte(resultKey), encoded, pebble.NoSync), database.Flush())
}

// ReadResult returns the description of the output of RebuildGroup.
func ReadResult(outputPath string) (*Result, error) {
	database, err := consensus.OpenOfflineDatabase(vfs.Default, outputPath, false)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", outputPath, err)
	}
	defer database.Close()
	encoded, closer, err := database.Get([]byte(resultKey))
	if err != nil {
		return nil, fmt.Errorf("%s is not the complete output of a salvage: %w", outputPath, err)
	}
	defer closer.Close()
	result := &Result{}
	return result, json.Unmarshal(encoded, result)
}

// InstallResult makes the output of RebuildGroup the replica of a stopped node.
func InstallResult(options consensus.Options, outputPath string, result *Result) error {
	tables, err := listTables(outputPath)
	if err != nil {
		return err
	}
	if err := checkLogsIncluded(options, result); err != nil {
		return err
	}
	return consensus.InstallSalvagedGroup(options, result.SalvagedGroup, func(database *pebble.DB) error {
		for current, err := range scanTables(tables) {
			if err == nil && current.kind == kindGap {
				err = fmt.Errorf("%s is damaged at database key %x; copy it again", outputPath, current.key)
			} else if err == nil && current.kind == kindValue && string(current.key) != resultKey {
				err = database.Set(current.key, current.value, pebble.NoSync)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// checkLogsIncluded refuses a result from outdated copies. The node's newest log may have been set aside as damaged.
func checkLogsIncluded(options consensus.Options, result *Result) error {
	inventory, err := consensus.ReadInventory(options, result.GroupID)
	if err != nil {
		return err
	}
	for _, fragment := range inventory.LogFragments {
		if lastIndex := fragment.Last().Index; lastIndex >= result.Position.Index {
			return fmt.Errorf("a log of group %d has entry %d, and the salvage saw none after %d: "+
				"either it is already installed, or it must be repeated with this directory",
				result.GroupID, lastIndex, result.Position.Index-1)
		}
	}
	return nil
}
