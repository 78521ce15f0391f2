package simulation

import (
	"bytes"
	"math"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// runScopedClient sends each request with the grant of a scoped token for its own key, another key or all keys.
// The simulation has no tenant directory, so it neither signs nor revokes a token.
func (c *clientProcess) runScopedClient() {
	for {
		if c.sleepFor(c.drawDuration(maxThinkTime)); !c.history.isLoadEnabled {
			continue
		}
		key := c.pickKey()
		scopeKey := pickElement(c.world, [][]byte{key, c.pickKey(), nil})
		c.scope = &clustermap.Scope{
			IsPrefix: scopeKey == nil, Actions: inflight.ActionRead | inflight.ActionWrite | inflight.ActionDelete,
			MaxValueBytes: math.MaxInt32, ExpiresAt: math.MaxUint32,
		}
		if scopeKey != nil {
			c.scope.Key = string(scopeKey[wire.TenantIDSize:])
		}
		isInScope := scopeKey == nil || bytes.Equal(scopeKey, key)
		if c.drawChance(0.5) {
			if _, err := c.executeGet(key, true); err == nil && !isInScope {
				c.reportViolation(TokenScope, "a token for key %q read key %q", scopeKey, key)
			}
			continue
		}
		write := c.drawWrite(key)
		if c.executeWrite(write, nil); isInScope && !write.isByHash && (write.sourceKey == nil || scopeKey == nil) {
			c.recordEvent("scoped write " + string(write.outcome))
		} else if write.outcome == outcomeUnknown || write.outcome == outcomeRefused {
			write.outcome = outcomeRefused // checkPut then finds any effect.
			c.recordEvent("write out of scope")
		} else {
			c.reportViolation(TokenScope, "a token for key %q was accepted for %s", scopeKey, write)
		}
	}
}

// restrictRequest replaces the tenant's grant before serve runs.
func restrictRequest(tenantID uint64, scope *clustermap.Scope, serve requestHandler) requestHandler {
	return func(core *gateway.Gateway, request *gateway.Operation, key []byte) error {
		_, _ = request.AcceptGrant(request.ShareGrant(clustermap.Grant{Tenant: clustermap.Account{ID: tenantID}, Scope: scope})) // as in runRequest
		return serve(core, request, key)
	}
}
