// Package cloudflarego tests the Workers KV API with Cloudflare's Go SDK. It is a module of its own, so that
// certkv does not depend on the SDK.
package cloudflarego

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cloudflare/cloudflare-go/v7"
	"github.com/cloudflare/cloudflare-go/v7/kv"
	"github.com/cloudflare/cloudflare-go/v7/option"
	"github.com/cloudflare/cloudflare-go/v7/shared"
	"github.com/stretchr/testify/require"
)

// dialLoopback fails a test whose base URL did not take effect: the SDK defaults to Cloudflare's host.
func dialLoopback(ctx context.Context, network, address string) (net.Conn, error) {
	if !strings.HasPrefix(address, "127.0.0.1:") {
		return nil, fmt.Errorf("address is %s; the client tests may connect only to 127.0.0.1", address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// connectAsAdmin lets options replace the admin token.
func connectAsAdmin(t *testing.T, options ...option.RequestOption) *kv.NamespaceService {
	t.Helper()
	encoded, err := os.ReadFile(filepath.Join(os.Getenv("CERTKV_CLUSTER_DIRECTORY"), "cluster.json"))
	require.NoError(t, err, "run `make test-clients`")
	var cluster struct {
		Gateways   []string `json:"gateways"`
		AdminToken string   `json:"admin_token"`
	}
	require.NoError(t, json.Unmarshal(encoded, &cluster))
	return kv.NewNamespaceService(append([]option.RequestOption{
		option.WithBaseURL(cluster.Gateways[0] + "/client/v4/"), option.WithAPIToken(cluster.AdminToken), option.WithMaxRetries(0),
		option.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: dialLoopback}}),
	}, options...)...)
}

func withScope(scope string) option.RequestOption { return option.WithHeader("X-Scope", scope) }

// createTenant returns the id and the token of a new namespace.
func createTenant(t *testing.T) (id, token string) {
	t.Helper()
	namespaces := connectAsAdmin(t, withScope("namespaces"))
	var parameters kv.NamespaceNewParams
	parameters.AccountID, parameters.Title = account, cloudflare.F("go-"+rand.Text())
	created, err := namespaces.New(t.Context(), parameters)
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := namespaces.Delete(context.Background(), created.ID, kv.NamespaceDeleteParams{AccountID: account})
		require.NoError(t, err)
	})
	require.NoError(t, json.Unmarshal([]byte(created.JSON.ExtraFields["token"].Raw()), &token))
	return created.ID, token
}

func createNamespace(t *testing.T) (namespaces *kv.NamespaceService, id string) {
	t.Helper()
	id, _ = createTenant(t)
	return connectAsAdmin(t, withScope("keys:"+id)), id
}

var account = cloudflare.F("any-account")

func TestUnescapedQuestionMarkReachesNoOtherKey(t *testing.T) {
	namespaces, id := createNamespace(t)
	_, err := namespaces.Values.Update(t.Context(), id, "a?b", kv.NamespaceValueUpdateParams{
		AccountID: account, Value: cloudflare.F[kv.NamespaceValueUpdateParamsValueUnion](shared.UnionString("value")),
	})
	require.ErrorContains(t, err, "unknown or repeated")
	_, err = namespaces.Values.Delete(t.Context(), id, "a?b", kv.NamespaceValueDeleteParams{AccountID: account})
	require.ErrorContains(t, err, "unknown or repeated")
}

func TestKeyReachesNoOtherRouteOrNamespace(t *testing.T) {
	id, token := createTenant(t)
	otherID, otherToken := createTenant(t)
	parameters := kv.NamespaceValueUpdateParams{AccountID: account, Value: cloudflare.F[kv.NamespaceValueUpdateParamsValueUnion](shared.UnionString(`["key"]`))}
	owners := map[string]*kv.NamespaceService{id: connectAsAdmin(t, option.WithAPIToken(token)), otherID: connectAsAdmin(t, option.WithAPIToken(otherToken))}
	for id, namespaces := range owners {
		_, err := namespaces.Values.Update(t.Context(), id, "key", parameters)
		require.NoError(t, err)
	}
	root := strings.Repeat("../", 9)
	for name, namespaces := range map[string]*kv.NamespaceService{
		"tenant": owners[id], "admin": connectAsAdmin(t), "admin with scope": connectAsAdmin(t, withScope("keys:"+id)),
	} {
		for _, key := range []string{
			root + "v1/keys?all=true", root + "v1/keys/key", root + "v1/admin/tenants/" + otherID, root + "healthz", "..", "../../../namespaces",
			"../../" + id, "../../" + otherID, "../../" + otherID + "/values/key", "../bulk", "../bulk/delete", "../keys", "../metadata/key",
		} {
			_, putErr := namespaces.Values.Update(t.Context(), id, key, parameters)
			_, deleteErr := namespaces.Values.Delete(t.Context(), id, key, kv.NamespaceValueDeleteParams{AccountID: account})
			_, getErr := namespaces.Values.Get(t.Context(), id, key, kv.NamespaceValueGetParams{AccountID: account}) //nolint:bodyclose // It fails.
			for _, err := range []error{putErr, deleteErr, getErr} {
				require.ErrorAs(t, err, new(*cloudflare.Error), "client=%s key=%s", name, key)
			}
		}
		for _, key := range []string{"../values/key", "../../" + otherID, "../../" + otherID + "/keys", root + "v1/keys", root + "v1/admin/tenants"} {
			_, err := namespaces.Metadata.Get(t.Context(), id, key, kv.NamespaceMetadataGetParams{AccountID: account})
			require.ErrorAs(t, err, new(*cloudflare.Error), "client=%s key=%s", name, key)
		}
	}
	for id, namespaces := range owners {
		_, err := namespaces.Metadata.Get(t.Context(), id, "key", kv.NamespaceMetadataGetParams{AccountID: account})
		require.NoError(t, err)
	}
}

