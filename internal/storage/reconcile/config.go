// Package reconcile makes a storage node's copies match the references that the index groups hold:
// it pulls the bodies that are missing and deletes those that nothing needs.
//
// The package starts no goroutine, reads no clock and holds no lock while it waits, except through
// Config. With sequential implementations of those dependencies it is deterministic.
package reconcile

import (
	"context"
	"log/slog"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/pin"
	"github.com/corvane/certkv/internal/storage/segment"
)

// Store holds the node's copies. *segment.Store implements it.
type Store interface {
	// Has reports whether the node has an fsynced copy.
	Has(id body.StorageID) bool
	// FindCopies calls visit for each of count ids for which Has is true.
	FindCopies(count int, getID func(idIndex int) *body.StorageID, visit func(idIndex int, position uint64))
	// List returns the ids with the prefix in ascending order.
	List(prefix body.Prefix) []body.StorageID
	// VisitCopies is List in batches and in no order. It may repeat a copy.
	VisitCopies(prefix body.Prefix, visit func(batch []segment.Copy))
	// PutForRepair returns nil only when every body is fsynced.
	PutForRepair(bodies []segment.Body) error
	Delete(ids []body.StorageID) (deletedCount int, err error)
}

// ReplicaResponse is the response of the replica on the node NodeID.
type ReplicaResponse struct {
	*wire.ListReferencesResponse
	NodeID  uint32
	groupID uint32 // set by the reconciler
}

// ReferenceLister asks replicas what the node must keep.
type ReferenceLister interface {
	// ListReferences returns the answer of one of nodeIDs, which it tries in order, from a snapshot that
	// includes every write committed before the call. nodeIDs is not empty. timeout does not end a response that is arriving.
	ListReferences(ctx context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration) (ReplicaResponse, error)
	// ListHoldings likewise returns the answer of one replica of the root group, and its node.
	ListHoldings(ctx context.Context, nodeIDs []uint32, timeout time.Duration) (*wire.Holdings, uint32, error)
}

// BodySource reads other nodes' copies.
type BodySource interface {
	// FetchBodies returns a node's response and its unverified attachment. timeout does not end a response that is arriving.
	FetchBodies(ctx context.Context, nodeID uint32, request *wire.FetchBodiesRequest, timeout time.Duration) (*wire.FetchBodiesResponse, []byte, error)
	// MatchFingerprints returns the result of that method of the node's Reconciler.
	MatchFingerprints(ctx context.Context, nodeID uint32, request *wire.MatchFingerprintsRequest, timeout time.Duration) (*wire.MatchFingerprintsResponse, error)
}

// Runtime supplies time and parallelism.
type Runtime interface {
	Now() time.Time
	// Sleep reports false if ctx ended first.
	Sleep(ctx context.Context, duration time.Duration) bool
	// RunAll starts task for each index below count, in order and at most limit at a time, and waits for all.
	RunAll(count, limit int, task func(index int))
}

// Config holds the dependencies of a Reconciler. All but CPUThrottle are required.
type Config struct {
	NodeID uint32
	// GetMap returns the newest map. Its epoch never decreases.
	GetMap  func() *clustermap.Map
	Store   Store
	History HistoryRecord
	// Pins is the table in which the node pins a body before it issues a receipt.
	Pins    *pin.Table
	Lister  ReferenceLister
	Source  BodySource
	Runtime Runtime
	// Throttle blocks until the node may pull byteCount bytes.
	Throttle func(ctx context.Context, priority budget.Priority, byteCount int) error
	// CPUThrottle slows the comparison of lists.
	CPUThrottle *pace.Throttle
	Logger      *slog.Logger
}
