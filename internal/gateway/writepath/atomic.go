package writepath

import (
	"cmp"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/storageclient"
	"github.com/corvane/certkv/internal/gateway/writeid"
)

// Check requires that Key has Version, or is absent if that is 0.
type Check struct {
	Key     []byte
	Version uint64
}

// pendingAtomic is the part of a pendingWrite that only an atomic write has.
type pendingAtomic struct {
	// mutations has the puts and deletes in the order of the request, and then the keys that are only checked.
	mutations []*wire.Mutation
	puts      []atomicPut
	// requestBytes is the size of the keys, values and attributes.
	requestBytes int
}

type atomicPut struct {
	mutation      *wire.Mutation
	certification storageclient.Certification
	receipts      []*wire.Receipt
}

// CheckAtomicWrites precedes the upload of an atomic write. A refusal reflects every acknowledged change of the tenant.
func (w *Writer) CheckAtomicWrites() error {
	tenant := w.request.Tenant
	if w.service.directory.GetTenants().FindByID(tenant.ID).GetHasAtomicWrites() {
		return nil
	}
	current, err := w.request.ReadTenants()
	if err != nil || current.FindByID(tenant.ID).GetHasAtomicWrites() {
		return err
	}
	return apierror.Errorf(apierror.KindConflict, "atomic_writes_disabled", "atomic writes need `certkv tenant set %s --atomic-writes`", tenant.Name)
}

// WriteAtomically applies all of writes with one version if all checks hold, and otherwise none. It returns the
// indexes of the failed checks with their error.
func (w *Writer) WriteAtomically(checks []Check, writes []BulkWrite, options Options) (version uint64, failedIndexes []int, err error) {
	pending := newPendingWrite()
	mutationIndexes, err := w.buildMutations(pending, checks, writes)
	if err != nil {
		return 0, nil, err
	}
	atomic := pending.atomic
	defer func() {
		for _, put := range atomic.puts {
			put.certification.Upload.Release()
		}
	}()
	pending.Mutations, pending.mutation = atomic.mutations, atomic.mutations[0]
	if err := cmp.Or(w.identifyCommand(pending, options), w.checkFeatureLevel("atomic writes")); err != nil {
		return 0, nil, err
	}
	if err := w.admitAtomicWrite(pending, writes); err != nil {
		return 0, nil, err
	}
	result, err := w.commitWrite(pending)
	if result.GetStatus() != wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED {
		return result.GetVersion(), nil, err
	}
	for index, mutationIndex := range mutationIndexes {
		if len(atomic.mutations) == 1 || slices.Contains(result.FailedIndexes, uint32(mutationIndex)) {
			failedIndexes = append(failedIndexes, index)
		}
	}
	return 0, failedIndexes, apierror.Errorf(apierror.KindConditionFailed, "precondition_failed",
		"%d of %d checks failed, so no key was written; the first is that of key %.100q", len(failedIndexes), len(checks), checks[failedIndexes[0]].Key)
}

