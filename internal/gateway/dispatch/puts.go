package dispatch

import (
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
)

// maxInlinePuts take less time to start than a wakeup of another thread.
const maxInlinePuts = 16

// The server reads earlyPutRequest in place of a put that has been started. It cannot refuse that, and does
// not have to parse and copy the original, which has left the CPU cache by then.
var earlyPutRequest = []byte("PUT / HTTP/1.1\r\nHost: gateway\r\n\r\n")

// PutAdmitter returns the early put of a whole request, or nil to leave the request to the server. It must
// not block. The handler gets the result from httpio.TakeEarlyPut, and must then ignore the request.
type PutAdmitter func(header *fasthttp.RequestHeader, value []byte, arrivalTime, now time.Time) *gateway.EarlyPut

func (d *Dispatcher) startPuts(requests []*request) {
	for chunk := range slices.Chunk(requests, chunkLength) {
		if len(requests) <= maxInlinePuts {
			d.startPutChunk(chunk)
		} else {
			go d.startPutChunk(chunk)
		}
	}
}

func (d *Dispatcher) startPutChunk(requests []*request) {
	reader, now, onFinished := d.readers.Get().(*requestReader), time.Now(), d.servePrefetched
	defer d.readers.Put(reader)
	for _, next := range requests {
		value, _ := reader.parseHeader(next.input) // as in readRequest
		if put := d.admitPut(&reader.header, value, next.connection.GetArrivalTime(), now); put != nil {
			next.input = earlyPutRequest
			d.gateway.StartPut(put, &next.Prefetch, onFinished)
		} else {
			go d.serveRequests([]*gateway.Prefetch{&next.Prefetch})
		}
	}
}
