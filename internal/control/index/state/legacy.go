package state

import (
	"cmp"
	"errors"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Below feature level 3, a log entry has a wire.LoggedWrite for each command. Replicas compare raw bytes, so such an
// entry must give the records that it gives in release 33871786.

var errHeadWithoutHash = errors.New("a logged head has no hash")

// legacyPut is what a wire.LoggedWrite has beyond its command.
type legacyPut struct {
	// headContent is stored as the leader encoded it. In format 1 it lacks attribute_bytes.
	headContent   []byte
	receiptCheck  wire.ReceiptCheck
	receiptChecks [1]*wire.ReceiptCheck
}

func (c *command) convertLoggedWrite(logged *wire.LoggedWrite, reservesVersions bool) error {
	c.SetWrite(&wire.Write{
		Key: logged.Key, RequestId: logged.RequestId, Fingerprint: logged.Fingerprint, RetentionMs: logged.RetentionMs,
		KeepUntilMs: logged.KeepUntilMs, IsCopy: logged.IsCopy, ContentId: logged.ContentId, IsClientRetry: logged.IsClientRetry,
		IsFirstAttemptAnswered: logged.IsFirstAttemptAnswered, CanceledDeadlineMs: logged.CanceledDeadlineMs,
		DeadlineMs: logged.DeadlineMs, DeadlineRoutesEpoch: logged.DeadlineRoutesEpoch, Condition: logged.Condition,
		IsExpiryUpdate: logged.IsExpiryUpdate, TtlMs: logged.TtlMs, ExpiresAtMs: logged.ExpiresAtMs, Epoch: logged.Epoch,
		Hash: store.ParseHeadSummary(logged.Head).Hash,
	})
	c.legacy = legacyPut{
		headContent:   logged.Head,
		receiptCheck:  wire.ReceiptCheck{DomainCount: logged.DomainCount, IsMapBehind: logged.IsMapBehind},
		receiptChecks: [1]*wire.ReceiptCheck{&c.legacy.receiptCheck},
	}
	c.isDamaged, c.receiptChecks = false, c.legacy.receiptChecks[:]
	switch {
	case len(logged.Head) == 0 && !logged.IsExpiryUpdate:
		c.versionRule = versionNever
	case reservesVersions:
		c.versionRule = versionAlways
	default:
		c.versionRule = versionIfCommitted
	}
	if len(logged.Head) > 0 && c.GetFirstPut() == nil {
		return cmp.Or(wire.CheckKnownHeads(logged.Head), errHeadWithoutHash)
	}
	return wire.CheckKnownHeads(logged.Head)
}

// ConvertToLoggedWrite returns the form that logged, which encodes command, has below feature level 3.
func ConvertToLoggedWrite(command *wire.Command, logged *wire.LoggedCommand) *wire.LoggedWrite {
	write := command.ConvertToWrite(nil)
	converted := &wire.LoggedWrite{
		Key: write.Key, RequestId: write.RequestId, Fingerprint: write.Fingerprint, RetentionMs: write.RetentionMs,
		KeepUntilMs: write.KeepUntilMs, IsCopy: write.IsCopy, ContentId: write.ContentId, IsClientRetry: write.IsClientRetry,
		IsFirstAttemptAnswered: write.IsFirstAttemptAnswered, CanceledDeadlineMs: write.CanceledDeadlineMs,
		Condition: write.Condition, IsExpiryUpdate: write.IsExpiryUpdate, TtlMs: write.TtlMs, ExpiresAtMs: write.ExpiresAtMs, Epoch: write.Epoch,
	}
	if !logged.IsDeadlineForeign {
		converted.DeadlineMs, converted.DeadlineRoutesEpoch = write.DeadlineMs, write.DeadlineRoutesEpoch
	}
	if write.IsExpiryUpdate {
		converted.Condition = cmp.Or(write.Condition, &wire.Condition{MustExist: true})
	}
	if len(write.Hash) > 0 {
		put, check := command.GetFirstPut(), &wire.ReceiptCheck{}
		if put != nil {
			check = logged.ReceiptChecks[0]
		} else { // a result query
			put = &wire.Put{Body: &wire.BodyRef{Hash: write.Hash}}
		}
		converted.Head = store.AppendHeadContent(nil, write.Key, put, check.NodeIds)
		converted.DomainCount, converted.IsMapBehind = check.DomainCount, check.IsMapBehind
	}
	return converted
}
