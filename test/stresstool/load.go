package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// profile is one line of standard input, and replaces the previous one.
type profile struct {
	Command         string   `json:"command"` // "", "preload" or "check"
	Endpoints       []string `json:"endpoints"`
	Tokens          []string `json:"tokens"`
	Mode            string   `json:"mode"` // "", "queue" or "cas"
	Prefix          string   `json:"prefix"`
	Rate            float64  `json:"rate"`        // open loop, requests per second
	Concurrency     int      `json:"concurrency"` // closed loop
	PutFraction     float64  `json:"put_fraction"`
	DeleteFraction  float64  `json:"delete_fraction"`
	ListFraction    float64  `json:"list_fraction"`
	KeyCount        int      `json:"key_count"` // in mode "queue", the queue's length
	ValueSize       int      `json:"value_size"`
	MaxInFlight     int64    `json:"max_in_flight"`
	TimeoutMs       int      `json:"timeout_ms"`
	AttemptCount    int      `json:"attempt_count"`
	BackoffMs       int      `json:"backoff_ms"`
	PoolSize        int      `json:"pool_size"`
	ResetsOnTimeout int      `json:"resets_on_timeout"` // 1 closes with RST instead of FIN
	SendsTimeout    int      `json:"sends_timeout"`     // 1 sends X-Timeout-Ms
	CertificatePath string   `json:"certificate_path"`  // selects HTTPS
	UsesStream      int      `json:"uses_stream"`       // 1 sends the requests on a stream to each gateway
	LightToken      string   `json:"light_token"`       // of a tenant that shares the streams, and sends lightRate gets
	IsRecorded      bool     `json:"is_recorded"`

	tlsConfig *tls.Config
}

type operationKind uint8

const (
	kindGet operationKind = iota
	kindPut
	kindDelete
	kindList
	valueHeaderSize = 20
	maxRunTime      = time.Hour
)

var (
	kindNames                           = []string{"get", "put", "delete", "list"}
	startTime                           = time.Now()
	currentProfile                      atomic.Pointer[profile]
	lastWriteID                         atomic.Uint64
	inFlightCount, queueHead, queueTail atomic.Int64
	openCounts                          [16]atomic.Int64
	isUnready                           [16]atomic.Bool
	contentPool                         = make([]byte, 8<<20)
	poolLock, intervalLock              sync.Mutex
	idleConnections                     [16][]*connection
	interval                            = newInterval()
	history                             eventLog
	workerJobs                          = make(chan func())
)

type intervalStatistics struct {
	latencies map[string][]time.Duration
	counts    map[string]int
	maxLag    time.Duration
}

func newInterval() *intervalStatistics {
	return &intervalStatistics{latencies: map[string][]time.Duration{}, counts: map[string]int{}}
}

func addCount(name string, count int) {
	intervalLock.Lock()
	interval.counts[name] += count
	intervalLock.Unlock()
}

type connection struct {
	net.Conn
	reader               *bufio.Reader
	buffer               []byte
	lastUsed             time.Time
	gateway, unreadCount int
}

type reply struct {
	status           int // 0: no reply; -1: not sent
	code             string
	version, writeID uint64
	isCorrupt        bool
}

func acquireConnection(p *profile, deadline time.Time) (*connection, int) {
	first := rand.IntN(len(p.Endpoints))
	for offset := range 2 * len(p.Endpoints) {
		gateway := (first + offset) % len(p.Endpoints)
		if offset < len(p.Endpoints) && isUnready[gateway].Load() {
			continue
		} else if time.Now().After(deadline) { // A dial has timed out. An idle connection would fail at once, and be closed.
			break
		}
		poolLock.Lock()
		var c *connection
		if count := len(idleConnections[gateway]); count > 0 {
			c, idleConnections[gateway] = idleConnections[gateway][count-1], idleConnections[gateway][:count-1]
		}
		poolLock.Unlock()
		if c != nil {
			return c, gateway
		}
		if c = dialGateway(p, gateway, deadline); c != nil {
			return c, gateway
		}
	}
	return nil, 0
}

