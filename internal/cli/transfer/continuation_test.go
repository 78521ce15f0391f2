package transfer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContinuedImportFailsIfADifferenceMayBeALoss(t *testing.T) {
	for name, applyChange := range map[string]func(gateway *fakeGateway, checkpointPath string) error{
		"tenant restored in the same generation": func(gateway *fakeGateway, _ string) error {
			clear(gateway.values)
			return nil
		},
		"tenant restored with most keys in the same generation": func(gateway *fakeGateway, _ string) error {
			gateway.restoreCount++
			gateway.values["k000"] = "older"
			delete(gateway.values, "k001")
			return nil
		},
		"client writes and a new generation": func(gateway *fakeGateway, _ string) error {
			gateway.generation++
			gateway.values["k000"] = "newer"
			delete(gateway.values, "k001")
			return nil
		},
		"checkpoint without a version": func(gateway *fakeGateway, checkpointPath string) error {
			delete(gateway.values, "k001")
			return os.WriteFile(checkpointPath, []byte(`{"format_version": 1, "finished_count": 3}`), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			gateway, tenant := startGateway(t)
			checkpointDirectory, text := t.TempDir(), buildNumberedRecords(5)
			gateway.refuseKey("k003")
			_, err := importText(t, tenant, checkpointDirectory, text)
			require.ErrorContains(t, err, "3 of 5 keys are imported")
			paths, err := filepath.Glob(filepath.Join(checkpointDirectory, "import-*"))
			require.NoError(t, err)
			gateway.mutex.Lock()
			err = applyChange(gateway, paths[0])
			gateway.mutex.Unlock()
			require.NoError(t, err)
			expected := gateway.getValues()
			expected["k003"], expected["k004"] = "v3", "v4"

			gateway.refuseKey("k004") // The checkpoint's last put is then one that follows the change.
			_, err = importText(t, tenant, checkpointDirectory, text)
			require.ErrorContains(t, err, "4 of 5 keys are imported")
			gateway.refuseKey("")
			for range 2 {
				_, err = importText(t, tenant, checkpointDirectory, text)
				require.ErrorContains(t, err, "--restart")
				require.Equal(t, expected, gateway.getValues())
			}

			options := ImportOptions{Options: newOptions("-"), Input: strings.NewReader(text), CheckpointDirectory: checkpointDirectory}
			options.IsRestart = true
			summary, err := Import(t.Context(), tenant, options)
			require.NoError(t, err)
			require.Equal(t, Summary{KeyCount: 5, ValueBytes: 10}, *summary)
			require.NoFileExists(t, paths[0])
		})
	}
}

func TestContinuedImportSucceedsInANewGenerationWithoutDifferences(t *testing.T) {
	gateway, tenant := startGateway(t)
	checkpointDirectory, text := t.TempDir(), buildNumberedRecords(3)
	gateway.refuseKey("k002")
	_, err := importText(t, tenant, checkpointDirectory, text)
	require.ErrorContains(t, err, "2 of 3 keys are imported")
	gateway.mutex.Lock()
	gateway.generation, gateway.refusedKey = 1, ""
	gateway.mutex.Unlock()
	summary, err := importText(t, tenant, checkpointDirectory, text)
	require.NoError(t, err)
	require.Equal(t, Summary{KeyCount: 1, ValueBytes: 2, ResumedCount: 2}, *summary)
}
