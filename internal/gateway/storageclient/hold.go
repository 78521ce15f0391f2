package storageclient

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// holdDuration bounds how long a killed gateway delays collection.
	holdDuration        = 30 * time.Second
	holdRenewalInterval = 5 * time.Second
)

// Hold keeps storage nodes from collecting the body of a download, although its key is replaced.
type Hold struct {
	client     *Client
	hash       body.Hash
	downloadID uint64

	mutex              sync.Mutex
	timer              *time.Timer
	isSent, isReleased bool
}

// StartHold holds the body from delay on, until Release. It waits for no node.
func (c *Client) StartHold(hash body.Hash, delay time.Duration) *Hold {
	h := &Hold{client: c, hash: hash, downloadID: rand.Uint64()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(delay, h.renew)
	return h
}

func (h *Hold) renew() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isReleased {
		h.isSent = true
		h.sendDuration(holdDuration)
		h.timer.Reset(holdRenewalInterval)
	}
}

// Release ends the hold. On a node that misses the request, it expires.
func (h *Hold) Release() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReleased = true
	if h.timer.Stop(); h.isSent {
		h.sendDuration(0)
	}
}

func (h *Hold) sendDuration(duration time.Duration) {
	current := h.client.Maps.Get()
	if !current.HasFeatureLevel(release.FeatureLevel2) {
		return
	}
	request := &wire.HoldBodyRequest{Hash: h.hash[:], DownloadId: h.downloadID, DurationMs: uint32(duration.Milliseconds())}
	group := current.FindPlacementGroup(h.hash)
	for _, nodeID := range slices.Concat(group.GetMembers(), group.GetPreviousMembers()) {
		wire.HoldBody.Start(h.client.Router.Client, current.GetTarget(nodeID), request, nil, transferTimeout, func(*wire.Empty, error) {})
	}
}
