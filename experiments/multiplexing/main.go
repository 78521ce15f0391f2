//go:build ignore

// Measures operations per server CPU-second, for journal/multiplexing.md.
//
//	main serve ADDRESS            answers HTTP/2 requests with 1 KiB, and does nothing else
//	main http2 URL CALLERS PID    loads that server
//	main get|put URL CALLERS PID...  loads a cluster through the Go client, with CERTKV_TOKEN
//	main full URL CALLERS PID...  sends full batches of gets, without the client
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/encoding/batch"
)

const keyCount, duration = 2000, 3 * time.Second

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readCPUSeconds(processIDs ...string) (total float64) {
	for _, id := range processIDs {
		fields := strings.Fields(string(requireValue(os.ReadFile("/proc/" + id + "/stat"))))
		total += float64(requireValue(strconv.Atoi(fields[13]))+requireValue(strconv.Atoi(fields[14]))) / 100
	}
	return total
}

func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

func main() {
	mode, address, ctx := os.Args[1], os.Args[2], context.Background()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	if value := make([]byte, 1024); mode == "serve" {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Write(value) })
		panic((&http.Server{Addr: address, Protocols: &protocols, Handler: handler}).ListenAndServe())
	}
	tenant := requireValue(client.New(client.Config{Endpoints: []string{address}, Token: os.Getenv("CERTKV_TOKEN")}))
	http2Client := http.Client{Transport: &http.Transport{Protocols: &protocols}}
	connections := &http.Transport{MaxIdleConnsPerHost: 64}
	var operationCount atomic.Int64
	operations := map[string]func(key string){
		"put": func(key string) {
			requireValue(tenant.Put(ctx, key, fmt.Appendf(make([]byte, 0, 1024), "%s %d", key, rand.Uint64())[:1024], nil))
		},
		"get": func(key string) {
			if !bytes.HasPrefix(requireValue(tenant.Get(ctx, key, nil)).Value, []byte(key+" ")) {
				panic("key " + key + " has the value of another")
			}
		},
		"full": func(key string) {
			var content []byte
			first := requireValue(strconv.Atoi(key))
			formatKey := func(id uint16) string { return strconv.Itoa((first + int(id)) % keyCount) }
			for id := range uint16(batch.MaxOperations) {
				content = batch.AppendFrame(content, batch.Frame{ID: id, Header: []byte("GET /v1/key?key=" + formatKey(id) + "\r\n")})
			}
			request := requireValue(http.NewRequest("POST", address+batch.Path, bytes.NewReader(content)))
			request.Header.Set("Authorization", "Bearer "+os.Getenv("CERTKV_TOKEN"))
			response := requireValue(connections.RoundTrip(request))
			for range batch.MaxOperations {
				if frame := requireValue(batch.ReadFrame(response.Body)); !bytes.HasPrefix(frame.Body, []byte(formatKey(frame.ID)+" ")) {
					panic(string(frame.Header))
				}
			}
			requireValue(io.Copy(io.Discard, response.Body))
			operationCount.Add(batch.MaxOperations - 1)
		},
		"http2": func(key string) {
			requireValue(io.Copy(io.Discard, requireValue(http2Client.Get(address+"/"+key)).Body))
		},
	}
	if mode == "get" || mode == "full" {
		runConcurrently(keyCount, func(index int) { operations["put"](strconv.Itoa(index)) })
	}
	operations[mode]("0")
	operationCount.Store(0)
	serverCPU, clientCPU, start := readCPUSeconds(os.Args[4:]...), readCPUSeconds("self"), time.Now()
	runConcurrently(requireValue(strconv.Atoi(os.Args[3])), func(int) {
		for keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, keyCount-1); time.Since(start) < duration; {
			operations[mode](strconv.FormatUint(keys.Uint64(), 10))
			operationCount.Add(1)
		}
	})
	count := float64(operationCount.Load())
	fmt.Printf("%s, %s callers: %.0f/s, %.0f per server CPU-second, %.0f per client CPU-second\n", mode, os.Args[3],
		count/time.Since(start).Seconds(), count/(readCPUSeconds(os.Args[4:]...)-serverCPU), count/(readCPUSeconds("self")-clientCPU))
}
