package index

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// certifier judges the receipts of an entry's puts by one map. A put whose receipts fail is logged too, because only
// apply knows whether an earlier attempt has a stored result.
type certifier struct {
	groupID    uint32
	clusterMap *clustermap.Map
	verifier   *receipt.Verifier
	domains    []string
}

// logCommand sets and returns pending.logged.
func (c *certifier) logCommand(pending *pendingCommand) *wire.LoggedCommand {
	logged, deadlineGroupID := &pending.logged, pending.Deadline.GroupId
	logged.Command, logged.Checksum = pending.submission.Command, pending.submission.Checksum
	logged.IsDeadlineForeign, logged.ReceiptChecks = deadlineGroupID != 0 && deadlineGroupID != c.groupID, nil
	receipts, counts := pending.submission.Receipts, pending.submission.ReceiptCounts
	for _, mutation := range pending.Mutations {
		put, check, count := mutation.GetPut(), &pending.receiptCheck, len(receipts)
		if put == nil {
			continue
		}
		if logged.ReceiptChecks == nil {
			logged.ReceiptChecks = pending.receiptChecks[:0]
		} else {
			check = &wire.ReceiptCheck{}
		}
		if len(counts) > 0 {
			count, counts = min(count, int(counts[0])), counts[1:]
		}
		c.checkReceipts(check, put, receipts[:count])
		logged.ReceiptChecks, receipts = append(logged.ReceiptChecks, check), receipts[count:]
	}
	return logged
}

func (c *certifier) checkReceipts(check *wire.ReceiptCheck, put *wire.Put, receipts []*wire.Receipt) {
	check.NodeIds, check.DomainCount, check.IsMapBehind = check.NodeIds[:0], 0, put.ReceiptEpoch > c.clusterMap.Epoch
	// An entry below feature level 3 has no room for a placement, and a replica of release 33871786 would ignore one.
	if put.Body.Placement != uint32(body.PlacedByHash) && !c.clusterMap.HasFeatureLevel(release.FeatureLevel3) {
		check.IsMapBehind = true
	}
	ref := put.GetBodyRef()
	claim := receipt.Claim{StorageID: ref.StorageID, Size: ref.Size, Epoch: put.ReceiptEpoch}
	// The map shows the members at the receipts' epoch only if they have not changed since.
	placement := c.clusterMap.FindPlacementGroup(claim.StorageID)
	if placement == nil || check.IsMapBehind || placement.ChangedEpoch > put.ReceiptEpoch {
		return
	}
	c.domains = c.domains[:0]
	for _, signed := range receipts {
		node := c.clusterMap.Nodes[signed.NodeId]
		if node == nil || !slices.Contains(placement.Members, node.Id) || slices.Contains(check.NodeIds, node.Id) {
			continue
		}
		claim.Incarnation = node.Incarnation
		if !c.verifier.Verify(node.Id, claim, signed.Signature) {
			continue
		}
		check.NodeIds = append(check.NodeIds, node.Id)
		if !slices.Contains(c.domains, node.Domain) {
			c.domains = append(c.domains, node.Domain)
		}
	}
	check.DomainCount = uint32(len(c.domains))
}
