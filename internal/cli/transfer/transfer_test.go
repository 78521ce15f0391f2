package transfer

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// fakeGateway keeps values in memory, and refuses requests for one key.
type fakeGateway struct {
	mutex      sync.Mutex
	values     map[string]string
	refusedKey string
	putCount   atomic.Int64
	generation uint64
	// rewrittenKey has another version than its list entry.
	rewrittenKey string
	// restoreCount raises the version that a read returns.
	restoreCount int
	// refusesLaterKeys extends refusedKey to all later keys.
	refusesLaterKeys bool
	// intercept, if set, may answer a put instead of the gateway. It runs under mutex.
	intercept func(writer http.ResponseWriter, request *http.Request, key, value string) (isAnswered bool)
}

func startGateway(t *testing.T) (*fakeGateway, *client.Client) {
	gateway := &fakeGateway{values: map[string]string{}}
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	tenant, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: "token"})
	require.NoError(t, err)
	t.Cleanup(tenant.Close)
	return gateway, tenant
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Certkv", "1")
	value, _ := io.ReadAll(request.Body)
	time.Sleep(rand.N(time.Millisecond)) // reorders concurrent requests
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch key := request.URL.Query().Get("key"); {
	case request.URL.Path == "/v1/keys":
		var page client.Page
		for _, key := range slices.Sorted(maps.Keys(g.values)) {
			if key > request.URL.Query().Get("start_after") && strings.HasPrefix(key, request.URL.Query().Get("prefix")) {
				page.Entries = append(page.Entries, client.Entry{Key: key, Version: 1, Size: int64(len(g.values[key])), Hash: body.Sum([]byte(g.values[key])).String()})
			}
		}
		_ = json.NewEncoder(writer).Encode(page)
	case request.URL.Query().Get("expires_at") == "1000": // This cluster's clock is far behind the test's.
		writer.Header().Set("X-Certkv-Error", "expires_at_invalid")
		http.Error(writer, `{"error": {"code": "expires_at_invalid"}}`, http.StatusBadRequest)
	case g.intercept != nil && request.Method == http.MethodPut && g.intercept(writer, request, key, string(value)):
	case key == g.refusedKey, g.refusesLaterKeys && key > g.refusedKey:
		writer.WriteHeader(http.StatusForbidden)
	case request.Method == http.MethodDelete && request.Header.Get("If-Match") != "" && key == g.rewrittenKey:
		writer.Header().Set("X-Certkv-Error", "precondition_failed")
		http.Error(writer, `{"error": {"code": "precondition_failed"}}`, http.StatusPreconditionFailed)
	case request.Method == http.MethodDelete:
		delete(g.values, key)
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPost:
		for _, stored := range g.values {
			if body.Sum([]byte(stored)).String() == request.URL.Query().Get("from_hash") {
				g.values[key] = stored
				fmt.Fprint(writer, "{}")
				return
			}
		}
		writer.Header().Set("X-Certkv-Error", "hash_unknown")
		http.Error(writer, `{"error": {"code": "hash_unknown"}}`, http.StatusNotFound)
	case request.Method == http.MethodPut:
		g.putCount.Add(1)
		g.values[key] = string(value)
		fmt.Fprintf(writer, `{"version": "%d"}`, g.generation<<wire.RecoveryGenerationNumberShift+1)
	default:
		if _, isStored := g.values[key]; !isStored {
			writer.Header().Set("X-Certkv-Error", "key_not_found")
			http.Error(writer, `{"error": {"code": "key_not_found"}}`, http.StatusNotFound)
			return
		}
		writer.Header().Set("ETag", fmt.Sprintf(`"%d"`, 1+g.restoreCount))
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("X-Content-Hash", body.Sum([]byte(g.values[key])).String())
		writer.Header().Set("X-Content-Size", fmt.Sprint(len(g.values[key])))
		fmt.Fprint(writer, g.values[key])
	}
}

func (g *fakeGateway) refuseKey(key string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusedKey, g.refusesLaterKeys = key, false
}

func (g *fakeGateway) refuseKeysFrom(key string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusedKey, g.refusesLaterKeys = key, true
}

