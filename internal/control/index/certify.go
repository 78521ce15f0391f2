package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	maxContentTypeSize = 256
	// The limit on a tenant's metadata is 1 KiB; escapes can make it six times as long.
	maxMetadataSize = 8 << 10
	maxReceiptCount = 16
	// maxTTLMs keeps an expiry from overflowing.
	maxTTLMs = 1 << 62
)

func checkWriteFields(write *wire.Write) error {
	switch {
	case len(write.RequestId) != state.RequestIDSize:
		return rpc.Errorf(rpc.CodeInvalid, "request_id is %d bytes, expected %d", len(write.RequestId), state.RequestIDSize)
	case len(write.ContentId) != 0 && len(write.ContentId) != state.RequestIDSize:
		return rpc.Errorf(rpc.CodeInvalid, "content_id is %d bytes, expected 0 or %d", len(write.ContentId), state.RequestIDSize)
	case len(write.Hash) != 0 && len(write.Hash) != body.HashSize:
		return rpc.Errorf(rpc.CodeInvalid, "hash is %d bytes, expected 0 or %d", len(write.Hash), body.HashSize)
	case len(write.ContentType) > maxContentTypeSize:
		return rpc.Errorf(rpc.CodeInvalid, "content_type is %d bytes; the limit is %d", len(write.ContentType), maxContentTypeSize)
	case len(write.Metadata) > maxMetadataSize:
		return rpc.Errorf(rpc.CodeInvalid, "metadata is %d bytes; the limit is %d", len(write.Metadata), maxMetadataSize)
	case len(write.Receipts) > maxReceiptCount:
		return rpc.Errorf(rpc.CodeInvalid, "write has %d receipts; the limit is %d", len(write.Receipts), maxReceiptCount)
	case write.TtlMs < 0 || write.TtlMs > maxTTLMs || write.ExpiresAtMs < 0 || write.TtlMs > 0 && write.ExpiresAtMs > 0:
		return rpc.Errorf(rpc.CodeInvalid, "ttl_ms=%d and expires_at_ms=%d: both must be 0 to %d, and one must be 0", write.TtlMs, write.ExpiresAtMs, int64(maxTTLMs))
	}
	return checkKeys(write.Key)
}

// certifier turns writes into log commands, judging their receipts by one map. A write whose receipts
// fail is logged too, because only apply knows whether an earlier attempt has a stored result.
type certifier struct {
	groupID    uint32
	clusterMap *clustermap.Map
	verifier   *receipt.Verifier

	head       wire.Head
	domains    []string
	headBuffer []byte
	heads      store.Arena
}

func (c *certifier) fillLoggedWrite(logged *wire.LoggedWrite, write *wire.Write) {
	logged.Key, logged.RequestId, logged.Condition = write.Key, write.RequestId, write.Condition
	logged.KeepUntilMs, logged.Fingerprint, logged.RetentionMs = write.KeepUntilMs, write.Fingerprint, write.RetentionMs
	logged.IsCopy, logged.ContentId, logged.IsClientRetry = write.IsCopy, write.ContentId, write.IsClientRetry
	logged.IsFirstAttemptAnswered, logged.CanceledDeadlineMs = write.IsFirstAttemptAnswered, write.CanceledDeadlineMs
	if write.DeadlineGroupId == 0 || write.DeadlineGroupId == c.groupID {
		logged.DeadlineMs, logged.DeadlineRoutesEpoch = write.DeadlineMs, write.DeadlineRoutesEpoch
	}
	if write.IsRenewal {
		// Its result depends on whether the key is live, like that of any write with a condition.
		logged.IsRenewal, logged.Condition = true, cmp.Or(write.Condition, &wire.Condition{MustExist: true})
		logged.TtlMs, logged.ExpiresAtMs = write.TtlMs, write.ExpiresAtMs
		return
	}
	if len(write.Hash) == 0 {
		return
	}
	c.findWitnesses(write)
	logged.TtlMs, logged.ExpiresAtMs = write.TtlMs, write.ExpiresAtMs
	logged.Epoch, logged.DomainCount, logged.IsMapBehind = write.Epoch, uint32(len(c.domains)), write.Epoch > c.clusterMap.Epoch

	c.head.Hash, c.head.Size, c.head.ContentType, c.head.Metadata = write.Hash, write.Size, write.ContentType, write.Metadata
	// attribute_bytes belongs to the identity, so it precedes the fields with lower numbers.
	attributeBytes := len(write.Key) - wire.TenantIDSize + len(write.ContentType) + len(write.Metadata)
	c.headBuffer = binary.AppendUvarint(append(c.headBuffer[:0], store.AttributeBytesTag), uint64(attributeBytes))
	size := c.head.SizeVT()
	c.headBuffer = slices.Grow(c.headBuffer, size)[:len(c.headBuffer)+size]
	_, _ = c.head.MarshalToSizedBufferVT(c.headBuffer) // It cannot fail for this schema.
	logged.Head = c.heads.Clone(c.headBuffer)
}

// findWitnesses sets head.Witnesses to the nodes with valid receipts, and domains to their distinct domains.
func (c *certifier) findWitnesses(write *wire.Write) {
	c.head.Witnesses, c.domains = c.head.Witnesses[:0], c.domains[:0]
	claim := receipt.Claim{Hash: body.Hash(write.Hash), Size: write.Size, Epoch: write.Epoch}
	// The map shows the members at write.Epoch only if they have not changed since.
	placement := c.clusterMap.FindPlacementGroup(claim.Hash)
	if placement == nil || write.Epoch > c.clusterMap.Epoch || placement.ChangedEpoch > write.Epoch {
		return
	}
	for _, signed := range write.Receipts {
		node := c.clusterMap.Nodes[signed.NodeId]
		if node == nil || !slices.Contains(placement.Members, node.Id) || slices.Contains(c.head.Witnesses, node.Id) {
			continue
		}
		claim.Incarnation = node.Incarnation
		if !c.verifier.Verify(node.Id, claim, signed.Signature) {
			continue
		}
		c.head.Witnesses = append(c.head.Witnesses, node.Id)
		if !slices.Contains(c.domains, node.Domain) {
			c.domains = append(c.domains, node.Domain)
		}
	}
}
