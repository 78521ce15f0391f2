// Package rpctransport carries the frames of a consensus host over package rpc.
package rpctransport

import (
	"log/slog"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/control/consensus"
)

// frame is an rpc message whose encoding is the bytes themselves.
type frame []byte

func (f *frame) SizeVT() int { return len(*f) }

func (f *frame) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, *f), nil
}

func (f *frame) UnmarshalVTUnsafe(source []byte) error {
	*f = source
	return nil
}

var (
	deliverFrame     = rpc.NewMethod[frame, frame](10, "DeliverConsensusFrame", rpc.LaneControl, rpc.FromControl)
	deliverBulkFrame = deliverFrame.On(rpc.LaneBulk)
)

// Transport implements consensus.Transport.
type Transport struct {
	client  *rpc.Client
	resolve func(nodeID uint32) (address string, ok bool)
}

// New returns a transport that looks up addresses with resolve. resolve is called for every frame
// while the host holds its lock, so it must be fast and must not call the host.
func New(client *rpc.Client, resolve func(nodeID uint32) (address string, ok bool)) *Transport {
	return &Transport{client, resolve}
}

// Send queues data on the control lane.
func (t *Transport) Send(nodeID uint32, data []byte) { t.send(deliverFrame.Send, nodeID, data) }

// SendBulk queues data on the bulk lane.
func (t *Transport) SendBulk(nodeID uint32, data []byte) { t.send(deliverBulkFrame.Send, nodeID, data) }

func (t *Transport) send(send func(*rpc.Client, rpc.Target, *frame) error, nodeID uint32, data frame) {
	if address, ok := t.resolve(nodeID); ok {
		_ = send(t.client, rpc.Target{Address: address, NodeID: nodeID}, &data) // The protocol repeats lost frames.
	}
}

// Register passes the frames that server receives from control nodes to host.
func Register(server *rpc.Server, host *consensus.Host) {
	deliverFrame.HandleInline(server, func(peer *credentials.Identity, data *frame, _ func(*frame, error)) {
		if err := host.Deliver(peer.NodeID, *data); err != nil {
			slog.Warn("dropped a consensus frame", "error", err)
		}
	})
}