func (g *fakeGateway) getValues() map[string]string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.values)
}

func newOptions(path string) Options {
	return Options{Path: path, Concurrency: 8, Token: "token", Messages: io.Discard}
}

func importText(t *testing.T, tenant *client.Client, checkpointDirectory, text string) (*Summary, error) {
	return Import(t.Context(), tenant, ImportOptions{Options: newOptions("-"), Input: strings.NewReader(text), CheckpointDirectory: checkpointDirectory})
}

func TestImportUploadsOnlyNewValues(t *testing.T) {
	gateway, tenant := startGateway(t)
	stored, changed := strings.Repeat("s", minPutByHashSize), strings.Repeat("c", minPutByHashSize)
	for _, record := range [][2]string{{"a", stored}, {"a", stored}, {"b", stored}, {"a", changed}} {
		_, err := importText(t, tenant, t.TempDir(), fmt.Sprintf(`{"key": %q, "value": %q}`, record[0], record[1]))
		require.NoError(t, err)
	}
	require.Equal(t, map[string]string{"a": changed, "b": stored}, gateway.getValues())
	require.EqualValues(t, 2, gateway.putCount.Load())
}

func buildNumberedRecords(recordCount int) string {
	var text strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&text, `{"key": "k%03d", "value": "v%d"}`+"\n", index, index)
	}
	return text.String()
}

func TestImportAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	const first, second = `{"key": "é", "value": "a\r\nb"}`, `{"key": "k", "value": "/w==", "base64": true, "metadata": null}`
	for _, clean := range []string{first + "\n" + second + "\n", "[\n" + first + ",\n" + second + "\n]\n"} {
		utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
		require.NoError(t, err)
		for _, text := range []string{
			clean, "\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), "\n \n" + strings.ReplaceAll(clean, "\n", "\n\t\n"), strings.TrimSpace(clean), utf16Text,
		} {
			path := filepath.Join(t.TempDir(), "records.json")
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			for _, path := range []string{path, "-"} {
				gateway, tenant := startGateway(t)
				_, err := Import(t.Context(), tenant, ImportOptions{Options: newOptions(path), Input: strings.NewReader(text), CheckpointDirectory: t.TempDir()})
				require.NoError(t, err, "%q", text)
				require.Equal(t, map[string]string{"é": "a\r\nb", "k": "\xff"}, gateway.getValues())
			}
		}
	}
}

func TestImportNamesLineAndWritesNothing(t *testing.T) {
	const valid = `{"key": "a", "value": "1"}`
	gateway, tenant := startGateway(t)
	for text, expected := range map[string]string{
		"":                                                       "the file is empty",
		valid + "\n\n" + `{"key": "b"}`:                          `line 3: expected a record with the strings "key" and "value"`,
		valid + "\n" + `{"key": "b", "va`:                        "line 2: the record is incomplete",
		valid + valid:                                            "line 1: \"{",
		"\n" + `{"key": "b", "value": 5}`:                        `line 2: "value" is a JSON number`,
		`{"key": "", "value": ""}`:                               "key is 0 bytes",
		`{"key": "\ud800", "value": ""}`:                         "unpaired surrogate",
		"{\"key\": \"\xe9\"}":                                    "line 1: the text is not UTF-8",
		`{"key": "b", "value": "\ud800"}`:                        "unpaired surrogate",
		`{"key": "b", "value": "!", "base64": true}`:             "illegal base64",
		`{"key": "b", "value": "", "hash": "00"}`:                "value has hash",
		`{"key": "b", "value": "", "expiration": 1900000000000}`: "expected Unix seconds",
		`{"certkv_export": 1}` + "\n" + valid:                    "truncated export",
		`{"certkv_export": 2, "later_field": 1}`:                 "format version 2",
		"[\n" + valid + ",\n\n 5]":                               "line 4: the record is a JSON number",
		"[\n" + valid + "\n" + valid + "]":                       "line 3: invalid character '{' after array element",
		"[\n" + valid + ",\n{\n\"key\": \"b\",\nvalue: 1}]":      "line 5: invalid character 'v'",
		"[\n" + valid + ",\n]":                                   "line 2: invalid character ','",
		"[\n" + valid + "\n":                                     "line 3: the file ends inside the array",
		"[" + valid + "]\n[]":                                    "line 2: text follows the end of the array",
	} {
		_, err := importText(t, tenant, t.TempDir(), text)
		require.ErrorContains(t, err, expected, "%q", text)
	}
	require.Empty(t, gateway.getValues())
}

