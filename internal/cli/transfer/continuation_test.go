package transfer

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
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
			gateway.refuseKeysFrom("k003")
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

func TestContinuedImportSkipsPutsThatFinishedAfterAFailedOne(t *testing.T) {
	gateway, tenant := startGateway(t)
	checkpointDirectory, text := t.TempDir(), buildNumberedRecords(4)
	gateway.intercept = func(writer http.ResponseWriter, _ *http.Request, key, _ string) bool {
		if key == "k000" && len(gateway.values) < 3 {
			writer.WriteHeader(http.StatusTooManyRequests)
		} else if key == "k000" {
			writer.WriteHeader(http.StatusForbidden)
		}
		return key == "k000"
	}
	_, err := importText(t, tenant, checkpointDirectory, text)
	require.ErrorContains(t, err, `put "k000"`)
	gateway.mutex.Lock()
	gateway.values["k001"], gateway.intercept = "newer", nil
	delete(gateway.values, "k002")
	gateway.mutex.Unlock()

	summary, err := importText(t, tenant, checkpointDirectory, text)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"k000": "v0", "k001": "newer", "k003": "v3"}, gateway.getValues())
	require.Equal(t, Summary{KeyCount: 1, ValueBytes: 2, ResumedCount: 1, ChangedCount: 2}, *summary)
}

// interruptAfterLostReply imports one record, whose put takes effect and gets status 504.
func interruptAfterLostReply(t *testing.T, gateway *fakeGateway, tenant *client.Client) (options ImportOptions, idempotencyKey string) {
	options = ImportOptions{Options: newOptions(filepath.Join(t.TempDir(), "input")), CheckpointDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(options.Path, []byte(buildNumberedRecords(1)), 0o600))
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request, key, value string) bool {
		if idempotencyKey != "" {
			return refuseExpiredDeadline(writer, request, key, value)
		}
		gateway.values[key], idempotencyKey = value, request.Header.Get("Idempotency-Key")
		writer.WriteHeader(http.StatusGatewayTimeout)
		return true
	}
	_, err := Import(t.Context(), tenant, options)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	return options, idempotencyKey
}

func refuseExpiredDeadline(writer http.ResponseWriter, _ *http.Request, _, _ string) bool {
	writer.Header().Set("X-Certkv-Error", "deadline_expired")
	writer.WriteHeader(http.StatusConflict)
	return true
}

func TestContinuedImportGetsTheStoredResultOfALostReply(t *testing.T) {
	gateway, tenant := startGateway(t)
	options, idempotencyKey := interruptAfterLostReply(t, gateway, tenant)
	clear(gateway.values)
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request, _, _ string) bool {
		if request.Header.Get("Idempotency-Key") != idempotencyKey {
			return false
		}
		fmt.Fprint(writer, `{"version": "1"}`)
		return true
	}
	_, err := Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Empty(t, gateway.getValues())
}

func TestContinuedImportNamesAnUnknownOutcomeInsteadOfPuttingIt(t *testing.T) {
	for _, current := range []map[string]string{{}, {"k000": "newer"}, {"k000": "v0"}} {
		gateway, tenant := startGateway(t)
		options, idempotencyKey := interruptAfterLostReply(t, gateway, tenant)
		gateway.values = maps.Clone(current)
		gateway.intercept = func(writer http.ResponseWriter, request *http.Request, key, value string) bool {
			return request.Header.Get("Idempotency-Key") == idempotencyKey && refuseExpiredDeadline(writer, request, key, value)
		}
		for runIndex := 0; runIndex < 2 && current["k000"] != "v0"; runIndex++ {
			var messages strings.Builder
			options.Messages = &messages
			_, err := Import(t.Context(), tenant, options)
			require.ErrorContains(t, err, "--put-unknown")
			require.Contains(t, messages.String(), `key "k000" is absent or different`)
			require.Equal(t, current, gateway.getValues())
		}
		options.PutsUnknown = current["k000"] != "v0"
		_, err := Import(t.Context(), tenant, options)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"k000": "v0"}, gateway.getValues())
	}
}

func TestDirectoryKeepsTheIndexesOfItsCheck(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"b", "c"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), nil, 0o600))
	}
	run := &importRun{input: &directorySource{root: root}, options: ImportOptions{Options: newOptions(root)}}
	var err error
	run.keyHashes, _, err = checkSource(t.Context(), run.input, run.options.Options)
	require.NoError(t, err)
	run.sortedHashes = slices.Sorted(slices.Values(run.keyHashes))
	readIndexes := func() (map[string]int64, error) {
		indexes := map[string]int64{}
		for next, err := range run.readRecords(t.Context(), 2, func(int64) bool { return true }) {
			if err != nil {
				return nil, err
			}
			indexes[next.key] = next.index
		}
		return indexes, nil
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, "a"), nil, 0o600))
	indexes, err := readIndexes()
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"b": 0, "c": 1}, indexes)
	require.NoError(t, os.Remove(filepath.Join(root, "b")))
	_, err = readIndexes()
	require.ErrorIs(t, err, errInputChanged)
}
