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
// It returns the names of the tenants that may share each title for that reason.
func (r *restoreRun) replaceReusedTitles(selected []*wire.Tenant, targetIDs map[uint64]uint64, savedCatalog, currentCatalog *admin.Catalog,
) (namesByTitle map[string][]string, err error) {
	_, saved, savedErr := decodeCatalog(savedCatalog, nil)
	_, current, err := decodeCatalog(currentCatalog, savedErr)
	if err != nil {
		return nil, err
	}
	savedTitles, isReused, isUsed := map[string]string{}, map[string]bool{}, map[string]bool{}
	isRenamed := cmp.Or(r.TargetTenant, r.Tenant) != r.Tenant // Its title is then not from the backup.
	namesByTitle = map[string][]string{}
	for _, tenant := range saved.Tenants {
		title := getTitle(tenant)
		savedTitles[tenant.Name] = title
		if !isRenamed {
			namesByTitle[title] = append(namesByTitle[title], tenant.Name)
		}
	}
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
			delete(namesByTitle, tenant.Title)
			r.meter.printMessage("another tenant has the title %q, so tenant %q gets the title %q", title, tenant.Name, tenant.Title)
		}
	}
	return namesByTitle, nil
}
