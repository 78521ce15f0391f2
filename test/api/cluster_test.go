// Package api_test checks the gateway's HTTP interfaces, and the files that describe them, against a local cluster.
package api_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/test/testcluster"
)

const (
	firstPort    = 12200
	waitTimeout  = 90 * time.Second
	pollInterval = 300 * time.Millisecond
)

var (
	cluster     *localcluster.Cluster
	description *localcluster.Description
	httpClient  = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
)

func TestMain(m *testing.M) {
	if err := runWithCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runWithCluster(m *testing.M) error {
	directory, err := os.MkdirTemp("", "certkv-api-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	cluster = &localcluster.Cluster{Directory: filepath.Join(directory, "cluster"), Executable: filepath.Join(directory, "certkv")}
	if err := testcluster.BuildBinary("../..", cluster.Executable); err != nil {
		return err
	}
	options := localcluster.DefaultOptions()
	options.IndexGroupCount = 3
	if options.Port, err = findFreePort(); err != nil {
		return err
	}
	if description, err = cluster.Up(context.Background(), options); err != nil {
		return err
	}
	m.Run() // the test binary exits with its result
	return cluster.Down(context.Background())
}

// findFreePort lets several checkouts run these tests at once.
func findFreePort() (int, error) {
	for port := firstPort; port < firstPort+100; port += 10 {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			return port, listener.Close()
		}
	}
	return 0, errors.New("every candidate port is in use")
}

type response struct {
	status int
	header http.Header
	body   []byte
}

// newRequest takes headers as pairs of name and value.
func newRequest(t testing.TB, token, method, target, content string, headers ...string) *http.Request {
	t.Helper()
	request, err := http.NewRequest(method, description.Gateways[0]+target, strings.NewReader(content))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

func fetchResponse(request *http.Request) (response, error) {
	received, err := httpClient.Do(request)
	if err != nil {
		return response{}, err
	}
	if received.StatusCode == http.StatusSwitchingProtocols { // Its body does not end.
		return response{received.StatusCode, received.Header, nil}, received.Body.Close()
	}
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, content}, cmp.Or(err, received.Body.Close())
}

func requireStatus(t testing.TB, expected int, request *http.Request) response {
	t.Helper()
	received, err := fetchResponse(request)
	require.NoError(t, err)
	require.Equal(t, expected, received.status, "%s %.200s: %.500s", request.Method, request.URL, received.body)
	return received
}

func decodeJSON[T any](t testing.TB, received response) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(received.body, &decoded))
	return decoded
}

func callAdmin(t testing.TB, expected int, method, path, content string) response {
	t.Helper()
	return requireStatus(t, expected, newRequest(t, description.AdminToken, method, "/v1/admin"+path, content))
}

// namespace is a tenant as the Workers KV API addresses it.
type namespace struct{ admin.CreateTenantResponse }

func createNamespace(t testing.TB) namespace {
	t.Helper()
	return decodeJSON[namespace](t, callAdmin(t, http.StatusCreated, "POST", "/tenants", `{"name": "`+rand.Text()+`"}`))
}

func (n namespace) newRequest(t testing.TB, method, path, content string, headers ...string) *http.Request {
	t.Helper()
	return newRequest(t, n.Token, method, "/client/v4/accounts/any/storage/kv/namespaces/"+n.Name+path, content, headers...)
}

func (n namespace) call(t testing.TB, expected int, method, path, content string, headers ...string) response {
	t.Helper()
	return requireStatus(t, expected, n.newRequest(t, method, path, content, headers...))
}