func TestLargeRecordsRoundTrip(t *testing.T) {
	large := strings.Repeat("v", 3*bufferBytes)
	for _, value := range []string{large, large + "\xff", large + `"\`, ""} {
		line, err := EncodeRecord(&client.Item{Entry: client.Entry{Key: valueMember, Hash: body.Sum([]byte(value)).String()}, Value: []byte(value)})
		require.NoError(t, err)
		var standard Record
		require.NoError(t, json.Unmarshal(line, &standard))
		require.Equal(t, valueMember, *standard.Key)
		gateway, tenant := startGateway(t)
		_, err = importText(t, tenant, t.TempDir(), string(line))
		require.NoError(t, err)
		require.Equal(t, map[string]string{valueMember: value}, gateway.getValues())
	}
	parsed, err := parsePair([]byte(`{"key":"k","metadata":{"a":1,"value":"inner"},"expiration":1999999999.5,"value":"`+large+`"}`), "", "")
	require.NoError(t, err)
	require.Equal(t, large, string(parsed.value))
	require.Equal(t, client.PutOptions{Metadata: []byte(`{"a":1,"value":"inner"}`), ExpiresAt: 2000000000}, parsed.options)
}

func TestLargeAndSmallValuesAreImportedWhole(t *testing.T) {
	expected := map[string]string{}
	var records []Record
	for index := range 8 {
		key, value := fmt.Sprint("k", index), strings.Repeat(fmt.Sprint(index, `"},\`), 1<<(2*index+1))
		expected[key], records = value, append(records, Record{Key: &key, Value: &value})
	}
	array, err := json.MarshalIndent(records, "", "  ")
	require.NoError(t, err)
	var lines []byte
	for _, record := range records {
		line, err := json.Marshal(record)
		require.NoError(t, err)
		lines = fmt.Appendf(lines, "\ufeff%s \r\n\r\n", line)
	}
	for _, text := range [][]byte{array, lines} {
		gateway, tenant := startGateway(t)
		_, err = importText(t, tenant, t.TempDir(), string(text))
		require.NoError(t, err)
		require.Equal(t, expected, gateway.getValues())
	}
}

func TestRecordsParseAsInTheStandardLibrary(t *testing.T) {
	filler := strings.Repeat("QUJD", 1<<10)
	records := []string{
		"{\n  \"key\": \"k\",\n  \"value\": \"%s\\u00e9\\ud83d\\ude42\\/\"\n}", `{"value":"%s","key":"k","note":"x"}`, `{"key":"k","value":"%s","value":"later"}`,
		`{"key":"k","value":"earlier","value":"%s"}`, `{"key":"k","value":"%s\/\/\/\/\r\nQQ==","base64":true}`, `{"key":"k","value":"%s\x"}`, `{"key":"k","value":"%s`,
		`{"key":"k","value":"%s\x","value":"later"}`, `{"key":"k","value":"%[1]s","value":"A%[1]s"}`,
	}
	for character := range utf8.RuneSelf {
		inserted := strings.ReplaceAll(string(rune(character)), "%", "%%")
		records = append(records, `{"key":"k","value":"%[1]s`+inserted+`AAA%[1]s","base64":true}`, `{"key":"k","value":"%[1]s`+inserted+`AAA%[1]s"}`)
	}
	for _, format := range records {
		encoded := fmt.Appendf(nil, format, filler)
		var standard Record
		err := json.Unmarshal(encoded, &standard)
		var expected []byte
		if err == nil {
			expected = []byte(*standard.Value)
		}
		if err == nil && standard.IsBase64 {
			expected, err = base64.StdEncoding.DecodeString(*standard.Value)
		}
		parsed, parseErr := parsePair(encoded, "", "")
		require.Equal(t, err == nil, parseErr == nil, "format is %q, errors are %v and %v", format, err, parseErr)
		if err == nil {
			require.Equal(t, expected, parsed.value, "format is %q", format)
		}
	}
}

