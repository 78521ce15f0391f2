package tenants

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

// CanDelegateAuthentication reports whether the check of token is left to the control node that answers the request.
// Control nodes that cannot rejoin serve no directory, and only `declare-lost` may end that state. A token that the
// gateway's copy lacks may be revoked, and is not delegated.
func (d *Directory) CanDelegateAuthentication(token []byte, now time.Time) bool {
	_, isKnown := d.tenants.FindGrant(clustermap.HashToken(token))
	version, _ := d.tenants.Watch()
	return len(token) > 0 && (isKnown || version == 0) && !d.isRecent(&d.nodeContactAt, maxControlSilence, now)
}
