package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// checkTokenOwners refuses at the start what the import of the tokens would refuse at the end. A new tenant would by
// then have taken the name of the deleted one, whose deletion could no longer be undone.
func (c Cluster) checkTokenOwners(ctx context.Context, selected []*wire.Tenant) error {
	current, err := c.Admin.ListTenants(ctx)
	if err != nil {
		return err
	}
	deletedTokens := map[string][]admin.Token{}
	for _, tenant := range current.Tenants {
		if tenant.State == admin.TenantDeleted {
			deletedTokens[tenant.Name] = append(deletedTokens[tenant.Name], tenant.Tokens...)
		}
	}
	for _, saved := range selected {
		for _, token := range deletedTokens[saved.Name] {
			if slices.ContainsFunc(saved.Tokens, func(other *wire.Token) bool { return other.Id == token.ID }) {
				return fmt.Errorf("token %s belongs to the deleted tenant %q until its purge; "+
					"run `certkv tenant restore %[2]s` first, or omit --tokens", token.ID, saved.Name)
			}
		}
	}
	return nil
}
