package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/wire"
)

var matchMethod = newBlockingMethod(serveMatch)

// newReceiptVerifier has one of two further keys first, as during a rotation, so that index groups differ in their fingerprint keys.
func newReceiptVerifier(nodeID uint32) *receipt.Verifier {
	return receipt.NewVerifier(fmt.Append(nil, "rotated key ", nodeID%2), []byte(receiptKey))
}

func (s *storageProcess) MatchFingerprints(_ context.Context, nodeID uint32, request *wire.MatchFingerprintsRequest, timeout time.Duration,
) (*wire.MatchFingerprintsResponse, error) {
	return matchMethod.call(s.process, nodeID, request, timeout)
}

func serveMatch(server *process, _ *node, request *wire.MatchFingerprintsRequest) (*wire.MatchFingerprintsResponse, error) {
	if err := server.storage.checkServing(); err != nil {
		return nil, err
	}
	return server.storage.service.Reconciler.MatchFingerprints(request)
}
