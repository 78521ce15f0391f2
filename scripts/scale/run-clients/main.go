// Command run-clients shows what users of the Go client, which retries, see of a fault. Each client has a tenant,
// and alternately overwrites a key and reads it back. It prints every call that fails or is slow, and then the totals.
//
//	CERTKV_ENDPOINTS=... CERTKV_ADMIN_TOKEN=... run-clients -count 100 -duration 5m
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
)

const (
	callInterval     = 50 * time.Millisecond
	slowCallDuration = time.Second
)

var callCount, failureCount atomic.Int64

func recordCall(call func() error) (isSuccess bool) {
	time.Sleep(callInterval)
	startedAt := time.Now()
	err := call()
	if callCount.Add(1); err != nil {
		failureCount.Add(1)
	}
	if elapsed := time.Since(startedAt); err != nil || elapsed >= slowCallDuration {
		fmt.Printf("started_at=%d seconds=%.1f error=%v\n", startedAt.Unix(), elapsed.Seconds(), err)
	}
	return err == nil
}

func overwriteAndRead(ctx context.Context, tenant *client.Client) {
	value := rand.Text()
	if !recordCall(func() error {
		_, err := tenant.Put(ctx, "key", []byte(value), nil)
		return err
	}) {
		return
	}
	recordCall(func() error {
		item, err := tenant.Get(ctx, "key", nil)
		if err == nil && string(item.Value) != value {
			err = fmt.Errorf("wrong answer: value is %q, expected %q", item.Value, value)
		}
		return err
	})
}

func main() {
	clientCount := flag.Int("count", 100, "number of clients")
	duration := flag.Duration("duration", time.Minute, "length of the run")
	flag.Parse()
	ctx, endsAt := context.Background(), time.Now().Add(*duration)
	endpoints := strings.Split(os.Getenv("CERTKV_ENDPOINTS"), ",")
	operator, err := admin.New(client.Config{Endpoints: endpoints, Token: os.Getenv("CERTKV_ADMIN_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	var clients sync.WaitGroup
	for range *clientCount {
		created, err := operator.CreateTenant(ctx, "client-"+strings.ToLower(rand.Text()))
		if err != nil {
			log.Fatal(err)
		}
		tenant, err := client.New(client.Config{Endpoints: endpoints, Token: created.Token})
		if err != nil {
			log.Fatal(err)
		}
		clients.Go(func() {
			for time.Now().Before(endsAt) {
				overwriteAndRead(ctx, tenant)
			}
		})
	}
	clients.Wait()
	fmt.Printf("call_count=%d failure_count=%d\n", callCount.Load(), failureCount.Load())
}
