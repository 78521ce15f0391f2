package tenants

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
)

// maxDelegatedCount bounds the requests whose bodies are read before any authentication.
const maxDelegatedCount = 16

// DelegateAuthentication returns nil unless the check of token is left to the control node that answers the request.
// Control nodes that cannot rejoin serve no directory, and only `declare-lost` may end that state. A token that the
// gateway's copy lacks may be revoked, and is not delegated. The caller calls finish after the request.
func (d *Directory) DelegateAuthentication(token []byte, now time.Time) (finish func()) {
	_, isKnown := d.tenants.FindGrant(clustermap.HashToken(token))
	version, _ := d.tenants.Watch()
	if len(token) == 0 || !isKnown && version != 0 || d.nodeContactAt.isWithin(maxControlSilence, now) {
		return nil
	}
	finish = func() { d.delegatedCount.Add(-1) }
	if d.delegatedCount.Add(1) > maxDelegatedCount {
		finish()
		return nil
	}
	return finish
}