// monitorGateway checks /readyz every 500 ms, as a load balancer does. It keeps PoolSize connections open, so that a
// stall does not make the generator spend its CPU time on new connections. It adds none during a backlog.
func monitorGateway(gateway int, p *profile) {
	client := http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: p.tlsConfig}}
	for range time.Tick(500 * time.Millisecond) {
		response, err := client.Get(p.getScheme() + p.Endpoints[gateway] + "/readyz")
		if err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		isReady := err == nil && response.StatusCode == http.StatusOK
		isUnready[gateway].Store(!isReady)
		poolLock.Lock()
		idle, count := idleConnections[gateway], 0
		for count < len(idle) && (!isReady && !os.IsTimeout(err) || count < 400 && time.Since(idle[count].lastUsed) > 30*time.Second) {
			count++
		}
		idleConnections[gateway] = idle[count:]
		poolLock.Unlock()
		var refreshed []*connection
		for _, c := range idle[:count] {
			if isReady && c.refresh() {
				refreshed = append(refreshed, c)
			} else {
				c.Close()
			}
		}
		for range min(1500, p.PoolSize/len(p.Endpoints)-int(openCounts[gateway].Load())) {
			if !isReady || currentProfile.Load().Rate > 0 && inFlightCount.Load() > 100 {
				break
			} else if c := dialGateway(p, gateway, time.Now().Add(time.Second)); c != nil && c.refresh() {
				refreshed = append(refreshed, c)
			}
		}
		poolLock.Lock()
		idleConnections[gateway] = append(idleConnections[gateway], refreshed...)
		poolLock.Unlock()
	}
}

// refresh resets the gateway's idle timeout with a request whose response the next user of c discards.
func (c *connection) refresh() bool {
	c.SetDeadline(time.Now().Add(time.Second))
	_, err := c.Write([]byte("HEAD /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n"))
	c.lastUsed, c.unreadCount = time.Now(), c.unreadCount+1
	return err == nil
}

func (c *connection) Close() error {
	openCounts[c.gateway].Add(-1)
	return c.Conn.Close()
}

// dialGateway varies the source address, because the kernel's search for a free port is slow when most are in use.
func dialGateway(p *profile, gateway int, deadline time.Time) *connection {
	addCount("dials", 1)
	dialer := net.Dialer{Deadline: deadline, KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 7, byte(rand.IntN(16)), byte(1+rand.IntN(250)))},
		Control: func(_, _ string, raw syscall.RawConn) error {
			const bindAddressNoPort = 24
			return raw.Control(func(descriptor uintptr) { syscall.SetsockoptInt(int(descriptor), syscall.SOL_IP, bindAddressNoPort, 1) })
		}}
	dialed, err := dialer.Dial("tcp", p.Endpoints[gateway])
	if err != nil {
		return nil
	}
	if p.tlsConfig != nil {
		secure := tls.Client(dialed, p.tlsConfig)
		if secure.SetDeadline(deadline); secure.Handshake() != nil {
			dialed.Close()
			return nil
		}
		dialed = secure
	}
	openCounts[gateway].Add(1)
	return &connection{Conn: dialed, reader: bufio.NewReaderSize(dialed, 2048), gateway: gateway}
}

func getContent(writeID uint64, size int) []byte {
	return contentPool[writeID*7919%(1<<20):][:size-valueHeaderSize]
}

func (p *profile) getScheme() string {
	if p.tlsConfig != nil {
		return "https://"
	}
	return "http://"
}

func (p *profile) getToken(key int64) string { return p.Tokens[key%int64(len(p.Tokens))] }

