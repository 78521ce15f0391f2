package storageclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// holdDuration bounds how long a killed gateway delays collection.
	holdDuration        = 30 * time.Second
	holdRenewalInterval = 5 * time.Second
	// maxHoldLateness is well below the 1 s between an epoch and its fence, which precedes a collection.
	maxHoldLateness = 500 * time.Millisecond
	// A node that restarts forgets its holds, and collects nothing until a fence follows its registration. It ignores
	// requests until it has learned of that registration, so a hold is sent at restartSendCount checks in a row.
	restartCheckInterval = 250 * time.Millisecond
	restartSendCount     = 4
)

// Hold keeps storage nodes from collecting the body of a download, although its key is replaced.
type Hold struct {
	client     *Client
	id         body.StorageID
	downloadID uint64
	dueAt      time.Time

	mutex       sync.Mutex
	timer       *time.Timer
	firstSentAt time.Time
	lastSentAt  time.Time
	isReleased  bool
	// registeredEpoch is that of the latest start of a holder. pendingSendCount requests for it are still due.
	registeredEpoch  uint64
	pendingSendCount int
}

// StartHold holds the body from delay on, until Release. It waits for no node.
func (c *Client) StartHold(id body.StorageID, delay time.Duration) *Hold {
	h := &Hold{client: c, id: id, downloadID: rand.Uint64(), dueAt: time.Now().Add(delay)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(delay, h.renew)
	return h
}

func (h *Hold) renew() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isReleased {
		return
	}
	if h.detectRestart() && !h.firstSentAt.IsZero() {
		h.pendingSendCount = restartSendCount
	}
	if now := time.Now(); h.pendingSendCount > 0 || now.Sub(h.lastSentAt) >= holdRenewalInterval {
		h.firstSentAt, h.lastSentAt, h.pendingSendCount = cmp.Or(h.firstSentAt, now), now, max(h.pendingSendCount-1, 0)
		h.sendDuration(holdDuration)
	}
	h.timer.Reset(restartCheckInterval)
}

// detectRestart reports whether a holder has registered since the previous call.
func (h *Hold) detectRestart() bool {
	clusterMap, previousEpoch := h.client.Maps.Get(), h.registeredEpoch
	for _, nodeID := range h.listNodeIDs(clusterMap) {
		h.registeredEpoch = max(h.registeredEpoch, clusterMap.Nodes[nodeID].GetRegisteredEpoch())
	}
	return h.registeredEpoch > previousEpoch
}

func (h *Hold) listNodeIDs(clusterMap *clustermap.Map) []uint32 {
	group := clusterMap.FindPlacementGroup(h.id)
	return slices.Concat(group.GetMembers(), group.GetPreviousMembers())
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
	clusterMap := h.client.Maps.Get()
	request := &wire.HoldBodyRequest{StorageId: h.id[:], DownloadId: h.downloadID, DurationMs: uint32(duration.Milliseconds())}
	for _, nodeID := range h.listNodeIDs(clusterMap) {
		wire.HoldBody.Start(h.client.Router.Client, clusterMap.GetTarget(nodeID), request, nil, transferTimeout, func(*wire.Empty, error) {})
	}
}
