package backup

import (
	"cmp"
	"fmt"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func getTitle(tenant *wire.Tenant) string { return cmp.Or(tenant.Title, tenant.Name) }

// replaceReusedTitles gives an unused title to each selected tenant that is not in targetIDs and whose title a current
// tenant has. Duplicates that the backup itself has are restored, because releases below feature level 2 permitted them.
func (r *restoreRun) replaceReusedTitles(selected []*wire.Tenant, targetIDs map[uint64]uint64, savedCatalog, currentCatalog *admin.Catalog) error {
	_, saved, savedErr := decodeCatalog(savedCatalog, nil)
	_, current, err := decodeCatalog(currentCatalog, savedErr)
	if err != nil {
		return err
	}
	savedTitles, isReused, isUsed := map[string]string{}, map[string]bool{}, map[string]bool{}
	for _, tenant := range saved.Tenants {
		savedTitles[tenant.Name] = getTitle(tenant)
	}
	isRenamed := cmp.Or(r.TargetTenant, r.Tenant) != r.Tenant // Its title is then not from the backup.
	for _, tenant := range current.Tenants {
		title := getTitle(tenant)
		isUsed[title] = true
		isReused[title] = isReused[title] || isRenamed || title != savedTitles[tenant.Name]
	}
	for _, tenant := range selected {
		isUsed[getTitle(tenant)] = true
	}
	for _, tenant := range selected {
		if title := getTitle(tenant); targetIDs[tenant.Id] == 0 && isReused[title] {
			tenant.Title = tenant.Name + " (restored)"
			for number := 2; isUsed[tenant.Title]; number++ {
				tenant.Title = fmt.Sprintf("%s (restored %d)", tenant.Name, number)
			}
			r.meter.printMessage("another tenant has the title %q, so tenant %q gets the title %q", title, tenant.Name, tenant.Title)
		}
	}
	return nil
}
