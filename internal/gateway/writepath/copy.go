package writepath

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

// CopySource names a value of the tenant: by Key, or by Hash if Key is nil.
type CopySource struct {
	Key  []byte
	Hash body.Hash
	// AsOfMs, unless 0, selects the version of Key that was live at that group time.
	AsOfMs int64
	// IgnoresRequestType keeps the request's content type only in the fingerprint, which every release derives alike.
	IgnoresRequestType bool
}

// computeDigest puts the time in place of the hash, which a source key lacks.
func (s CopySource) computeDigest() []byte {
	if s.AsOfMs != 0 {
		binary.BigEndian.PutUint64(s.Hash[:], uint64(s.AsOfMs))
	}
	return writeid.HashCopySource(s.Hash, s.Key)
}

// Copy puts a value that the tenant stores, usually without moving its bytes. It gets new receipts, because the nodes
// that signed the source's may collect the body before the commit. A source key supplies the content type and metadata
// that attributes lack.
func (w *Writer) Copy(key []byte, source CopySource, attributes Attributes, options Options) (*wire.WriteResult, error) {
	if err := w.authorizeSource(source); err != nil {
		return nil, err
	}
	// The fingerprint and the retention depend on the request alone, since the source may change between attempts.
	pending := newPendingWrite()
	pending.sourceAbsence = readpath.ErrHashUnknown
	if source.Key != nil {
		pending.sourceAbsence = apierror.ErrNotFound
	}
	attributes.fillPut(pending.mutation.GetPut(), source.computeDigest(), 0)
	if err := w.prepareWrite(pending, inflight.ActionWrite, key, &attributes, options); err != nil {
		return nil, err
	}
	pending.Identity.IsCopy = pending.hasIdempotencyKey()

	head, refusal := w.findSource(source)
	if refusal == nil {
		refusal = w.prepareCopy(pending, key, source, head)
	}
	if pending.Identity.IsCopy && errors.Is(refusal, pending.sourceAbsence) {
		pending.mutation.Kind = &wire.Mutation_AbsentSource{AbsentSource: &wire.AbsentSource{}}
		pending.refusal = refusal
	} else if refusal != nil {
		pending.refuse(refusal)
	}

	result, err := w.commitWrite(pending)
	if errors.Is(err, storageclient.ErrTooFewCopies) { // A new member may not have pulled the body yet.
		if fetched, fetchErr := w.fetchSource(head); fetchErr == nil {
			defer fetched.Release()
			pending.certification = storageclient.Certification{TenantID: w.request.Tenant.ID, Upload: fetched}
			result, err = w.commitWrite(pending)
		}
	}
	if errors.Is(err, storageclient.ErrTooFewCopies) {
		pending.refuse(apierror.Errorf(apierror.KindUnavailable, "body_unavailable", "the request did not take effect: %v", err))
		result, err = w.commitWrite(pending)
	}
	if err == nil && pending.refusal == nil {
		cacheHash := bodycache.ScopeHash(w.request.Tenant.ID, body.Hash(head.Hash))
		w.service.cache.RecordCurrentBody(pending.mutation.Key, cacheHash, int(head.Size))
	}
	return result, err
}

func (w *Writer) authorizeSource(source CopySource) error {
	if source.Key != nil {
		return w.request.Authorize(inflight.ActionRead, source.Key)
	}
	return w.request.AuthorizeTenant(inflight.ActionRead)
}

func (w *Writer) findSource(source CopySource) (*wire.Head, error) {
	if source.AsOfMs != 0 {
		return w.reader.GetPastHead(source.Key, source.AsOfMs)
	} else if source.Key != nil {
		return w.reader.GetHead(source.Key)
	}
	return w.reader.FindHash(source.Hash)
}

// prepareCopy makes pending a put of the value of head, and charges it.
func (w *Writer) prepareCopy(pending *pendingWrite, key []byte, source CopySource, head *wire.Head) error {
	if err := w.request.AuthorizeValueSize(int(head.Size)); err != nil {
		return err
	}
	upload, put := &Upload{Hash: body.Hash(head.Hash), Size: int(head.Size)}, pending.mutation.GetPut()
	pending.certification = storageclient.Certification{Upload: upload, IsReverificationOnly: true, Placement: body.Placement(head.Placement)}
	put.Body.Hash, put.Body.Size = upload.Hash[:], head.Size
	if bytes.Equal(source.Key, key) && source.AsOfMs == 0 { // It would otherwise undo a write that commits after findSource.
		pending.mutation.Condition = restrictToVersion(pending.mutation.Condition, head.Version)
	}
	if source.IgnoresRequestType {
		put.ContentType = ""
	}
	isMetadataOmitted := removeNullMetadata(put)
	if source.Key != nil {
		if put.ContentType == "" {
			put.ContentType = strings.Clone(head.ContentType)
		}
		if len(put.Metadata) == 0 && !isMetadataOmitted {
			put.Metadata = bytes.Clone(head.Metadata)
		}
	}
	// Storage nodes read and hash their copies.
	if err := w.request.WaitForBandwidth(upload.Size, admission.GetUploadCost); err != nil {
		return err
	}
	return w.chargeQuota(countChargedBytes(key, upload.Size, Attributes{ContentType: put.ContentType, Metadata: put.Metadata}))
}

// restrictToVersion returns a condition that requires both condition, which may be nil, and version.
func restrictToVersion(condition *wire.Condition, version uint64) *wire.Condition {
	restricted := cmp.Or(condition.CloneVT(), &wire.Condition{})
	if len(restricted.MatchVersions) > 0 && !slices.Contains(restricted.MatchVersions, version) {
		restricted.ExcludeVersions = []uint64{version}
	}
	restricted.MatchVersions = []uint64{version}
	return restricted
}

func (w *Writer) fetchSource(head *wire.Head) (*Upload, error) {
	data, err := w.reader.CloneBody(head)
	if err := cmp.Or(err, w.request.ConfirmValidity()); err != nil {
		return nil, err
	}
	memory := w.request.Reservation.Split(int64(len(data)))
	return &Upload{Parts: [][]byte{data}, Size: len(data), Hash: body.Hash(head.Hash), OnUnused: memory.Release}, nil
}