func TestLargeRecordsMustBeUTF8(t *testing.T) {
	filler := strings.Repeat("QUJD", 1<<10)
	formats := []string{
		`{"key":"k","value":"%[1]s%[2]sAAA%[1]s"}`, `{"key":"k","value":"%[1]s%[2]s\u0080%[1]s"}`, `{"key":"k","value":"%[1]s\u00c3%[2]s"}`, `{"key":"k%[2]s","value":"%[1]s"}`,
		`{"key":"k","value":"%[1]s%[2]sAAA%[1]s","base64":true}`, `{"key":"k","value":"%[1]s\/AA%[2]s","base64":true}`, `{"key":"k","value":"%[1]s","metadata":"%[2]s"}`,
	}
	for _, format := range formats {
		for character := utf8.RuneSelf; character <= 0xff; character++ {
			_, err := parsePair(fmt.Appendf(nil, format, filler, []byte{byte(character)}), "", "")
			require.ErrorContains(t, err, "the text is not UTF-8", "format is %q and character is %#x", format, character)
		}
	}
}

func TestFileThatIsTruncatedWhileOpenGivesAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(buildNumberedRecords(1000)), 0o600))
	input, err := openSource(t.Context(), ImportOptions{Options: newOptions(path)})
	require.NoError(t, err)
	defer input.Close()
	require.NoError(t, os.Truncate(path, int64(len(buildNumberedRecords(10)))))
	_, _, err = checkSource(t.Context(), input, newOptions(path))
	require.ErrorIs(t, err, errFileChanged)
}

func TestImportKeepsLastValueAndSkipsExpired(t *testing.T) {
	text := `{"key": "old", "value": "", "expiration": 1000}` + "\n" + `{"key": "live", "value": "", "expiration": 2000}` + "\n"
	for index := range 100 {
		text += fmt.Sprintf(`{"key": "k%d", "value": "%d"}`+"\n", index%2, index)
	}
	gateway, tenant := startGateway(t)
	summary, err := importText(t, tenant, t.TempDir(), text)
	require.NoError(t, err)
	require.Equal(t, int64(1), summary.ExpiredCount)
	require.Equal(t, map[string]string{"k0": "98", "k1": "99", "live": ""}, gateway.getValues())
}

func TestImportContinuesOnlySameContent(t *testing.T) {
	gateway, tenant := startGateway(t)
	checkpointDirectory := t.TempDir()
	gateway.refuseKeysFrom("k060")
	_, err := importText(t, tenant, checkpointDirectory, buildNumberedRecords(100))
	require.ErrorContains(t, err, "60 of 100 keys are imported")
	for index := range 60 {
		require.Equal(t, fmt.Sprint("v", index), gateway.getValues()[fmt.Sprintf("k%03d", index)])
	}
	gateway.refuseKey("")
	for _, step := range []struct {
		recordCount          int
		expectedResumedCount int64
	}{{70, 0}, {100, 60}, {100, 0}} {
		gateway.mutex.Lock()
		maps.DeleteFunc(gateway.values, func(key, _ string) bool { return key >= "k060" })
		if step.expectedResumedCount == 0 {
			delete(gateway.values, "k010")
			gateway.values["k020"] = "older"
		}
		gateway.mutex.Unlock()
		gateway.putCount.Store(0)
		summary, err := importText(t, tenant, checkpointDirectory, buildNumberedRecords(step.recordCount))
		require.NoError(t, err)
		require.Equal(t, step.expectedResumedCount, summary.ResumedCount)
		require.Equal(t, int64(step.recordCount), summary.ResumedCount+summary.KeyCount)
		require.Equal(t, summary.KeyCount, gateway.putCount.Load())
		expected := map[string]string{}
		for index := range step.recordCount {
			expected[fmt.Sprintf("k%03d", index)] = fmt.Sprint("v", index)
		}
		require.Equal(t, expected, gateway.getValues())
	}
}

