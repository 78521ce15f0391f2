package admin

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	generationTimeout      = 5 * time.Second
	generationPollInterval = 20 * time.Millisecond
)

func getCatalog(c *call) (int, any, error) {
	directory := c.state.Tenants.BuildDelta(0)
	directory.TokenSecret = nil // With it and the tokens' hashes, the reader of a backup could sign scoped tokens.
	directory.Tenants = slices.DeleteFunc(directory.Tenants, func(tenant *wire.Tenant) bool {
		return tenant.State != wire.TenantState_TENANT_STATE_ACTIVE
	})
	encoded, err := directory.MarshalVT()
	return http.StatusOK, api.Catalog{
		ClusterID: c.credentials.Identity.ClusterID.String(), Generation: wire.GetRecoveryGeneration(c.state.Map.Epoch),
		Settings: describeSettings(c.state.Map.Settings), FeatureLevel: c.state.Map.Settings.GetFeatureLevel(), Directory: encoded,
	}, err
}

func raiseGeneration(c *call) (int, any, error) {
	var request api.RaiseGenerationRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	// A restored root group must not overtake the newest disks.
	if current := c.state.Map; current.History.GetMismatch() == nil && current.AwaitsConfirmation() {
		return 0, nil, &httpError{http.StatusServiceUnavailable, "unavailable", "the storage nodes have not confirmed the control nodes' history; start them"}
	}
	if err := c.propose(&root.Command{Kind: &root.Command_RaiseGeneration{RaiseGeneration: request.Generation}}); err != nil {
		return 0, nil, err
	}
	for deadline := time.Now().Add(generationTimeout); ; c.state = c.leader.GetState() {
		problems := c.listRouteProblems()
		if len(problems) == 0 {
			return http.StatusNoContent, nil, nil
		}
		if time.Now().After(deadline) {
			return 0, nil, &httpError{http.StatusServiceUnavailable, "unavailable", "not every index group has the new versions yet: " + problems[0]}
		}
		time.Sleep(generationPollInterval)
	}
}

func importDirectory(c *call) (int, any, error) {
	var request api.ImportDirectoryRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	directory := &wire.TenantDelta{}
	if err := wire.DecodeKnown(directory, request.Directory); err != nil {
		return 0, nil, root.Refuse(root.ReasonInvalid, "directory: %v", err)
	}
	if len(request.TitleSharers) > 0 && !request.RequiresUniqueTitles {
		return 0, nil, root.Refuse(root.ReasonInvalid, "title_sharers needs requires_unique_titles")
	}
	if request.RequiresUniqueTitles && !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return 0, nil, root.Refuse(root.ReasonConflict, "feature level is %d, and requires_unique_titles needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	for _, tenant := range directory.Tenants {
		tenantID, err := c.importTenant(tenant, &request)
		if err == nil {
			err = c.importTokens(tenantID, tenant.Tokens)
		}
		if err != nil {
			return 0, nil, err
		}
	}
	return http.StatusNoContent, nil, c.importTokens(0, directory.AdminTokens)
}

// importTenant creates the tenant unless it has an id. The nonce is kept, so a repeated request finds its tenant.
func (c *call) importTenant(saved *wire.Tenant, request *api.ImportDirectoryRequest) (tenantID uint64, err error) {
	if saved.Id != 0 {
		return saved.Id, nil
	}
	if err := c.checkNewTenant(saved); err != nil {
		return 0, err
	}
	tenant := saved.CloneVT()
	tenant.Tokens, tenant.IsOverQuota, tenant.State = nil, false, wire.TenantState_TENANT_STATE_ACTIVE
	if err = checkCapacityForTenant(c.state.Tenants.GetSize()); err == nil {
		err = c.propose(&root.Command{
			RequiresUniqueTitle: request.RequiresUniqueTitles, TitleSharers: request.TitleSharers,
			Kind: &root.Command_CreateTenant{CreateTenant: tenant},
		})
	}
	if created := c.state.Tenants.FindByName(tenant.Name); created != nil && created.Nonce == tenant.Nonce {
		return created.Id, c.confirmNameChange(tenant.Name, nil)
	}
	if err == nil {
		err = root.Refuse(root.ReasonConflict, "tenant %q was deleted during its import", tenant.Name)
	}
	return 0, err
}

// importTokens takes tenantID 0 for admin tokens.
func (c *call) importTokens(tenantID uint64, tokens []*wire.Token) error {
	for _, token := range tokens {
		if size := len(clustermap.TokenHash{}); len(token.Hash) != size || token.Id == "" {
			return root.Refuse(root.ReasonInvalid, "token %q has a hash of %d bytes; expected an id and %d bytes", token.Id, len(token.Hash), size)
		}
		if err := c.checkToken(token, tenantID); err != nil {
			return err
		}
		if c.hasOtherOwner(token, tenantID) {
			return root.Refuse(root.ReasonConflict, "token %s belongs to another tenant, which is active or awaits its purge", token.Id)
		}
		if err := checkCapacityForToken(c.state.Tenants.GetSize()); err != nil && tenantID != 0 {
			return err
		}
		c.assignFreeID(token, tenantID)
		add := &root.AddToken{TenantId: tenantID, Token: token}
		if err := c.propose(&root.Command{Kind: &root.Command_AddToken{AddToken: add}}); err != nil {
			return err
		}
	}
	return nil
}

// assignFreeID renames token if another has its id, as the first admin tokens of all clusters do.
// A token that is already stored gets the stored id, so that it is not added again.
func (c *call) assignFreeID(token *wire.Token, tenantID uint64) {
	existing := c.state.Header.AdminTokens
	if tenantID != 0 {
		existing = c.state.Tenants.FindByID(tenantID).GetTokens()
	}
	if index := slices.IndexFunc(existing, func(other *wire.Token) bool { return bytes.Equal(other.Hash, token.Hash) }); index >= 0 {
		token.Id = existing[index].Id
	} else if slices.ContainsFunc(existing, func(other *wire.Token) bool { return other.Id == token.Id }) {
		token.Id = hex.EncodeToString(token.Hash[:tokenIDSize])
	}
}

func (c *call) hasOtherOwner(token *wire.Token, tenantID uint64) bool {
	if grant, isKnown := c.state.Tenants.FindGrant(clustermap.TokenHash(token.Hash)); isKnown {
		return grant.Tenant.ID != tenantID
	}
	// A deleted tenant's tokens work again if the deletion is undone.
	return slices.ContainsFunc(c.state.Tenants.ListMonitored(), func(tenant *wire.Tenant) bool {
		return slices.ContainsFunc(tenant.Tokens, func(other *wire.Token) bool { return bytes.Equal(other.Hash, token.Hash) })
	})
}
