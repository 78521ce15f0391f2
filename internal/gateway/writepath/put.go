package writepath

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

// A larger value is cached only once it is read, so that bulk uploads do not churn the cache.
const maxWriteThroughBytes = bodycache.MaxWholeSize

// CheckedPut is a put whose token, key and attributes were accepted, before its value takes memory.
type CheckedPut struct {
	*Writer
	key        []byte
	attributes Attributes
}

// CheckPut authorizes and validates a put. After an error, the result must not be used.
func (w *Writer) CheckPut(key []byte, attributes Attributes) (CheckedPut, error) {
	if err := w.checkWrite(inflight.ActionWrite, key, &attributes); err != nil {
		return CheckedPut{}, err
	}
	return CheckedPut{w, key, attributes}, nil
}

// SetMetadata takes metadata that has arrived with the value.
func (p *CheckedPut) SetMetadata(metadata []byte) error {
	if err := (&Attributes{Metadata: metadata}).Validate(); err != nil {
		return err
	}
	p.attributes.Metadata = metadata
	return nil
}

// Put is CheckPut and Store, for a value that is in memory already.
func (w *Writer) Put(key []byte, upload *Upload, attributes Attributes, options Options) (*wire.WriteResult, error) {
	put, err := w.CheckPut(key, attributes)
	if err != nil {
		upload.Release()
		return nil, err
	}
	return put.Store(upload, options)
}

// Store stores upload, and returns once its head is committed.
func (p *CheckedPut) Store(upload *Upload, options Options) (*wire.WriteResult, error) {
	w, key, attributes := p.Writer, p.key, p.attributes
	w.transferReservation(upload)
	defer upload.Release()
	if err := w.request.AuthorizeValueSize(upload.Size); err != nil {
		return nil, err
	}

	pending := newPendingWrite()
	attributes.fillPut(pending.mutation.GetPut(), upload.Hash[:], upload.Size)
	if err := w.identifyWrite(pending, key, options); err != nil {
		return nil, err
	}
	if removeNullMetadata(pending.mutation.GetPut()) {
		attributes.Metadata = nil
	}

	var smallValue []byte
	if refusal := w.chargeQuota(countChargedBytes(key, upload.Size, attributes)); refusal != nil {
		pending.refuse(refusal) // An earlier request may have taken effect before the quota was reached.
	} else {
		smallValue = w.offerSmallValue(pending.mutation.Key, upload)
		isDuplicate := w.isDuplicate(pending.mutation.Key, upload)
		pending.certification = storageclient.Certification{TenantID: w.request.Tenant.ID, Upload: upload, IsDuplicate: isDuplicate}
	}

	result, err := w.commitWrite(pending)
	if err == nil && pending.refusal == nil {
		w.cacheValue(pending.mutation.Key, upload, smallValue)
	}
	return result, err
}

// transferReservation gives upload its memory, because the slowest storage node may use it after the response.
func (w *Writer) transferReservation(upload *Upload) {
	if w.request.Reservation.GetSize() > 0 {
		upload.OnUnused = new(w.request.Reservation.Split(int64(upload.Size))).Release
	}
}

// offerSmallValue sends a value that is cached by key to its index leader, and returns it. It returns nil for others.
func (w *Writer) offerSmallValue(indexKey []byte, upload *Upload) []byte {
	if !bodycache.IsCachedByKey(upload.Size) {
		return nil
	}
	value := upload.JoinParts()
	w.service.index.OfferValue(indexKey, upload.Hash[:], value)
	return value
}

func (w *Writer) cacheValue(indexKey []byte, upload *Upload, smallValue []byte) {
	cache, cacheHash := w.service.cache, bodycache.ScopeHash(w.request.Tenant.ID, upload.Hash)
	cache.RecordCurrentBody(indexKey, cacheHash, upload.Size)
	if smallValue != nil {
		cache.AddByKey(indexKey, upload.Hash, smallValue)
	} else if upload.Size <= maxWriteThroughBytes {
		cache.Add(cacheHash, upload.JoinParts())
	}
}
