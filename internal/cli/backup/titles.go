package backup

import (
	"cmp"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func getTitle(tenant *wire.Tenant) string { return cmp.Or(tenant.Title, tenant.Name) }

// findReusedTitles returns the titles that the current tenants did not have in the backup. Duplicates that the backup
// itself has are restored, because releases below feature level 2 permitted them.
func findReusedTitles(savedCatalog, currentCatalog *admin.Catalog) (map[string]bool, error) {
	_, saved, savedErr := decodeCatalog(savedCatalog, nil)
	_, current, err := decodeCatalog(currentCatalog, savedErr)
	if err != nil {
		return nil, err
	}
	savedTitles, isReused := map[string]string{}, map[string]bool{}
	for _, tenant := range saved.Tenants {
		savedTitles[tenant.Name] = getTitle(tenant)
	}
	for _, tenant := range current.Tenants {
		if title := getTitle(tenant); title != savedTitles[tenant.Name] {
			isReused[title] = true
		}
	}
	return isReused, nil
}
