package bench

import (
	"encoding/json"
	"fmt"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// class groups the requests that share a histogram and a latency limit.
type class uint8

const (
	classGetSmall class = iota
	classGetLarge
	classGetAbsent
	classPutSmall
	classPutLarge
	classDelete
	classList
	classCount
)

var classNames = [classCount]string{"get_small", "get_large", "get_absent", "put_small", "put_large", "delete", "list"}

const (
	maxSmallValueBytes = 64 << 10
	maxRecordedLatency = time.Minute
)

func classifyBySize(small, large class, byteCount int32) class {
	if byteCount > maxSmallValueBytes {
		return large
	}
	return small
}

// getLatencyLimit returns the latency that 99% of the class's requests must meet.
func getLatencyLimit(requestClass class, byteCount int32) time.Duration {
	switch requestClass {
	case classGetSmall, classGetAbsent:
		return 10 * time.Millisecond
	case classPutSmall, classDelete:
		return 50 * time.Millisecond
	case classList:
		return 100 * time.Millisecond
	default:
		return 50*time.Millisecond + 20*time.Millisecond*time.Duration(byteCount)>>20
	}
}

// Histogram is an HDR histogram of microseconds with 1% precision. The zero value is empty.
// Its JSON form has percentiles for readers and the encoded histogram for merging.
type Histogram struct {
	counts *hdrhistogram.Histogram
}

type histogramJSON struct {
	P50     float64 `json:"p50_ms"`
	P90     float64 `json:"p90_ms"`
	P99     float64 `json:"p99_ms"`
	P999    float64 `json:"p999_ms"`
	Max     float64 `json:"max_ms"`
	Encoded string  `json:"hdr,omitempty"`
}

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)
	}
	return h.counts
}

func (h *Histogram) record(latency time.Duration) {
	_ = h.getCounts().RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is in range.
}

func (h *Histogram) merge(other Histogram) {
	if other.counts != nil {
		h.getCounts().Merge(other.counts)
	}
}

// GetMilliseconds returns the latency at a percentile from 0 to 100, or 0 for an empty histogram.
func (h *Histogram) GetMilliseconds(percentile float64) float64 {
	if h.counts == nil {
		return 0
	}
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	summary := histogramJSON{P50: h.GetMilliseconds(50), P90: h.GetMilliseconds(90), P99: h.GetMilliseconds(99), P999: h.GetMilliseconds(99.9), Max: h.GetMilliseconds(100)}
	if h.counts != nil {
		encoded, err := h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, fmt.Errorf("encode histogram: %w", err)
		}
		summary.Encoded = string(encoded)
	}
	return json.Marshal(summary)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(content []byte) (err error) {
	var summary histogramJSON
	err = json.Unmarshal(content, &summary)
	if err == nil && summary.Encoded != "" {
		h.counts, err = hdrhistogram.Decode([]byte(summary.Encoded))
	}
	return err
}
