package root

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const maxTokens = 64

// Tenants is the tenant directory, with an index of the tenants that need periodic work. It is safe
// for concurrent use.
type Tenants struct {
	*clustermap.Tenants

	mutex     sync.Mutex
	monitored map[uint64]*wire.Tenant
	titles    titleIndex
}

func newTenants() *Tenants {
	return &Tenants{Tenants: clustermap.NewTenants(), monitored: map[uint64]*wire.Tenant{}, titles: titleIndex{map[uint64]string{}, map[string]int{}}}
}

func (t *Tenants) merge(header *Header, baseVersion uint64, changed []*wire.Tenant) {
	delta := &wire.TenantDelta{
		BaseVersion: baseVersion, Version: header.TenantVersion, Tenants: changed, AdminTokens: header.AdminTokens, TokenSecret: header.TokenSecret,
	}
	if err := t.Apply(delta); err != nil {
		panic(fmt.Sprintf("the root group's own tenant delta was refused: %v", err))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, tenant := range changed {
		t.titles.updateTenant(tenant)
		if tenant.State == wire.TenantState_TENANT_STATE_PURGED || tenant.State == wire.TenantState_TENANT_STATE_ACTIVE && tenant.QuotaBytes == 0 && tenant.HistorySeconds == 0 {
			delete(t.monitored, tenant.Id)
		} else {
			t.monitored[tenant.Id] = tenant
		}
	}
}

// ListMonitored returns the tenants that have a quota or a history, or await their purge, in no particular order.
func (t *Tenants) ListMonitored() []*wire.Tenant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.monitored))
}

// ListDueForPurge returns the tenants to purge, in the order of their deletion. Otherwise the purge of a tenant would
// let its name select an earlier one.
func (s *State) ListDueForPurge(clockMs int64) []*wire.Tenant {
	due := slices.DeleteFunc(s.Tenants.ListMonitored(), func(tenant *wire.Tenant) bool {
		isDue := tenant.State == wire.TenantState_TENANT_STATE_DELETED && s.GetRetentionRemainingMs(tenant, clockMs) == 0
		return !isDue && tenant.State != wire.TenantState_TENANT_STATE_PURGING
	})
	slices.SortFunc(due, func(a, b *wire.Tenant) int { return cmp.Compare(a.DeletedAtMs, b.DeletedAtMs) })
	return due
}

// FindDeleted returns the most recently deleted tenant with that name that can be restored, or nil.
func (t *Tenants) FindDeleted(name string) (found *wire.Tenant) {
	for _, tenant := range t.ListMonitored() {
		if tenant.Name == name && tenant.State == wire.TenantState_TENANT_STATE_DELETED && (found == nil || tenant.DeletedAtMs > found.DeletedAtMs) {
			found = tenant
		}
	}
	return found
}

// GetRetentionRemainingMs returns the time until a deleted tenant may be purged, given the root group's clock.
func (s *State) GetRetentionRemainingMs(tenant *wire.Tenant, clockMs int64) int64 {
	return max(0, int64(s.Map.Settings.TenantRetentionMs)-(clockMs-tenant.DeletedAtMs))
}

func compareTenants(a, b *wire.Tenant) int {
	return cmp.Or(cmp.Compare(a.ModifiedVersion, b.ModifiedVersion), cmp.Compare(a.Id, b.Id))
}

// publishTenants starts a version of the directory with the changed records and the header's admin tokens.
func (t *transaction) publishTenants(changed ...*wire.Tenant) {
	t.publishTenantDelta(t.Header.TenantVersion, changed)
}

// publishTenantDelta with baseVersion 0 takes all records, and makes every follower replace its directory.
func (t *transaction) publishTenantDelta(baseVersion uint64, changed []*wire.Tenant) {
	t.Header.TenantVersion++
	for _, tenant := range changed {
		tenant.ModifiedVersion = t.Header.TenantVersion
	}
	t.Tenants.merge(t.Header, baseVersion, changed)
	t.changedTenants = append(t.changedTenants, changed...)
}

