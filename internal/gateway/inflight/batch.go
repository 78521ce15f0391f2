package inflight

import (
	"bytes"
	"errors"
	"io"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/encoding/batch"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// ReceiveBatch returns the frames of a batch only if all of it has arrived. size is negative if it is unknown.
// The batch itself takes nothing of the tenant's rate limit, because each of its operations is admitted.
func (r *Request) ReceiveBatch(tenant clustermap.Account, source io.Reader, size int) (frames []batch.Frame, err error) {
	r.Tenant = tenant
	if r.requestLease, err = r.admitter.Scheduler.AdmitRequest(tenant.ID); err != nil {
		return nil, err
	}
	if size < 0 || size > batch.MaxRequestBytes {
		size = batch.MaxRequestBytes
	}
	// Each operation copies its header and its value.
	chunks, err := r.ReceiveBody(&Receiver{Source: source, MaxSize: size, GetMemorySize: func(size int) int { return 2 * size }})
	if errors.Is(err, ErrBodyTooLarge) {
		return nil, apierror.Errorf(apierror.KindTooLarge, "body_too_large", "the batch exceeds the limit of %d bytes", size)
	} else if err != nil {
		return nil, err
	}
	content := bytes.Join(chunks, nil)
	buffer.PutAll(chunks)
	if frames, err = batch.SplitFrames(content); err != nil {
		return nil, apierror.Invalidf("batch_malformed", "no operation was started: %v", err)
	}
	r.requestLease.Release()
	r.requestLease, err = r.admitter.Scheduler.AdmitBatch(tenant.ID, len(frames))
	return frames, err
}

// TakeAdmission lets a batched operation count as in progress after Close, while its response waits to be sent.
func (r *Request) TakeAdmission() fairshare.Lease {
	return r.requestLease.Split(r.requestLease.GetSize())
}