func TestContinuedImportPutsAFileThatChangedWithoutItsSizeAndTime(t *testing.T) {
	gateway, tenant := startGateway(t)
	options := ImportOptions{Options: newOptions(t.TempDir()), CheckpointDirectory: t.TempDir()}
	importRelease := func(content, refusedKey string) error {
		for _, name := range []string{"a", "b"} {
			path := filepath.Join(options.Path, name)
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		}
		gateway.refuseKey(refusedKey)
		_, err := Import(t.Context(), tenant, options)
		return err
	}
	require.ErrorContains(t, importRelease("1", "b"), "1 of 2 keys are imported")
	require.NoError(t, importRelease("2", ""))
	require.Equal(t, map[string]string{"a": "2", "b": "2"}, gateway.getValues())
}

func TestImportDirectoryStaysInsideTree(t *testing.T) {
	parent := t.TempDir()
	root := filepath.Join(parent, "site")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "css"), 0o700))
	for path, content := range map[string]string{"site/css/a.css": "a", "site/empty": "", "outside": "secret"} {
		require.NoError(t, os.WriteFile(filepath.Join(parent, path), []byte(content), 0o600))
	}
	require.NoError(t, os.Symlink("../outside", filepath.Join(root, "link")))
	gateway, tenant := startGateway(t)
	var messages bytes.Buffer
	options := ImportOptions{Options: newOptions(root), CheckpointDirectory: t.TempDir()}
	options.Prefix, options.Messages = "www/", &messages
	_, err := Import(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"www/css/a.css": "a", "www/empty": ""}, gateway.getValues())
	require.Contains(t, messages.String(), "link: not a regular file")
}

func TestContinuedExportKeepsNoRecordOfAnotherCluster(t *testing.T) {
	gateway, tenant := startGateway(t)
	gateway.values, gateway.refusedKey = map[string]string{"a": "1", "b": "1", "c": "1"}, "c"
	for _, values := range []map[string]string{{"a": "1", "b": "2", "c": "1"}, {"a": "1"}, {"a": "1", "aa": "1", "b": "1"}} {
		options := newOptions(filepath.Join(t.TempDir(), "export.jsonl"))
		_, err := Export(t.Context(), tenant, options)
		require.ErrorContains(t, err, "the same command continues")
		restoredGateway, restored := startGateway(t)
		restoredGateway.values = values
		summary, err := Export(t.Context(), restored, options)
		require.NoError(t, err)
		require.EqualValues(t, 1, summary.ResumedCount)
		var expected bytes.Buffer
		_, err = ExportToStream(t.Context(), restored, &expected, newOptions("-"))
		require.NoError(t, err)
		actual, err := os.ReadFile(options.Path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
	}
}

func TestExportContinuesFromAnyTruncation(t *testing.T) {
	gateway, tenant := startGateway(t)
	_, err := importText(t, tenant, t.TempDir(), buildNumberedRecords(4))
	require.NoError(t, err)
	var expected bytes.Buffer
	_, err = ExportToStream(t.Context(), tenant, &expected, newOptions("-"))
	require.NoError(t, err)

	options := newOptions(filepath.Join(t.TempDir(), "export.jsonl"))
	gateway.refuseKey("k002")
	_, err = Export(t.Context(), tenant, options)
	require.ErrorContains(t, err, "the same command continues")
	require.NoFileExists(t, options.Path)
	gateway.refuseKey("")

	otherTenant := options
	otherTenant.Token = "other"
	_, err = Export(t.Context(), tenant, otherTenant)
	require.ErrorContains(t, err, "not started with this token")
	summary, err := Export(t.Context(), tenant, options)
	require.NoError(t, err)
	require.Equal(t, Summary{KeyCount: 2, ValueBytes: 4, ResumedCount: 2}, *summary)

	for sizeBytes := expected.Len(); sizeBytes >= 0; sizeBytes -= 11 {
		require.NoError(t, os.WriteFile(options.Path+partialSuffix, expected.Bytes()[:sizeBytes], 0o600))
		_, err := Export(t.Context(), tenant, options)
		require.NoError(t, err)
		actual, err := os.ReadFile(options.Path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual), "partial file of %d bytes", sizeBytes)
	}
}
