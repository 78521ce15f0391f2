package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const namespacesPath = "/client/v4/accounts/any/storage/kv/namespaces"

// TestSDKsRewrittenPathsAreRefused sends what the SDKs make of keys with ".." segments.
func TestSDKsRewrittenPathsAreRefused(t *testing.T) {
	own, other := createNamespace(t), createNamespace(t)
	ownPath, otherPath := namespacesPath+"/"+own.Name, namespacesPath+"/"+other.Name
	own.callNative(t, 200, "PUT", "/key", "kept")
	other.callNative(t, 200, "PUT", "/key", "kept")
	for _, sdk := range [][2]string{{"go", "7.16.0"}, {"js", "6.0.0"}, {"python", "5.11.0"}} {
		callSDK := func(expected int, token, method, target, content string, headers ...string) {
			t.Helper()
			headers = append(headers, "X-Stainless-Lang", sdk[0], "X-Stainless-Package-Version", sdk[1])
			requireStatus(t, expected, newRequest(t, token, method, target, content, headers...))
		}
		callSDK(400, own.Token, "DELETE", "/v1/keys?all=true", "")
		callSDK(400, own.Token, "GET", ownPath+"/keys", "", "Accept", "application/octet-stream")
		callSDK(400, own.Token, "GET", ownPath+"/values/key", "", "Accept", "application/json")
		callSDK(200, own.Token, "GET", ownPath+"/values/key", "", "Accept", "application/octet-stream")
		for _, scope := range []string{"", "keys:" + own.Name} {
			for _, target := range []string{ownPath, otherPath, otherPath + "/values/key", "/v1/admin/tenants/" + other.Name} {
				for _, method := range []string{"GET", "PUT", "DELETE"} {
					callSDK(400, description.AdminToken, method, target, "", "X-Scope", scope)
				}
			}
		}
		callSDK(200, description.AdminToken, "PUT", ownPath+"/values/new", "", "X-Scope", "keys:"+own.Name)
		callSDK(200, description.AdminToken, "PUT", ownPath+"/bulk", `[{"key": "new", "value": ""}]`, "Content-Type", "application/json")
		callSDK(200, description.AdminToken, "DELETE", namespacesPath+"/"+createNamespace(t).Name, "", "X-Scope", "namespaces")
	}
	requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", otherPath, "", "X-Stainless-Lang", "js", "X-Stainless-Package-Version", "7.3.0"))
	require.Equal(t, "kept", string(own.callNative(t, 200, "GET", "/key", "").body))
	require.Equal(t, "kept", string(other.callNative(t, 200, "GET", "/key", "").body))
}
