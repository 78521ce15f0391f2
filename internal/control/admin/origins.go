package admin

import (
	"regexp"
	"strings"
	"sync"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/root"
)

// maxOriginListBytes keeps a tenant's record within the size that the directory assumes.
const maxOriginListBytes = 2048

// getOriginPattern matches an origin as browsers serialize it. Gateways compare the bytes, so no other form would ever match.
var getOriginPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^[a-z][a-z0-9+.-]*://([a-z0-9_.-]+|\[[0-9a-f:]+\])(:[1-9][0-9]{0,4})?$`)
})

func hasDefaultPort(origin string) bool {
	return strings.HasPrefix(origin, "http:") && strings.HasSuffix(origin, ":80") || strings.HasPrefix(origin, "https:") && strings.HasSuffix(origin, ":443")
}

// checkOrigins precedes the proposal of a tenant's allowed_origins.
func (c *call) checkOrigins(origins []string) error {
	for _, origin := range origins {
		if origin != clustermap.AnyOrigin && (!getOriginPattern().MatchString(origin) || hasDefaultPort(origin)) {
			return root.Refuse(root.ReasonInvalid, "allowed_origins has %.140q; expected * or an origin such as https://app.example.com, "+
				"in lower case, and without a path or a default port", origin)
		}
	}
	switch size := len(strings.Join(origins, ",")); {
	case size == 0:
		return nil
	case size > maxOriginListBytes:
		return root.Refuse(root.ReasonInvalid, "allowed_origins is %d bytes; the limit is %d", size, maxOriginListBytes)
	case !c.state.Map.HasFeatureLevel(release.FeatureLevel3):
		return root.Refuse(root.ReasonConflict, "feature level is %d, and allowed_origins needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	return checkCapacityForTenant(c.state.Tenants.GetSize())
}