// appendStartLine omits the protocol's version.
func appendStartLine(request []byte, p *profile, kind operationKind, key int64) []byte {
	switch index := key / int64(len(p.Tokens)); {
	case kind == kindList && p.Mode == "queue":
		return fmt.Appendf(request, "GET /v1/keys?limit=100&prefix=%s", p.Prefix)
	case kind == kindList:
		return fmt.Appendf(request, "GET /v1/keys?limit=100&prefix=%s%08d", p.Prefix, index/100)
	default:
		return fmt.Appendf(request, "%s /v1/keys/%s%010d", [...]string{"GET", "PUT", "DELETE"}[kind], p.Prefix, index)
	}
}

func (c *connection) readReply(p *profile, kind operationKind) (result reply, isClosing bool, _ error) {
	size := 0
	line, err := c.reader.ReadSlice('\n')
	for ; err == nil && c.unreadCount > 0; line, err = c.reader.ReadSlice('\n') {
		if len(line) <= 2 {
			c.unreadCount--
		}
	}
	if err == nil {
		result.status, _ = strconv.Atoi(string(line[9:12]))
	}
	for err == nil {
		if line, err = c.reader.ReadSlice('\n'); len(line) <= 2 {
			break
		}
		name, value, _ := bytes.Cut(line[:len(line)-2], []byte(": "))
		switch string(name) { // HAProxy writes names in lower case.
		case "Content-Length", "content-length":
			size, _ = strconv.Atoi(string(value))
		case "ETag", "Etag", "etag":
			result.version, _ = strconv.ParseUint(string(value[1:len(value)-1]), 10, 64)
		case "X-Certkv-Error", "x-certkv-error":
			result.code = string(value)
		case "Connection", "connection":
			isClosing = string(value) == "close"
		case "Transfer-Encoding", "transfer-encoding":
			log.Fatal("unexpected header Transfer-Encoding")
		}
	}
	c.buffer = slices.Grow(c.buffer[:0], size)[:size]
	if err == nil {
		_, err = io.ReadFull(c.reader, c.buffer)
	}
	if err != nil {
		return reply{}, false, err
	}
	if kind == kindGet && result.status == 200 {
		result.writeID, _ = strconv.ParseUint(string(c.buffer[:min(size, valueHeaderSize-1)]), 10, 64)
		result.isCorrupt = size != p.ValueSize || !bytes.Equal(c.buffer[valueHeaderSize:], getContent(result.writeID, size))
	}
	if result.status >= 500 && rand.IntN(20000) == 0 {
		log.Printf("sampled error of kind=%s: %s", kindNames[kind], bytes.TrimSpace(c.buffer))
	}
	return result, isClosing, nil
}

func sendRequest(p *profile, kind operationKind, key int64, writeID uint64, extraHeader string) reply {
	if p.UsesStream == 1 {
		return sendStreamed(p, kind, key, writeID, extraHeader)
	}
	deadline := time.Now().Add(time.Duration(p.TimeoutMs) * time.Millisecond)
	c, gateway := acquireConnection(p, deadline)
	if c == nil {
		return reply{status: -1, code: "connect"}
	}
	request := appendStartLine(c.buffer[:0], p, kind, key)
	request = append(append(request, " HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer "...), p.getToken(key)...)
	request = append(append(request, "\r\n"...), extraHeader...)
	if p.SendsTimeout == 1 {
		request = fmt.Appendf(request, "X-Timeout-Ms: %d\r\n", p.TimeoutMs)
	}
	if kind == kindPut {
		request = append(fmt.Appendf(request, "Content-Length: %d\r\n\r\n%019d:", p.ValueSize, writeID), getContent(writeID, p.ValueSize)...)
	} else {
		request = append(request, "\r\n"...)
	}
	c.buffer = request
	c.SetDeadline(deadline)
	c.Write(request)
	result, isClosing, err := c.readReply(p, kind)
	if err != nil {
		if plain, ok := c.Conn.(*net.TCPConn); ok && p.ResetsOnTimeout == 1 {
			plain.SetLinger(0)
		}
		c.Close()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return reply{code: "timeout"}
		}
		return reply{code: "reset"}
	}
	if isClosing {
		c.Close()
		return result
	}
	c.lastUsed = time.Now()
	poolLock.Lock()
	idleConnections[gateway] = append(idleConnections[gateway], c)
	poolLock.Unlock()
	return result
}

