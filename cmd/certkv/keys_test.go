package main

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cli/transfer"
)

func TestKeysOnRealCluster(t *testing.T) {
	sh := newShell(t)
	tenant := connectTenant(t, sh.startCluster(keysTestPort))
	require.Empty(t, runJSON[client.Page](sh, "list").Entries, "the readiness probe left a key")
	checkUnusualKeys(t, tenant)
	checkConditionsAndRanges(t, tenant)
	checkKeyCommands(t, sh)
	checkWaitsAndChanges(t, sh, tenant)
	checkExportRoundTrip(t, sh, tenant)
	checkIncrementsAndAtomicWrites(t, sh)
	checkRevert(t, sh, tenant)
}

func TestUnknownOutcomePrintsATokenThatRepeatsTheWrite(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		code, isRefused := map[string]string{
			"none": "deadline_required", "first;repeated": "deadline_expired",
		}[request.Header.Get("X-Write-Deadline")]
		if !isRefused {
			writer.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		writer.Header().Set("X-Write-Deadline", "first")
		writer.Header().Set("X-Certkv-Error", code)
		writer.WriteHeader(http.StatusConflict)
	}))
	defer gateway.Close()
	sh := newShell(t).withVariable(discovery.EndpointsVariable, gateway.URL).withVariable("CERTKV_TOKEN", "token")
	for _, command := range []string{"put key value", "delete key", "copy source key", "renew key --ttl 60"} {
		arguments := append(strings.Fields(command), "--retry-timeout=0")
		_, message, exitStatus := sh.execute("", arguments...)
		require.Equal(t, 5, exitStatus, message)
		words := strings.Fields(message)
		_, message, exitStatus = sh.execute("", append(arguments, words[len(words)-1])...)
		require.Equal(t, 5, exitStatus, message)
		require.Contains(t, message, "no repetition can tell the outcome")
	}
}

func checkUnusualKeys(t *testing.T, tenant *client.Client) {
	keys := []string{".", "..", "/", "a", "A", "a/", "a//b", "a/b", "a/../b", "a%2Fb", "a+b", "a b", "a&ttl=1;?#", "\u00e9", "e\u0301", "\x00\r\n", strings.Repeat("é", 512)}
	for _, key := range keys {
		_, err := tenant.Put(t.Context(), key, []byte(key), &client.PutOptions{IfAbsent: true})
		require.NoError(t, err, "%q", key)
	}
	var listed []string
	for entry, err := range tenant.List(t.Context(), client.ListOptions{PageSize: 3}) {
		require.NoError(t, err)
		item, err := tenant.Get(t.Context(), entry.Key, nil)
		require.NoError(t, err)
		require.Equal(t, entry.Key, string(item.Value))
		listed = append(listed, entry.Key)
	}
	require.Equal(t, slices.Sorted(slices.Values(keys)), listed)
}

func checkConditionsAndRanges(t *testing.T, tenant *client.Client) {
	ctx, value := t.Context(), make([]byte, client.MaxValueBytes)
	rand.Read(value)
	metadata := json.RawMessage(`"` + strings.Repeat("é", 500) + `"`)
	options := &client.PutOptions{TTL: time.Hour, ContentType: "image/png", Metadata: metadata, IdempotencyKey: "first"}
	written, err := tenant.Put(ctx, "large", value, options)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), written.GetExpiryTime(), testTimeout)
	repeated, err := tenant.Put(ctx, "large", value, options)
	require.NoError(t, err)
	require.Equal(t, written, repeated)

	head, err := tenant.Head(ctx, "large")
	require.NoError(t, err)
	require.JSONEq(t, string(metadata), string(head.Metadata))
	written.Metadata = head.Metadata
	require.Equal(t, written, head)
	part, err := tenant.Get(ctx, "large", &client.GetOptions{Offset: 100, Length: 10})
	require.NoError(t, err)
	require.Equal(t, client.Item{Entry: *head, Value: value[100:110]}, *part)
	_, err = tenant.Get(ctx, "large", &client.GetOptions{IfNotVersion: head.Version})
	require.ErrorIs(t, err, client.ErrNotModified)

	require.ErrorIs(t, tenant.Delete(ctx, "large", &client.DeleteOptions{IfVersion: new(head.Version + 1)}), client.ErrPreconditionFailed)
	_, err = tenant.Put(ctx, "large", nil, &client.PutOptions{IfVersion: new(uint64)})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	options.IfVersion, options.IdempotencyKey = &head.Version, ""
	_, err = tenant.Put(ctx, "large", value[:100_000], options)
	require.NoError(t, err)
	_, err = tenant.Head(ctx, "absent")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func checkKeyCommands(t *testing.T, sh shell) {
	const key, value = "cli/\x1b[2J", "\x00\xff\x1b\r\n"
	_, errorOutput, exitStatus := sh.execute(value, "put", key)
	require.Zero(t, exitStatus, errorOutput)
	require.Equal(t, value, sh.run("get", key))
	require.Equal(t, `"cli/\x1b[2J"`+"\n", sh.run("list", "cli/", "--keys-only"))
	require.NotContains(t, sh.run("list")+sh.run("head", key)+sh.run("list", "--json"), "\x1b")
	require.Len(t, runJSON[client.Page](sh, "list", "--limit", "2").Entries, 2)

	sh.requireFailure(4, "precondition_failed", "put", key, "v", "--if-absent")
	version := runJSON[client.Entry](sh, "head", key).Version
	sh.run("delete", key, "--if-version", strconv.FormatUint(version, 10))
	sh.requireFailure(3, "404", "get", key)

	require.NoError(t, os.WriteFile(filepath.Join(sh.directory, "empty"), nil, 0o600))
	require.Zero(t, runJSON[client.Entry](sh, "put", "empty", "--file", "empty", "--ttl", "3600").Size)
	require.Empty(t, sh.run("get", "empty"))
}

func checkExportRoundTrip(t *testing.T, sh shell, tenant *client.Client) {
	exported := runJSON[transfer.Summary](sh, "export", "all.jsonl")
	usage, err := tenant.GetUsage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, usage.KeyCount, exported.KeyCount)

	other := sh.withVariable(discovery.TokenVariable, runJSON[admin.CreateTenantResponse](sh, "tenant", "create", "copy").Token)
	require.Equal(t, exported, runJSON[transfer.Summary](other, "import", "all.jsonl"))
	_, expected, _ := strings.Cut(sh.run("export", "-"), "\n")
	_, actual, _ := strings.Cut(other.run("export", "-"), "\n")
	require.Equal(t, expected, actual)
}

func TestOnlyCommandsForKeysOmitTheOtherGroups(t *testing.T) {
	allCount := len(newRootCommand(nil).Commands())
	require.Less(t, len(newRootCommand([]string{"list", "status"}).Commands()), allCount)
	for _, commandLine := range []string{"--help", "help list", "lst", "group list", "__complete list", "--cluster-dir list status"} {
		require.Len(t, newRootCommand(strings.Fields(commandLine)).Commands(), allCount, "the arguments are %s", commandLine)
	}
}
