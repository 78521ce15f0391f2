package root

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// titleIndex has the titles that active tenants have set.
type titleIndex struct {
	byTenantID map[uint64]string
	// counts exceed 1 for titles from a backup, or from before feature level 2.
	counts map[string]int
}

func (i *titleIndex) updateTenant(tenant *wire.Tenant) {
	if previous, ok := i.byTenantID[tenant.Id]; ok {
		delete(i.byTenantID, tenant.Id)
		if i.counts[previous]--; i.counts[previous] == 0 {
			delete(i.counts, previous)
		}
	}
	if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE && tenant.Title != "" {
		i.byTenantID[tenant.Id] = tenant.Title
		i.counts[tenant.Title]++
	}
}

// hasTitle reports whether an active tenant that is not in exemptNames has title. The name of a tenant without a title
// counts as its title.
func (t *Tenants) hasTitle(title string, exemptNames []string) bool {
	count := 0
	if named := t.FindByName(title); named != nil && named.Title == "" {
		count++
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(exemptNames))) {
		if exempt := t.FindByName(name); exempt != nil && cmp.Or(exempt.Title, exempt.Name) == title {
			count--
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return count+t.titles.counts[title] > 0
}

// checkTitle refuses a command after which a second active tenant would have some title, except for its TitleSharers.
func (t *transaction) checkTitle(command *Command) error {
	if !command.RequiresUniqueTitle {
		return nil
	}
	update := command.GetUpdateTenant()
	tenant := cmp.Or(command.GetCreateTenant(), t.Tenants.FindByID(cmp.Or(update.GetTenantId(), command.GetSetTenantState().GetTenantId())))
	title := cmp.Or(tenant.GetTitle(), tenant.GetName())
	isNew := t.Tenants.FindByName(tenant.GetName()) == nil // Otherwise it is active, or is refused for its name.
	if update != nil {
		previous := title
		title = cmp.Or(update.GetTitle(), tenant.GetName())
		isNew = update.Title != nil && title != previous
	}
	if isNew && t.Tenants.hasTitle(title, command.TitleSharers) {
		return Refuse(ReasonConflict, "a tenant with title %.100q already exists; change its title first", title)
	}
	return nil
}
