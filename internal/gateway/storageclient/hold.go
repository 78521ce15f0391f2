package storageclient

import (
	"cmp"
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
	// maxHoldLateness is well below the 1 s between an epoch and its fence, which precedes a collection.
	maxHoldLateness = 500 * time.Millisecond
)

// Hold keeps storage nodes from collecting the body of a download, although its key is replaced.
type Hold struct {
	client     *Client
	hash       body.Hash
	downloadID uint64
	dueAt      time.Time

	mutex       sync.Mutex
	timer       *time.Timer
	firstSentAt time.Time
	isReleased  bool
}

// StartHold holds the body from delay on, until Release. It waits for no node.
func (c *Client) StartHold(hash body.Hash, delay time.Duration) *Hold {
	h := &Hold{client: c, hash: hash, downloadID: rand.Uint64(), dueAt: time.Now().Add(delay)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(delay, h.renew)
	return h
}

func (h *Hold) renew() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isReleased {
		h.firstSentAt = cmp.Or(h.firstSentAt, time.Now())
		h.sendDuration(holdDuration)
		h.timer.Reset(holdRenewalInterval)
	}
}

// IsLate reports whether a pause of this process has delayed the first request, so that the body may have been collected.
func (h *Hold) IsLate() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return cmp.Or(h.firstSentAt, time.Now()).Sub(h.dueAt) > maxHoldLateness
}

// Release ends the hold. On a node that misses the request, it expires.
func (h *Hold) Release() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReleased = true
	if h.timer.Stop(); !h.firstSentAt.IsZero() {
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