// reissueTenants gives the whole directory the next version, so that it replaces every older copy.
func (t *transaction) reissueTenants() {
	tenants := t.Tenants.BuildDelta(0).Tenants
	// The order of the history depends on when a replica last restored its state.
	slices.SortFunc(tenants, compareTenants)
	t.publishTenantDelta(0, tenants)
}

func (t *transaction) createTenant(tenant *wire.Tenant) error {
	tenant, serial := tenant.CloneVT(), t.Header.LastTenantSerial
	if tenant.Id == 0 { // Only the earliest logs of format version 1 name the id.
		serial++
		tenant.Id = wire.MakeTenantID(tenant.Nonce, serial)
	}
	switch {
	case t.Tenants.FindByName(tenant.Name) != nil:
		return Refuse(ReasonConflict, "tenant %q already exists", tenant.Name)
	case t.Tenants.FindByID(tenant.Id) != nil:
		return Refuse(ReasonConflict, "tenant id %016x is already in use", tenant.Id)
	case serial > wire.MaxTenantSerial:
		return Refuse(ReasonConflict, "the tenant's serial number is %d; the limit is %d", serial, uint64(wire.MaxTenantSerial))
	}
	t.Header.LastTenantSerial = serial
	t.publishTenants(tenant)
	return nil
}

func (t *transaction) copyActiveTenant(tenantID uint64) (*wire.Tenant, error) {
	tenant := t.Tenants.FindByID(tenantID)
	if tenant == nil || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
		return nil, Refuse(ReasonNotFound, "no active tenant has id %016x", tenantID)
	}
	return tenant, nil
}

func (t *transaction) updateTenant(command *UpdateTenant) error {
	tenant, err := t.copyActiveTenant(command.TenantId)
	if err != nil {
		return err
	}
	isQuotaRaised := command.GetQuotaBytes() > tenant.QuotaBytes && t.HasFeatureLevel(release.FeatureLevel2)
	assignIfSet(&tenant.RequestsPerSecond, command.RequestsPerSecond)
	assignIfSet(&tenant.IsRateLimitClusterWide, command.IsRateLimitClusterWide)
	assignIfSet(&tenant.HistorySeconds, command.HistorySeconds)
	assignIfSet(&tenant.Title, command.Title)
	assignIfSet(&tenant.HasAtomicWrites, command.HasAtomicWrites)
	assignIfSet(&tenant.QuotaBytes, command.QuotaBytes)
	if command.AllowedOrigins != nil {
		tenant.AllowedOrigins = command.AllowedOrigins.Origins
	}
	if command.ValueBytes != nil || tenant.QuotaBytes == 0 || isQuotaRaised {
		tenant.IsOverQuota = IsOverQuota(tenant, command.GetValueBytes())
	}
	t.publishTenants(tenant)
	return nil
}

// IsOverQuota reports whether a tenant with chargedBytes has reached its quota.
func IsOverQuota(tenant *wire.Tenant, chargedBytes uint64) bool {
	return tenant.QuotaBytes > 0 && chargedBytes >= tenant.QuotaBytes
}

func (t *transaction) setTenantState(command *SetTenantState) error {
	tenant := t.Tenants.FindByID(command.TenantId)
	if tenant == nil {
		return Refuse(ReasonNotFound, "no tenant has id %016x", command.TenantId)
	}
	if tenant.State == command.State {
		return nil
	}
	if err := t.checkTenantTransition(tenant, command); err != nil {
		return err
	}
	tenant.State = command.State
	switch tenant.State {
	case wire.TenantState_TENANT_STATE_DELETED:
		tenant.DeletedAtMs = t.Header.ClockMs
	case wire.TenantState_TENANT_STATE_PURGING:
		tenant.Tokens = nil
	case wire.TenantState_TENANT_STATE_PURGED:
		t.Requests.removeTenant(tenant.Id)
	case wire.TenantState_TENANT_STATE_ACTIVE:
		tenant.DeletedAtMs = 0
	}
	t.publishTenants(tenant)
	return nil
}