func (r reply) isSuccess() bool { return r.status/100 == 2 || r.status == 404 }

// runOperation sends up to AttemptCount attempts, and counts the latency from scheduledTime.
func runOperation(p *profile, kind operationKind, key int64, scheduledTime time.Time, extraHeader string) (result reply) {
	e := event{kind: kind, key: key, start: time.Since(startTime)}
	if kind == kindPut || kind == kindDelete {
		e.writeID = lastWriteID.Add(1)
		if p.AttemptCount > 1 {
			extraHeader += fmt.Sprintf("Idempotency-Key: %d\r\n", e.writeID)
		}
	}
	for attempt := 1; ; attempt++ {
		result = sendRequest(p, kind, key, e.writeID, extraHeader)
		e.isUnknown = e.isUnknown || result.status == 0 || result.status == 504
		if result.status > 0 && result.status < 500 || attempt >= p.AttemptCount {
			break
		}
		addCount("retries", 1)
		time.Sleep(rand.N(time.Duration(2*p.BackoffMs<<(attempt-1))*time.Millisecond + 1))
	}
	e.end, e.status, e.version = time.Since(startTime), int16(result.status), result.version
	if kind == kindGet {
		e.writeID = result.writeID
	}
	latency := time.Since(scheduledTime)
	intervalLock.Lock()
	defer intervalLock.Unlock()
	name := kindNames[kind]
	switch {
	case result.isCorrupt:
		interval.counts["error corrupt"]++
	case !result.isSuccess():
		interval.counts["error "+name+" "+result.code]++
		name = "failure"
	case latency > time.Second:
		interval.counts["late"]++
	default:
		interval.counts["good"]++
	}
	interval.latencies[name] = append(interval.latencies[name], latency)
	if p.IsRecorded && kind != kindList {
		history.addEvent(e)
	}
	return result
}

func runRandomOperation(p *profile, scheduledTime time.Time) {
	kind, key := kindGet, rand.Int64N(int64(p.KeyCount))
	switch choice := rand.Float64(); {
	case choice < p.PutFraction:
		kind = kindPut
	case choice < p.PutFraction+p.DeleteFraction:
		kind = kindDelete
	case choice < p.PutFraction+p.DeleteFraction+p.ListFraction:
		kind = kindList
	}
	switch {
	case p.Mode == "cas":
		if read := runOperation(p, kindGet, key, scheduledTime, ""); read.status == 200 {
			runOperation(p, kindPut, key, time.Now(), fmt.Sprintf("If-Match: \"%d\"\r\n", read.version))
		}
		return
	case p.Mode == "queue" && kind != kindList:
		if queueTail.Load()-queueHead.Load() > int64(p.KeyCount) {
			kind, key = kindDelete, queueHead.Add(1)
		} else {
			kind, key = kindPut, queueTail.Add(1)
		}
	}
	runOperation(p, kind, key, scheduledTime, "")
}

// startJob reuses an idle goroutine if there is one, which avoids the growth of a new stack.
func startJob(job func()) {
	inFlightCount.Add(1)
	select {
	case workerJobs <- job:
	default:
		go func() {
			for ; ; job = <-workerJobs {
				job()
				inFlightCount.Add(-1)
			}
		}()
	}
}

