// Command probe-network measures the latency that a network alone gives to the hops of a get. Its servers
// only forward fixed-size messages over TCP.
//
//	probe-network -listen :7399                            on control and storage hosts
//	probe-network -listen :7399 CONTROL,... STORAGE,...    on gateway hosts
//	probe-network -rate 100 -duration 30s GATEWAY,...      on a client host
//
// Each argument is a hop: a list of HOST:PORT, of which every message visits a random one, in the order of
// the arguments. A server answers after its hops; a client prints percentiles of its hops' total latency.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	dialTimeout  = 30 * time.Second
	drainTimeout = 2 * time.Second
)

// message starts with its call id.
type message [256]byte

// peer multiplexes calls over one connection. After a failure its calls are never answered.
type peer struct {
	connection net.Conn
	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]func()
}

func dialPeer(address string) *peer {
	deadline := time.Now().Add(dialTimeout)
	connection, err := net.Dial("tcp", address)
	for ; err != nil; connection, err = net.Dial("tcp", address) {
		if time.Now().After(deadline) {
			log.Fatalf("dial %s: %v", address, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	p := &peer{connection: connection, calls: map[uint64]func(){}}
	go readMessages(connection, p.finishCall)
	return p
}

func readMessages(connection net.Conn, handle func(message)) {
	defer connection.Close()
	reader := bufio.NewReader(connection)
	var received message
	for {
		if _, err := io.ReadFull(reader, received[:]); err != nil {
			return
		}
		handle(received)
	}
}

func (p *peer) startCall(done func()) {
	var request message
	p.mutex.Lock()
	p.lastCallID++
	p.calls[p.lastCallID] = done
	binary.LittleEndian.PutUint64(request[:], p.lastCallID)
	p.mutex.Unlock()
	_, _ = p.connection.Write(request[:])
}

func (p *peer) finishCall(response message) {
	callID := binary.LittleEndian.Uint64(response[:])
	p.mutex.Lock()
	done := p.calls[callID]
	delete(p.calls, callID)
	p.mutex.Unlock()
	done()
}

func visitHops(hops [][]*peer, done func()) {
	if len(hops) == 0 {
		done()
		return
	}
	hops[0][rand.IntN(len(hops[0]))].startCall(func() { visitHops(hops[1:], done) })
}

func serveMessages(address string, hops [][]*peer) error {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go readMessages(connection, func(request message) {
				visitHops(hops, func() { _, _ = connection.Write(request[:]) })
			})
		}
	}
	return err
}

// measureLatency sends Poisson arrivals, whatever the answers do.
func measureLatency(hops [][]*peer, rate float64, duration time.Duration) error {
	var mutex sync.Mutex
	var latencies []time.Duration
	startedAt, sentCount := time.Now(), 0
	for offset := time.Duration(0); offset < duration; offset += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
		time.Sleep(time.Until(startedAt.Add(offset)))
		sentAt := time.Now()
		sentCount++
		visitHops(hops, func() {
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(sentAt))
		})
	}
	time.Sleep(drainTimeout)
	mutex.Lock()
	defer mutex.Unlock()
	if len(latencies) == 0 {
		return fmt.Errorf("none of %d messages was answered", sentCount)
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	fmt.Printf("sent=%d answered=%d p50_ms=%.2f p90_ms=%.2f p99_ms=%.2f\n", sentCount, len(latencies), getPercentile(50), getPercentile(90), getPercentile(99))
	return nil
}

func main() {
	listenAddress := flag.String("listen", "", "serve on this address instead of measuring")
	rate := flag.Float64("rate", 100, "messages per second")
	duration := flag.Duration("duration", 10*time.Second, "length of the measurement")
	flag.Parse()
	hops := make([][]*peer, flag.NArg())
	for index, list := range flag.Args() {
		for address := range strings.SplitSeq(list, ",") {
			hops[index] = append(hops[index], dialPeer(address))
		}
	}
	if *listenAddress != "" {
		log.Fatal(serveMessages(*listenAddress, hops))
	}
	if err := measureLatency(hops, *rate, *duration); err != nil {
		log.Fatal(err)
	}
}