// checkTenantTransition permits active to deleted and back, and deleted to purging to purged. No index
// group gets a tombstone before the state is purging, so a restore never races a purge.
func (t *transaction) checkTenantTransition(tenant *wire.Tenant, command *SetTenantState) error {
	from, to := tenant.State, command.State
	switch {
	case from == wire.TenantState_TENANT_STATE_ACTIVE && to == wire.TenantState_TENANT_STATE_DELETED:
		return nil
	case from == wire.TenantState_TENANT_STATE_DELETED && to == wire.TenantState_TENANT_STATE_ACTIVE:
		if t.Tenants.FindByName(tenant.Name) != nil {
			return Refuse(ReasonConflict, "another tenant is now named %q", tenant.Name)
		}
		return nil
	case from == wire.TenantState_TENANT_STATE_DELETED && to == wire.TenantState_TENANT_STATE_PURGING:
		isRequested := command.EndsRetention && t.HasFeatureLevel(release.FeatureLevel3)
		if remaining := t.GetRetentionRemainingMs(tenant, t.Header.ClockMs); remaining > 0 && !isRequested {
			return Refuse(ReasonConflict, "tenant %q is retained for another %d ms", tenant.Name, remaining)
		}
		return nil
	case from == wire.TenantState_TENANT_STATE_PURGING && to == wire.TenantState_TENANT_STATE_PURGED:
		return t.requireAllIndexGroups(command.GroupIds)
	}
	return Refuse(ReasonConflict, "tenant %q cannot change from %s to %s", tenant.Name, from, to)
}

// editTokens replaces a tenant's tokens, or with tenantID 0 the admin tokens, by the result of edit.
func (t *transaction) editTokens(tenantID uint64, edit func([]*wire.Token) ([]*wire.Token, error)) error {
	if tenantID == 0 {
		tokens, err := edit(slices.Clone(t.Header.AdminTokens))
		if err == nil {
			t.Header.AdminTokens = tokens
			t.publishTenants()
		}
		return err
	}
	tenant, err := t.copyActiveTenant(tenantID)
	if err != nil {
		return err
	}
	if tenant.Tokens, err = edit(tenant.Tokens); err == nil {
		t.publishTenants(tenant)
	}
	return err
}

func findToken(tokens []*wire.Token, tokenID string) int {
	return slices.IndexFunc(tokens, func(token *wire.Token) bool { return token.Id == tokenID })
}

func (t *transaction) addToken(command *AddToken) error {
	return t.editTokens(command.TenantId, func(tokens []*wire.Token) ([]*wire.Token, error) {
		switch {
		case findToken(tokens, command.Token.Id) >= 0:
			return tokens, nil
		case len(tokens) >= maxTokens:
			return nil, Refuse(ReasonConflict, "there are %d tokens, which is the limit; revoke one first", len(tokens))
		}
		return append(tokens, command.Token), nil
	})
}

func (t *transaction) revokeToken(command *RevokeToken) error {
	return t.editTokens(command.TenantId, func(tokens []*wire.Token) ([]*wire.Token, error) {
		index := findToken(tokens, command.TokenId)
		if index < 0 {
			return nil, Refuse(ReasonNotFound, "no token has id %q", command.TokenId)
		}
		hash := tokens[index].Hash // A restore may have stored it under several ids.
		tokens = slices.DeleteFunc(tokens, func(token *wire.Token) bool {
			return token.Id == command.TokenId || t.HasFeatureLevel(release.FeatureLevel2) && bytes.Equal(token.Hash, hash)
		})
		if command.TenantId == 0 && !slices.ContainsFunc(tokens, func(token *wire.Token) bool { return !token.IsReadOnly }) {
			return nil, Refuse(ReasonConflict, "token %q is the last admin token; create another first", command.TokenId)
		}
		return tokens, nil
	})
}

func (t *transaction) setTokenSecret(command *SetTokenSecret) {
	if command.IsRotation || len(t.Header.TokenSecret) == 0 {
		t.Header.TokenSecret = command.Secret
		t.publishTenants()
	}
}

// IsDirectoryChange reports whether the command concerns tenants or tokens.
func (c *Command) IsDirectoryChange() bool {
	switch c.Kind.(type) {
	case *Command_CreateTenant, *Command_UpdateTenant, *Command_SetTenantState, *Command_AddToken, *Command_RevokeToken, *Command_SetTokenSecret:
		return true
	}
	return false
}
