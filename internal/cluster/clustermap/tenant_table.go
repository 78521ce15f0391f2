package clustermap

import (
	"crypto/sha256"
	"fmt"
	"sort"
	"strings"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// tenantTable holds encoded tenant records. It has no pointer per tenant, because tracing 40,000 decoded
// records took most of each garbage collection, and so set the p99 of gets.
type tenantTable struct {
	text   strings.Builder // append-only, so substrings stay valid
	byID   map[uint64]textSpan
	byName map[[sha256.Size]byte]uint64 // the ids of active tenants
	grants map[TokenHash]storedGrant
	// accounts has the active tenants, for the requests that name one by its id.
	accounts map[uint64]storedAccount
	origins  originTable
	// history lists records by version, superseded ones and removals included, so that a delta needs no full scan.
	history []tenantVersion
	// history has every removal after minBaseVersion. lastRemovalVersion is at least the version of any removal.
	minBaseVersion, lastRemovalVersion uint64
	// recordBytes is the size of the current records.
	recordBytes int
}

type textSpan struct{ start, end int }

type tenantVersion struct {
	tenantID, version uint64
	record            textSpan // empty for a removal
}

type storedAccount struct {
	tenantID, quotaBytes                uint64
	name                                textSpan
	requestsPerSecond                   uint32
	isOverQuota, isRateLimitClusterWide bool
}

type storedGrant struct {
	storedAccount
	tokenID            textSpan
	isReadOnly, isEdge bool
}

func newTenantTable(minBaseVersion uint64) *tenantTable {
	return &tenantTable{
		byID: map[uint64]textSpan{}, byName: map[[sha256.Size]byte]uint64{}, grants: map[TokenHash]storedGrant{},
		accounts: map[uint64]storedAccount{}, origins: originTable{}, minBaseVersion: minBaseVersion, lastRemovalVersion: minBaseVersion,
	}
}

func hashName(name string) [sha256.Size]byte { return sha256.Sum256([]byte(name)) }

func (t *tenantTable) appendText(text string) textSpan {
	t.text.WriteString(text)
	return textSpan{t.text.Len() - len(text), t.text.Len()}
}

func (t *tenantTable) getText(span textSpan) string { return t.text.String()[span.start:span.end] }

func (t *tenantTable) findGrant(hash TokenHash) (Grant, bool) {
	stored, ok := t.grants[hash]
	return Grant{t.decodeAccount(stored.storedAccount), t.getText(stored.tokenID), stored.isReadOnly, stored.isEdge, nil}, ok
}

func (t *tenantTable) decodeAccount(stored storedAccount) Account {
	return Account{
		stored.tenantID, t.getText(stored.name), stored.quotaBytes, stored.requestsPerSecond, stored.isOverQuota, stored.isRateLimitClusterWide,
	}
}

func (t *tenantTable) findTenant(id uint64) *wire.Tenant {
	record, ok := t.byID[id]
	if !ok {
		return nil
	}
	tenant := &wire.Tenant{}
	if err := tenant.UnmarshalVT([]byte(t.getText(record))); err != nil {
		panic(fmt.Sprintf("the record of tenant %016x cannot be decoded: %v", id, err))
	}
	return tenant
}

func (t *tenantTable) replaceTenant(tenant *wire.Tenant) {
	previous := t.findTenant(tenant.Id)
	if name := hashName(previous.GetName()); previous != nil && t.byName[name] == tenant.Id {
		delete(t.byName, name)
	}
	var tokens []*wire.Token
	delete(t.accounts, tenant.Id)
	t.origins.removeTenant(previous)
	if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE {
		t.byName[hashName(tenant.Name)], tokens = tenant.Id, tenant.Tokens
		t.origins.addTenant(tenant)
		t.accounts[tenant.Id] = storedAccount{
			tenant.Id, tenant.QuotaBytes, t.appendText(tenant.Name), tenant.RequestsPerSecond, tenant.IsOverQuota, tenant.IsRateLimitClusterWide,
		}
	}
	t.replaceGrants(previous.GetTokens(), tokens, t.accounts[tenant.Id])
	t.recordBytes -= len(t.getText(t.byID[tenant.Id]))
	if tenant.State == wire.TenantState_TENANT_STATE_PURGED {
		delete(t.byID, tenant.Id)
		t.lastRemovalVersion = max(t.lastRemovalVersion, tenant.ModifiedVersion)
	} else {
		encoded, _ := tenant.MarshalVT() // cannot fail
		t.byID[tenant.Id] = t.appendText(string(encoded))
		t.recordBytes += len(encoded)
	}
	t.history = append(t.history, tenantVersion{tenant.Id, tenant.ModifiedVersion, t.byID[tenant.Id]})
}

func (t *tenantTable) replaceGrants(previous, current []*wire.Token, account storedAccount) {
	for _, token := range previous {
		delete(t.grants, TokenHash(token.Hash))
	}
	for _, token := range current {
		t.grants[TokenHash(token.Hash)] = storedGrant{account, t.appendText(token.Id), token.IsReadOnly && !token.IsEdge, token.IsEdge}
	}
}

// selectChanged includes removals unless baseVersion is 0.
func (t *tenantTable) selectChanged(baseVersion uint64) (changed []*wire.Tenant) {
	first := sort.Search(len(t.history), func(index int) bool { return t.history[index].version > baseVersion })
	for _, entry := range t.history[first:] {
		switch isRemoval := entry.record == (textSpan{}); {
		case isRemoval && baseVersion > 0:
			changed = append(changed, &wire.Tenant{Id: entry.tenantID, State: wire.TenantState_TENANT_STATE_PURGED, ModifiedVersion: entry.version})
		case !isRemoval && t.byID[entry.tenantID] == entry.record:
			changed = append(changed, t.findTenant(entry.tenantID))
		}
	}
	return changed
}

// compact returns a table without superseded records, removals and admin tokens.
func (t *tenantTable) compact() *tenantTable {
	compacted := newTenantTable(t.lastRemovalVersion)
	for _, tenant := range t.selectChanged(0) {
		compacted.replaceTenant(tenant)
	}
	return compacted
}
