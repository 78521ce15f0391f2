package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

var errHashUnknown = apierror.Errorf(http.StatusNotFound, "hash_unknown", "the tenant has no live key with from_hash; upload the value")

// CopySource names a value of the tenant: by Key, or by Hash if Key is nil.
type CopySource struct {
	Key  []byte
	Hash body.Hash
}

// Copy puts a value that the tenant stores, usually without moving its bytes. It gets new receipts, because the source's
// witnesses may collect the body before the commit. A source key supplies the content type and metadata that attributes lack.
func (o *Operation) Copy(key []byte, source CopySource, attributes Attributes, options WriteOptions) (*wire.WriteResult, error) {
	// The fingerprint and the retention depend on the request alone, since the source may change between attempts.
	w := &pendingWrite{sourceAbsence: errHashUnknown}
	if source.Key != nil {
		w.sourceAbsence = apierror.ErrNotFound
	}
	attributes.fillWrite(&w.Write, writeid.HashCopySource(source.Hash, source.Key), 0)
	if err := cmp.Or(o.checkDeadline(), attributes.Validate(), o.identifyWrite(w, key, options)); err != nil {
		return nil, err
	}
	w.Write.IsCopy = w.Write.Fingerprint != 0 && o.gateway.Maps.Get().HasFeatureLevel(release.FeatureLevel2)
	if err := o.prepareCopy(w, key, source); err != nil {
		if w.Write.IsCopy && errors.Is(err, w.sourceAbsence) {
			w.Write.Hash = nil // The index stores the 404, so that no other attempt takes effect after it.
		}
		return o.findStoredResult(w, err)
	}
	upload := w.certification.Upload
	result, err := o.commitWrite(w)
	if errors.Is(err, storageclient.ErrTooFewCopies) { // A new member may not have pulled the body yet.
		if fetched, fetchErr := o.fetchSource(); fetchErr == nil {
			defer fetched.Release()
			w.certification = storageclient.Certification{TenantID: o.tenant.ID, Upload: fetched}
			result, err = o.commitWrite(w)
		}
	}
	switch {
	case err == nil:
		o.gateway.cache.RecordCurrentBody(w.Write.Key, o.getCacheKey(upload.Hash), upload.Size)
	case errors.Is(err, storageclient.ErrTooFewCopies):
		return o.findStoredResult(w, apierror.Errorf(http.StatusServiceUnavailable, "body_unavailable", "the request did not take effect: %v", err))
	}
	return result, err
}

// fetchSource reads the body of the head that findSource has found.
func (o *Operation) fetchSource() (*Upload, error) {
	head := o.head.CloneVT() // A fetch may outlast the operation.
	size := int(head.Size)
	if err := o.ReserveMemory(size + min(size, maxWindowBytes)); err != nil {
		return nil, err
	}
	data, err := o.fetchWholeBody(head)
	if err := cmp.Or(err, o.checkDeadline()); err != nil {
		return nil, err
	}
	return &Upload{Parts: [][]byte{data}, Size: size, Hash: body.Hash(head.Hash), OnUnused: new(o.reservation.Split(int64(size))).Release}, nil
}

// fetchWholeBody returns verified bytes that stay valid after Close.
func (o *Operation) fetchWholeBody(head *wire.Head) ([]byte, error) {
	if head.Size <= bodycache.MaxWholeSize {
		data, err := o.fetchBody(head)
		return bytes.Clone(data), err
	}
	download, err := o.openDownload(head, body.Range{End: int(head.Size)}, true)
	if err != nil {
		return nil, err
	}
	return download.readAll()
}

func (o *Operation) prepareCopy(w *pendingWrite, key []byte, source CopySource) error {
	head, err := o.findSource(source)
	if err != nil {
		return err
	}
	upload, write := &Upload{Hash: body.Hash(head.Hash), Size: int(head.Size)}, &w.Write
	w.certification = storageclient.Certification{Upload: upload, IsRenewalOnly: true}
	write.Hash, write.Size = upload.Hash[:], head.Size
	if bytes.Equal(source.Key, key) { // It would otherwise undo a write that commits after findSource.
		write.Condition = restrictToVersion(write.Condition, head.Version)
	}
	isMetadataOmitted := removeNullMetadata(write)
	if source.Key != nil {
		if write.ContentType == "" {
			write.ContentType = strings.Clone(head.ContentType)
		}
		if len(write.Metadata) == 0 && !isMetadataOmitted {
			write.Metadata = bytes.Clone(head.Metadata)
		}
	}
	// Storage nodes read and hash their copies.
	if err := o.waitForBandwidth(upload.Size, admission.GetUploadCost); err != nil {
		return err
	}
	return o.chargeQuota(countChargedBytes(key, upload.Size, Attributes{ContentType: write.ContentType, Metadata: write.Metadata}))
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

func (o *Operation) findSource(source CopySource) (*wire.Head, error) {
	if source.Key != nil {
		return o.GetHead(source.Key)
	}
	for attempt := 0; ; attempt++ {
		encoded, err := o.gateway.index.FindHash(o.task, o.tenant.ID, source.Hash, o.deadline)
		o.timing.endStage(stageIndex)
		switch {
		case encoded != nil:
			o.resetHead()
			return &o.head, decodeHead(&o.head, encoded)
		case err == nil:
			return nil, errHashUnknown
		case !o.waitToRetry(attempt):
			return nil, apierror.Unavailablef("%v", err)
		}
	}
}

// findStoredResult returns refusal, unless w repeats a put that has a result. Without receipts, the index can only
// return that result or refuse.
func (o *Operation) findStoredResult(w *pendingWrite, refusal error) (*wire.WriteResult, error) {
	if w.Write.Fingerprint == 0 {
		return nil, refusal
	}
	if err := o.checkDeadline(); err != nil { // Only one call may end after the deadline.
		return nil, err
	}
	w.certification.Upload = nil
	result, err := o.commitWrite(w)
	if errors.Is(err, errNotCertified) {
		return nil, refusal
	}
	return result, err
}
