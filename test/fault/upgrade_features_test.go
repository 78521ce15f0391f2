package fault

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

const (
	featureTenantPath = "/v1/admin/tenants/default"
	// A gateway of the previous release answers this target with only the usage.
	requestCountsTarget = "/v1/usage?requests=true"
)

// featureCall is a request that needs feature level 3. Its tenant is not in the recorded history.
type featureCall struct{ method, target, body, expectedText string }

var feedCall = featureCall{http.MethodGet, "/v1/changes", "", `"cursor":`}

// featureCalls succeed in this order.
var featureCalls = []featureCall{
	{http.MethodPatch, featureTenantPath, `{"has_atomic_writes": true}`, `"has_atomic_writes":true`},
	{http.MethodPatch, featureTenantPath, `{"history": "24h"}`, `"history":"24h`},
	{http.MethodPatch, featureTenantPath, `{"allowed_origins": ["https://example.com"]}`, `"https://example.com"`},
	{http.MethodPatch, featureTenantPath, `{"is_rate_limit_cluster_wide": true}`, `"is_rate_limit_cluster_wide":true`},
	{http.MethodPost, featureTenantPath + "/tokens", `{"name": "build"}`, `"name":"build"`},
	{http.MethodPost, "/v1/tokens", `{"prefix": "feature/", "operations": ["read"], "ttl": 60}`, `"token":`},
	{http.MethodPost, "/v1/keys/feature/counter?increment=0", "", `"value":0`},
	{http.MethodPost, "/v1/atomic", `{"puts": [{"key": "feature/last", "value": "7"}]}`, `"version":`},
	{http.MethodGet, "/v1/keys?prefix=feature/&reverse=true&limit=1", "", `"key":"feature/last"`},
	{http.MethodGet, "/v1/versions?key=feature/last", "", `"version":`},
	feedCall,
	{http.MethodGet, requestCountsTarget, "", `"requests":`},
}

func (s *scenario) sendFeatureCall(gateway string, call featureCall) (status int, content string) {
	token := s.Token
	if strings.HasPrefix(call.target, "/v1/admin/") {
		token = s.Admin.Token
	}
	status, body := s.sendUnrecorded(call.method, "http://"+s.GetNode(gateway).Address+call.target, token, []byte(call.body))
	return status, string(body)
}

// requireRefusedFeatures expects that no call takes effect or is ignored, and that upgraded nodes name the feature level.
func (s *scenario) requireRefusedFeatures(upgradedNames []string) {
	hasOldControlNode := slices.ContainsFunc(s.ListNodes(testcluster.Control), func(name string) bool { return !slices.Contains(upgradedNames, name) })
	for _, gateway := range s.ListNodes(testcluster.Gateway) {
		for _, call := range featureCalls {
			isUpgraded := slices.Contains(upgradedNames, gateway)
			if !isUpgraded && call.target == requestCountsTarget {
				continue
			}
			var status int
			var content string
			s.WaitUntil("an answer to "+call.target, func(context.Context) error {
				if status, content = s.sendFeatureCall(gateway, call); status == 0 || status >= http.StatusInternalServerError {
					return fmt.Errorf("status is %d: %s", status, content)
				}
				return nil
			})
			description := fmt.Sprintf("gateway=%s call=%v status=%d body=%s", gateway, call, status, content)
			require.GreaterOrEqual(s.t, status, http.StatusBadRequest, description)
			if isUpgraded && (!hasOldControlNode || !strings.HasPrefix(call.target, "/v1/admin/")) {
				require.Equal(s.t, http.StatusConflict, status, description)
				require.Regexp(s.t, "feature level|atomic_writes_disabled", content, description)
			}
		}
	}
}

// waitForFeatures allows for a gateway that has not yet received the level or a setting.
func (s *scenario) waitForFeatures(calls ...featureCall) {
	for _, gateway := range s.ListNodes(testcluster.Gateway) {
		for _, call := range calls {
			s.WaitUntil(fmt.Sprintf("%s serves %v", gateway, call), func(context.Context) error {
				if status, content := s.sendFeatureCall(gateway, call); status/100 != 2 || !strings.Contains(content, call.expectedText) {
					return fmt.Errorf("status is %d: %s", status, content)
				}
				return nil
			})
		}
	}
}
