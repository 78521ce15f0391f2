package simulation

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/wire"
)

const (
	requestTimeout = 10 * time.Second
	attemptTimeout = time.Second
	// maxCommitStall lets fences and collections run between a put's receipts and its commit.
	maxCommitStall = 7 * time.Second
	badInputRate   = 0.02
)

// gatewayProcess follows the protocol of package gateway, without batching and without a body cache.
type gatewayProcess struct {
	*process
	// clockOffsetsMs has each group's last reported elapsed time, minus the monotonic time of the report.
	clockOffsetsMs  map[uint32]int64
	damagedPrefixes map[uint32]bool
}

func startGateway(p *process) {
	g := &gatewayProcess{p, map[uint32]int64{}, map[uint32]bool{}}
	p.gateway = g
	var undelivered []uint32
	buildRequest := func() *wire.HeartbeatRequest {
		undelivered = slices.AppendSeq(undelivered, maps.Keys(g.damagedPrefixes))
		clear(g.damagedPrefixes)
		slices.Sort(undelivered)
		undelivered = slices.Compact(undelivered)
		return &wire.HeartbeatRequest{DamagedPrefixes: undelivered}
	}
	p.startCoroutine(func() { p.keepRegistered(buildRequest, func() { undelivered = nil }) })
	for range clientsPerGateway {
		p.startCoroutine(g.runClient)
	}
}

// retryUntil calls attempt until it reports success, and reports false once deadline has passed.
func (g *gatewayProcess) retryUntil(deadline time.Time, attempt func() bool) bool {
	for count := 1; !attempt(); count++ {
		g.sleepFor(getRetryDelay(count))
		if !g.Now().Before(deadline) {
			return false
		}
	}
	return true
}

// writeAttempts is the state that one write carries from attempt to attempt.
type writeAttempts struct {
	*gatewayProcess
	operation *operation
	write     *wire.Write
	deadline  time.Time
	holders   []uint32 // stored the body in an earlier round
	// mayHaveApplied is set by an attempt that got no answer, and fixes the write's deadline.
	mayHaveApplied bool
}

func (g *gatewayProcess) executeWrite(o *operation, write *wire.Write) {
	write.Key, write.RequestId = o.key, binary.BigEndian.AppendUint64(make([]byte, 8), uint64(o.id))
	if o.kind == kindPut {
		write.Hash, write.Size, write.Metadata = o.hash[:], uint32(len(o.value)), write.RequestId
		write.Epoch = pickElement(g.world, []uint64{0, g.maps.Get().Epoch})
	}
	a := &writeAttempts{gatewayProcess: g, operation: o, write: write, deadline: g.Now().Add(requestTimeout)}
	if !g.retryUntil(a.deadline, a.attemptWrite) && !a.mayHaveApplied {
		g.finishOperation(o, outcomeRefused)
	}
}

// attemptWrite reports whether the write has its final result.
func (a *writeAttempts) attemptWrite() bool {
	if a.operation.kind == kindPut && a.write.Receipts == nil && !a.collectReceipts() {
		return false
	}
	groupID := a.maps.Get().FindIndexGroup(a.write.Key)
	if !a.mayHaveApplied && !a.setDeadline(groupID) {
		return false
	}
	write := a.write
	if a.operation.kind == kindPut && a.drawChance(badInputRate) {
		write = a.invalidateReceipt(write)
	}
	response, err := a.sendCommit(&wire.CommitRequest{GroupId: groupID, Writes: []*wire.Write{write}})
	if err != nil {
		a.mayHaveApplied = a.mayHaveApplied || rpc.Classify(err).Code == rpc.CodeUnknown
		return false
	}
	switch result := response.Results[0]; result.Status {
	case wire.WriteStatus_WRITE_STATUS_COMMITTED:
		if write != a.write && !a.mayHaveApplied {
			a.reportViolation(CertifiedHeads, "%s committed with one valid receipt", a.operation)
		}
		a.finishOperation(a.operation, outcomeSucceeded)
		return true
	case wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED:
		a.finishOperation(a.operation, outcomeConditionFailed)
		return true
	case wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND:
		a.write.Receipts, a.write.Epoch = nil, min(response.MapEpoch, a.maps.Get().Epoch)
	}
	a.recordEvent(response.Results[0].Status.String(), "operation", a.operation.id)
	return false
}

// invalidateReceipt returns a write that the index must refuse, because its second receipt repeats the
// first or has the signature of the first.
func (a *writeAttempts) invalidateReceipt(write *wire.Write) *wire.Write {
	write = write.CloneVT()
	write.Receipts[1] = &wire.Receipt{NodeId: pickElement(a.world, write.Receipts).NodeId, Signature: write.Receipts[0].Signature}
	return write
}