// generateLoad runs until p is replaced. An arrival beyond MaxInFlight counts as dropped.
func generateLoad(p *profile) {
	for range p.Concurrency {
		startJob(func() {
			for currentProfile.Load() == p {
				runRandomOperation(p, time.Now())
			}
		})
	}
	if p.UsesStream == 1 && p.LightToken != "" {
		go sendLightLoad(p)
	}
	for next := time.Now(); p.Rate > 0 && currentProfile.Load() == p; time.Sleep(500 * time.Microsecond) {
		offeredCount, droppedCount, now := 0, 0, time.Now()
		lag := now.Sub(next)
		for ; next.Before(now); next = next.Add(time.Duration(rand.ExpFloat64() / p.Rate * 1e9)) {
			offeredCount++
			if scheduledTime := next; inFlightCount.Load() < p.MaxInFlight {
				startJob(func() { runRandomOperation(p, scheduledTime) })
			} else {
				droppedCount++
			}
		}
		intervalLock.Lock()
		interval.counts["offered"] += offeredCount
		interval.counts["dropped"] += droppedCount
		interval.maxLag = max(interval.maxLag, lag)
		intervalLock.Unlock()
	}
}

// visitAllKeys repeats an operation on each key until it succeeds, for at most 120 s, and returns the number that did not.
func visitAllKeys(p *profile, kind operationKind) int64 {
	var nextKey, failedCount atomic.Int64
	var workers sync.WaitGroup
	deadline := time.Now().Add(120 * time.Second)
	for range max(8, min(768, (16<<20)/p.ValueSize)) {
		workers.Go(func() {
			for key := nextKey.Add(1) - 1; key < int64(p.KeyCount); key = nextKey.Add(1) - 1 {
				for !runOperation(p, kind, key, time.Now(), "").isSuccess() {
					if time.Now().After(deadline) {
						failedCount.Add(1)
						break
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	workers.Wait()
	return failedCount.Load()
}

func printJSON(value any) {
	encoded, _ := json.Marshal(value)
	os.Stdout.Write(append(encoded, '\n'))
}

func printIntervals() {
	for range time.Tick(time.Second) {
		intervalLock.Lock()
		finished := interval
		interval = newInterval()
		intervalLock.Unlock()
		latencies := map[string][]float64{} // count, p50, p99 and maximum in milliseconds
		for name, values := range finished.latencies {
			slices.Sort(values)
			count := len(values)
			latencies[name] = []float64{float64(count), values[count/2].Seconds() * 1e3, values[count*99/100].Seconds() * 1e3, values[count-1].Seconds() * 1e3}
		}
		printJSON(map[string]any{"counts": finished.counts, "latencies": latencies, "in_flight": inFlightCount.Load(), "lag_ms": finished.maxLag.Milliseconds()})
	}
}

func runLoad() {
	time.AfterFunc(maxRunTime, func() { log.Fatalf("the generator ran for maxRunTime=%s", maxRunTime) })
	rand.NewChaCha8([32]byte{}).Read(contentPool)
	lastWriteID.Store(uint64(time.Now().UnixMicro()) * 100)
	go printIntervals()
	input := bufio.NewScanner(os.Stdin)
	for input.Buffer(nil, 1<<22); input.Scan(); {
		p := &profile{}
		requireNoError(json.Unmarshal(input.Bytes(), p))
		if p.CertificatePath != "" {
			certificate, err := os.ReadFile(p.CertificatePath)
			requireNoError(err)
			p.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", MinVersion: tls.VersionTLS13}
			p.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
		}
		if currentProfile.Swap(p) == nil {
			for gateway := range p.Endpoints {
				go monitorGateway(gateway, p)
			}
		}
		switch p.Command {
		case "preload":
			printJSON(map[string]any{"result": map[string]any{"failed_count": visitAllKeys(p, kindPut)}})
		case "check":
			for inFlightCount.Load() > 0 {
				time.Sleep(50 * time.Millisecond)
			}
			unreadableCount := visitAllKeys(p, kindGet)
			events := slices.Concat(history.chunks...)
			printJSON(map[string]any{"result": map[string]any{"unreadable_count": unreadableCount, "event_count": len(events), "violations": checkHistory(events)}})
		default:
			go generateLoad(p)
		}
	}
}