func TestRetryWithIdempotencyKeyKeepsALaterWrite(t *testing.T) {
	require.NoError(t, retryAfterLaterWrite(t, option.WithHeader("Idempotency-Key", rand.Text())))
}

func TestRetryWithoutIdempotencyKeyKeepsALaterWrite(t *testing.T) {
	require.ErrorContains(t, retryAfterLaterWrite(t), "this retry was not applied")
}

// retryAfterLaterWrite returns the error of a put whose first response is lost, and requires that the later write stays.
func retryAfterLaterWrite(t *testing.T, callOptions ...option.RequestOption) error {
	t.Helper()
	namespaces, id := createNamespace(t)
	putValue := func(value string, options ...option.RequestOption) error {
		_, err := namespaces.Values.Update(t.Context(), id, "key", kv.NamespaceValueUpdateParams{
			AccountID: account, Value: cloudflare.F[kv.NamespaceValueUpdateParamsValueUnion](shared.UnionString(value)),
		}, options...)
		return err
	}
	attemptCount := 0
	loseFirstResponse := func(request *http.Request, next option.MiddlewareNext) (*http.Response, error) {
		response, err := next(request)
		if attemptCount++; attemptCount > 1 || err != nil {
			return response, err
		}
		require.NoError(t, response.Body.Close())
		require.NoError(t, putValue("later"))
		return nil, io.ErrUnexpectedEOF
	}
	putErr := putValue("earlier", append(callOptions, option.WithMaxRetries(1), option.WithMiddleware(loseFirstResponse))...)
	require.Equal(t, 2, attemptCount)
	response, err := namespaces.Values.Get(t.Context(), id, "key", kv.NamespaceValueGetParams{AccountID: account})
	require.NoError(t, err)
	defer response.Body.Close()
	stored, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "later", string(stored))
	return putErr
}

func TestValueRoundTrip(t *testing.T) {
	namespaces, id := createNamespace(t)
	key := url.PathEscape("a//b c+d%?#é") // the SDK does not escape keys
	for _, value := range []string{"line 1\nline 2", ""} {
		_, err := namespaces.Values.Update(t.Context(), id, key, kv.NamespaceValueUpdateParams{
			AccountID: account, Value: cloudflare.F[kv.NamespaceValueUpdateParamsValueUnion](shared.UnionString(value)),
			Metadata: cloudflare.F[any](map[string]any{"a": 1, "b": map[string]any{"c": "x"}}), ExpirationTTL: cloudflare.F(3600.0),
		})
		require.NoError(t, err)
		response, err := namespaces.Values.Get(t.Context(), id, key, kv.NamespaceValueGetParams{AccountID: account})
		require.NoError(t, err)
		stored, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, value, string(stored))
	}
	page, err := namespaces.Keys.List(t.Context(), id, kv.NamespaceKeyListParams{AccountID: account, Prefix: cloudflare.F("a//b c+")})
	require.NoError(t, err)
	require.Len(t, page.Result, 1)
	require.Equal(t, "a//b c+d%?#é", page.Result[0].Name)
	require.Equal(t, map[string]any{"a": "1", "b": map[string]any{"c": "x"}}, page.Result[0].Metadata)
	require.NotZero(t, page.Result[0].Expiration)

	_, err = namespaces.Values.Delete(t.Context(), id, key, kv.NamespaceValueDeleteParams{AccountID: account})
	require.NoError(t, err)
	_, err = namespaces.Metadata.Get(t.Context(), id, key, kv.NamespaceMetadataGetParams{AccountID: account})
	var failure *cloudflare.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, http.StatusNotFound, failure.StatusCode)
}

// CLIENT-01: the SDK stops at an empty page, even one with a cursor.
func TestPaginationContinuesPastDeletedKeys(t *testing.T) {
	namespaces, id := createNamespace(t)
	keys := []string{"a", "z"}
	for index := range 5000 {
		keys = append(keys, fmt.Sprint("m-", index))
	}
	var pairs []kv.NamespaceBulkUpdateParamsBody
	for _, key := range keys {
		pairs = append(pairs, kv.NamespaceBulkUpdateParamsBody{Key: cloudflare.F(key), Value: cloudflare.F("value of " + key)})
	}
	written, err := namespaces.BulkUpdate(t.Context(), id, kv.NamespaceBulkUpdateParams{AccountID: account, Body: pairs})
	require.NoError(t, err)
	require.EqualValues(t, len(keys), written.SuccessfulKeyCount)
	_, err = namespaces.BulkDelete(t.Context(), id, kv.NamespaceBulkDeleteParams{AccountID: account, Body: keys[2:]})
	require.NoError(t, err)

	var listed []string
	pager := namespaces.Keys.ListAutoPaging(t.Context(), id, kv.NamespaceKeyListParams{AccountID: account, Limit: cloudflare.F(1.0)})
	for pager.Next() {
		listed = append(listed, pager.Current().Name)
	}
	require.NoError(t, pager.Err())
	require.Equal(t, keys[:2], listed)

	read, err := namespaces.BulkGet(t.Context(), id, kv.NamespaceBulkGetParams{AccountID: account, Keys: cloudflare.F(keys[1:3])})
	require.NoError(t, err)
	require.JSONEq(t, `{"values": {"z": "value of z", "m-0": null}}`, read.JSON.RawJSON())
}