func (g *gatewayProcess) sendCommit(request *wire.CommitRequest) (*wire.CommitResponse, error) {
	response, err := commitMethod.tryLeader(g.process, request.GroupId, request, attemptTimeout)
	if err == nil {
		g.clockOffsetsMs[request.GroupId] = response.ElapsedMs - g.Now().UnixMilli()
	}
	return response, err
}

func (a *writeAttempts) setDeadline(groupID uint32) bool {
	if _, ok := a.clockOffsetsMs[groupID]; !ok {
		if _, err := a.sendCommit(&wire.CommitRequest{GroupId: groupID}); err != nil {
			return false
		}
	}
	a.write.DeadlineGroupId, a.write.DeadlineMs = groupID, a.deadline.UnixMilli()+a.clockOffsetsMs[groupID]
	return true
}

// collectReceipts stores the body on its members, and reports whether two of them answered in one epoch.
func (a *writeAttempts) collectReceipts() bool {
	current := a.maps.Get()
	group := current.FindPlacementGroup(a.operation.hash)
	if group == nil {
		return false
	}
	epoch := max(a.write.Epoch, current.EpochFloor, group.ChangedEpoch)
	var receipts []*wire.Receipt
	var answered signal
	witnesses, pendingCount, nextEpoch := []witness(nil), len(group.Members), epoch
	for _, nodeID := range group.Members {
		storeMethod.start(a.process, nodeID, a.buildStoreRequest(nodeID, epoch), attemptTimeout, func(response *wire.StoreBodiesResponse, err error) {
			pendingCount--
			answered.notify()
			if err == nil && response.Results[0].Status == wire.StoreStatus_STORE_STATUS_STORED {
				receipts, witnesses = append(receipts, &wire.Receipt{NodeId: nodeID, Signature: response.Results[0].Signature}), append(witnesses, witness{nodeID, epoch, a.getElapsed()})
				a.holders = append(a.holders, nodeID)
				return
			}
			a.damagedPrefixes[group.Prefix] = true
			if err == nil && response.Results[0].Status == wire.StoreStatus_STORE_STATUS_STALE_EPOCH {
				nextEpoch = min(response.MapEpoch, a.maps.Get().Epoch)
			} else if err == nil {
				a.holders = slices.DeleteFunc(a.holders, func(holder uint32) bool { return holder == nodeID })
			}
		})
	}
	a.waitUntil(&answered, requestTimeout, func() bool { return len(receipts) >= clustermap.MinDomainCount || pendingCount == 0 })
	if len(receipts) < clustermap.MinDomainCount {
		a.write.Epoch = nextEpoch
		return false
	}
	a.write.Epoch, a.write.Receipts = epoch, slices.Clone(receipts[:clustermap.MinDomainCount])
	a.operation.witnesses = nil
	if !a.mayHaveApplied {
		a.operation.witnesses = slices.Clone(witnesses[:clustermap.MinDomainCount])
	}
	if a.drawChance(a.faults.commitStallRate) {
		a.sleepFor(a.drawDuration(maxCommitStall))
	}
	return true
}

func (a *writeAttempts) buildStoreRequest(nodeID uint32, epoch uint64) attached[*wire.StoreBodiesRequest] {
	item := &wire.StoreItem{Hash: a.write.Hash, Size: a.write.Size, Epoch: epoch, IsRenewal: slices.Contains(a.holders, nodeID)}
	request := attached[*wire.StoreBodiesRequest]{message: &wire.StoreBodiesRequest{Items: []*wire.StoreItem{item}}}
	if !item.IsRenewal {
		request.data = slices.Clone(a.operation.value)
		if a.drawChance(badInputRate) {
			request.data[0]++
		}
	}
	return request
}

// fetchBody reports whether some node supplied the body of head. The oracle verifies every body that a node sends.
func (g *gatewayProcess) fetchBody(head *wire.Head) bool {
	group := g.maps.Get().FindPlacementGroup(body.Hash(head.Hash))
	return slices.ContainsFunc(slices.Concat(head.Witnesses, group.GetMembers(), group.GetPreviousMembers()), func(nodeID uint32) bool {
		response, err := fetchMethod.call(g.process, nodeID, &wire.FetchBodiesRequest{Hashes: head.Hash}, attemptTimeout/4)
		return err == nil && response.message.Sizes[0] >= 0
	})
}
