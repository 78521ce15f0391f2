package simulation

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
)

type gatewayKey struct {
	core     *gateway.Gateway
	indexKey string
}

// observeLookup records what operation.mayLagLog needs.
func (g *gatewayProcess) observeLookup(request *wire.LookupRequest) {
	if g.hasLaggingLeader(request.GroupId) && request.CallerConfirmsTerm {
		for _, key := range request.Keys {
			g.oracle.laggingLookupTimes[gatewayKey{g.core, string(key)}] = g.getElapsed()
		}
	}
}

// observeList is observeLookup for the keys that a page may cover.
func (g *gatewayProcess) observeList(request *wire.ListKeysRequest) {
	span := &wire.Span{Start: request.Start, End: request.End}
	keys := slices.DeleteFunc(slices.Clone(g.history.keys), func(key []byte) bool { return !keyspan.Contains(span, key) })
	g.observeLookup(&wire.LookupRequest{GroupId: request.GroupId, Keys: keys, CallerConfirmsTerm: request.ConfirmedTerm != 0})
}

// observeAttempt records the signers of a put that the gateway is about to send, and the value that a copy has read.
func (g *gatewayProcess) observeAttempt(write *wire.Write, placement body.Placement) {
	if len(write.Receipts) == 0 {
		return
	}
	put := g.findWriter(write)
	if put.sourceKey != nil && !put.hasKnownValue() {
		put.hash, put.size = body.Hash(write.Hash), int(write.Size)
		read := g.startOperation(kindCopySource, put.sourceKey)
		read.callTime, read.sourceHash = put.callTime, put.hash
		g.finishOperation(read, outcomeSucceeded)
	}
	var signers []receiptSigner
	for _, signed := range write.Receipts {
		signers = append(signers, receiptSigner{signed.NodeId, write.Epoch, g.receiptTimes[string(signed.Signature)]})
	}
	if put.unrefusedAttemptCount > 0 && !slices.Equal(signers, put.signers) {
		signers = nil
	}
	put.signers = signers
	put.unrefusedAttemptCount++
	g.addCandidate(put, placement)
}

func (w *world) observeRefusals(writes []flatWrite, response *wire.CommitResponse, err error) {
	if err != nil && rpc.Classify(err).Code == rpc.CodeUnknown {
		return
	}
	for _, write := range writes {
		if len(write.Receipts) > 0 && (err != nil || response.Results[write.position].Status != wire.WriteStatus_WRITE_STATUS_COMMITTED) {
			w.findWriter(write).unrefusedAttemptCount--
			w.removeCandidate(w.findWriter(write), write.placement)
		}
	}
}
