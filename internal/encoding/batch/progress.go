package batch

import (
	"context"
	"io"
	"time"
)

// minProgressInterval keeps a fast batch from notifying every waiting call once per frame.
const minProgressInterval = 10 * time.Millisecond

type progressKey struct{}

// WithProgress makes a Transport call onProgress while the response to the request's batch arrives.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

func (o *outgoing) reportProgress() {
	if time.Since(o.progressReportedAt) < minProgressInterval {
		return
	}
	o.progressReportedAt = time.Now()
	for _, c := range o.calls {
		if c == nil {
			continue
		}
		if onProgress, ok := c.ctx.Value(progressKey{}).(func()); ok {
			onProgress()
		}
	}
}

type progressReader struct {
	source     io.Reader
	onProgress func()
}

// NewProgressReader calls onProgress after each read of source.
func NewProgressReader(source io.Reader, onProgress func()) io.Reader {
	return progressReader{source, onProgress}
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.onProgress()
	return byteCount, err
}
