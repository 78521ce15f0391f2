package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
)

var (
	dialers      [16]*stream.Dialer
	dialersOnce  sync.Once
	streamedPool = sync.Pool{New: func() any { return &streamedCall{connection: connection{reader: bufio.NewReaderSize(nil, 2048)}} }}
)

type streamedCall struct {
	stream.Call
	connection   connection // has only the buffers
	header, body []byte
}

const lightRate = 50

// sendLightLoad runs until p is replaced, and counts the gets that fail or take over a second.
func sendLightLoad(p *profile) {
	light := *p
	light.Tokens, light.Prefix = []string{p.LightToken}, "absent"
	for ; currentProfile.Load() == p; time.Sleep(time.Second / lightRate) {
		go func() {
			addCount("light offered", 1)
			if startedAt := time.Now(); !sendStreamed(&light, kindGet, 0, 0, "").isSuccess() || time.Since(startedAt) > time.Second {
				addCount("light lost", 1)
			}
		}()
	}
}

// sendStreamed is sendRequest on a stream. A closed loop waits for credit, as a tool does, and an open one is refused.
func sendStreamed(p *profile, kind operationKind, key int64, writeID uint64, extraHeader string) reply {
	dialersOnce.Do(func() {
		for index, address := range p.Endpoints {
			dialers[index] = stream.NewDialer(&http.Transport{TLSClientConfig: p.tlsConfig}, p.getScheme()+address)
		}
	})
	call, token := streamedPool.Get().(*streamedCall), p.getToken(key)
	defer streamedPool.Put(call)
	call.header = append(append(appendStartLine(call.header[:0], p, kind, key), "\r\nAuthorization: Bearer "...), token...)
	call.header, call.body = append(append(call.header, "\r\n"...), extraHeader...), call.body[:0]
	if p.SendsTimeout == 1 {
		call.header = fmt.Appendf(call.header, "X-Timeout-Ms: %d\r\n", p.TimeoutMs)
	}
	if kind == kindPut {
		call.header = fmt.Appendf(call.header, "Content-Length: %d\r\n", p.ValueSize)
		call.body = append(fmt.Appendf(call.body, "%019d:", writeID), getContent(writeID, p.ValueSize)...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(p.TimeoutMs)*time.Millisecond)
	defer cancel()
	request := stream.Request{Header: call.header, Body: call.body, Tenant: token, WaitsForCredit: p.Rate == 0}
	err := dialers[rand.IntN(len(p.Endpoints))].Start(ctx, &call.Call, request, func() string { return "Bearer " + token })
	if errors.Is(err, stream.ErrNoCredit) {
		return reply{status: -1, code: "no credit"}
	} else if err != nil {
		return reply{status: -1, code: "connect"}
	}
	defer call.Close()
	call.connection.reader.Reset(call)
	switch result, _, err := call.connection.readReply(p, kind); {
	case err == nil:
		return result
	case errors.Is(err, stream.ErrRefused):
		return reply{status: -1, code: "no memory"}
	case errors.Is(err, context.DeadlineExceeded):
		return reply{code: "timeout"}
	}
	return reply{code: "reset"}
}