// buildMutations authorizes and validates every key, and sets pending.atomic. It returns the mutation of each check.
func (w *Writer) buildMutations(pending *pendingWrite, checks []Check, writes []BulkWrite) (mutationIndexes []int, err error) {
	atomic, indexByKey, valueBytes := &pendingAtomic{}, map[string]int{}, 0
	addMutation := func(key []byte) *wire.Mutation {
		indexByKey[string(key)], atomic.requestBytes = len(atomic.mutations), atomic.requestBytes+len(key)
		atomic.mutations = append(atomic.mutations, &wire.Mutation{Key: wire.AppendIndexKey(nil, w.request.Tenant.ID, key)})
		return atomic.mutations[len(atomic.mutations)-1]
	}
	for _, write := range writes {
		if err := cmp.Or(w.checkWrite(write.getAction(), write.Key, &write.Attributes), w.request.AuthorizeValueSize(len(write.Value))); err != nil {
			return nil, nameKey(write.Key, err)
		}
		if _, isRepeated := indexByKey[string(write.Key)]; isRepeated {
			return nil, apierror.Invalidf("key_repeated", "key %.100q is put or deleted twice; expected once", write.Key)
		}
		addMutation(write.Key).Kind = &wire.Mutation_Delete{Delete: &wire.Delete{}}
		valueBytes += len(write.Value)
		atomic.requestBytes += countChargedBytes(nil, len(write.Value), write.Attributes)
	}
	for _, check := range checks {
		if _, isWritten := indexByKey[string(check.Key)]; !isWritten {
			if err := w.checkWrite(inflight.ActionRead, check.Key, &Attributes{}); err != nil {
				return nil, nameKey(check.Key, err)
			}
			addMutation(check.Key).Kind = &wire.Mutation_Check{Check: &wire.Check{}}
		}
		index := indexByKey[string(check.Key)]
		if atomic.mutations[index].Condition != nil {
			return nil, apierror.Invalidf("key_repeated", "key %.100q is checked twice; expected once", check.Key)
		}
		condition := &wire.Condition{MustNotExist: true}
		if check.Version != 0 {
			condition = &wire.Condition{MatchVersions: []uint64{check.Version}}
		}
		atomic.mutations[index].Condition, mutationIndexes = condition, append(mutationIndexes, index)
	}
	switch count := len(atomic.mutations); {
	case count == 0 || count > atomicjson.MaxKeyCount:
		return nil, apierror.Invalidf("key_count_invalid", "the request has %d keys; expected 1 to %d", count, atomicjson.MaxKeyCount)
	case valueBytes > atomicjson.MaxValueBytes:
		return nil, apierror.Errorf(apierror.KindTooLarge, "value_too_large", "the values are %d bytes together; the limit is %d", valueBytes, atomicjson.MaxValueBytes)
	}
	w.request.PrepareToProcess(valueBytes)
	for index, write := range writes {
		if !write.IsDelete {
			atomic.puts = append(atomic.puts, w.newAtomicPut(atomic.mutations[index], &write))
		}
	}
	pending.atomic = atomic
	return mutationIndexes, nil
}

func (w *Writer) newAtomicPut(mutation *wire.Mutation, write *BulkWrite) atomicPut {
	upload, put := storageclient.NewUpload(write.Value), &wire.Put{Body: &wire.BodyRef{}}
	w.transferReservation(upload)
	write.Attributes.fillPut(put, upload.Hash[:], upload.Size)
	removeNullMetadata(put)
	mutation.Kind = &wire.Mutation_Put{Put: put}
	return atomicPut{mutation: mutation, certification: storageclient.Certification{TenantID: w.request.Tenant.ID, Upload: upload}}
}

// admitAtomicWrite charges each key to the rate limit, the fair share and the bill, and all puts together to the quota.
func (w *Writer) admitAtomicWrite(pending *pendingWrite, writes []BulkWrite) error {
	atomic := pending.atomic
	keyCount := len(atomic.mutations)
	w.request.ChargeRequests(keyCount - 1)
	w.request.SetBilledCounts(keyCount-len(writes), len(writes))
	cost := admission.Cost(keyCount-1)*admission.WriteCost + admission.GetUploadCost(atomic.requestBytes)
	if err := w.request.WaitForShare(admission.SizedWork, cost); err != nil {
		return err
	}
	if refusal := w.chargeBulkQuota(writes); refusal != nil {
		pending.refuse(refusal)
		return nil
	}
	for _, put := range atomic.puts {
		w.offerSmallValue(put.mutation.Key, put.certification.Upload)
	}
	return nil
}

// describeRequest has no key of its own, so that one Idempotency-Key names one atomic write of its tenant.
func (a *pendingAtomic) describeRequest() *writeid.Request {
	request := &writeid.Request{IndexKey: a.mutations[0].Key[:wire.TenantIDSize]}
	for _, mutation := range a.mutations {
		request.Parts = append(request.Parts, describeMutation(mutation))
	}
	return request
}

// certifyAtomicPuts stores the bodies that lack receipts, concurrently.
func (w *Writer) certifyAtomicPuts(pending *pendingWrite) error {
	puts := pending.atomic.puts
	err := w.runWorkers(inflight.StageStore, len(puts), func(worker Writer, index int) (err error) {
		if put := &puts[index]; put.receipts == nil {
			put.receipts, err = worker.certifyPut(put.mutation.GetPut(), &put.certification)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, put := range puts {
		pending.Receipts, pending.ReceiptCounts = append(pending.Receipts, put.receipts...), append(pending.ReceiptCounts, uint32(len(put.receipts)))
		pending.EndsRound = pending.EndsRound || put.certification.EndsRound
	}
	return nil
}

// nameKey adds the key to the message of a request with several keys.
func nameKey(key []byte, err error) error {
	failure := apierror.Classify(err)
	return apierror.Errorf(failure.Kind, failure.Code, "key %.100q: %s", key, failure.Message)
}
