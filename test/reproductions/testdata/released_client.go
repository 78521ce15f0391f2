// This program uses the Go clients as every release has documented them. It is built inside the source of a release.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"golang.org/x/sync/errgroup"
)

const keyCount = 300

func requireResult[T any](result T, err error) T {
	requireError(err, nil)
	return result
}

func requireError(err, expected error) {
	if !errors.Is(err, expected) {
		log.Panicf("error is %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](actual, expected T) {
	if actual != expected {
		log.Panicf("result is %v, expected %v", actual, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

func main() {
	ctx, endpoints := context.Background(), []string{os.Getenv("CERTKV_ENDPOINTS")}
	operator := requireResult(admin.New(client.Config{Endpoints: endpoints, Token: os.Getenv("CERTKV_ADMIN_TOKEN")}))
	created := requireResult(operator.CreateTenant(ctx, "go-client"))
	tenant := requireResult(client.New(client.Config{Endpoints: endpoints, Token: created.Token}))
	checkSingleKeys(ctx, tenant)
	checkConcurrentCalls(ctx, tenant)

	readOnly := requireResult(operator.CreateTenantToken(ctx, "go-client", admin.CreateTokenRequest{ReadOnly: true}))
	reader := requireResult(client.New(client.Config{Endpoints: endpoints, Token: readOnly.Token}))
	requireError(reader.Delete(ctx, "key", nil), client.ErrForbidden)
	requireError(operator.RevokeTenantToken(ctx, "go-client", readOnly.ID), nil)
	requireError(getError(reader.GetUsage(ctx)), client.ErrUnauthorized)
	requireResult(operator.UpdateTenant(ctx, "go-client", admin.UpdateTenantRequest{QuotaBytes: new(uint64(1 << 30))}))
	requireEqual(requireResult(tenant.GetUsage(ctx)).KeyCount, keyCount)
	requireEqual(len(requireResult(operator.Locate(ctx, "go-client", "many/000")).Copies), 3)
	requireEqual(requireResult(operator.Reconcile(ctx)).MissingBodyCount, 0)
	requireResult(operator.WaitUntilHealthy(ctx, time.Minute))
}

func checkSingleKeys(ctx context.Context, tenant *client.Client) {
	for _, size := range []int{0, 100, 70_000, 3 << 20} {
		key, value := fmt.Sprint("café ☃/", size), make([]byte, size)
		rand.Read(value)
		options := &client.PutOptions{ContentType: "image/png", Metadata: json.RawMessage(`{"a":1}`), TTL: time.Hour, IfAbsent: true, IdempotencyKey: fmt.Sprint("put-", size)}
		stored := requireResult(tenant.Put(ctx, key, value, options))
		requireEqual(requireResult(tenant.Put(ctx, key, value, options)).Version, stored.Version)
		requireError(getError(tenant.Put(ctx, key, value, &client.PutOptions{IfAbsent: true})), client.ErrPreconditionFailed)
		item := requireResult(tenant.Get(ctx, key, nil))
		requireEqual(bytes.Equal(item.Value, value), true)
		requireEqual(item.ContentType+string(item.Metadata), `image/png{"a":1}`)
		requireEqual(requireResult(tenant.Head(ctx, key)).ExpiresAt, stored.ExpiresAt)
		requireError(getError(tenant.Get(ctx, key, &client.GetOptions{IfNotVersion: stored.Version})), client.ErrNotModified)
		if size > 0 {
			requireEqual(string(requireResult(tenant.Get(ctx, key, &client.GetOptions{Offset: 10, Length: 20})).Value), string(value[10:30]))
		}
		requireError(tenant.Delete(ctx, key, nil), nil)
		requireError(getError(tenant.Get(ctx, key, nil)), client.ErrNotFound)
	}
}

// checkConcurrentCalls makes the clients that have batches use them.
func checkConcurrentCalls(ctx context.Context, tenant *client.Client) {
	formatKey := func(index int) string { return fmt.Sprintf("many/%03d", index) }
	var calls errgroup.Group
	for index := range keyCount {
		calls.Go(func() error {
			key := formatKey(index)
			requireResult(tenant.Put(ctx, key, []byte(key), nil))
			requireEqual(string(requireResult(tenant.Get(ctx, key, nil)).Value), key)
			return nil
		})
	}
	requireError(calls.Wait(), nil)
	listedCount := 0
	for entry, err := range tenant.List(ctx, client.ListOptions{Prefix: "many/", PageSize: 70}) {
		requireEqual(requireResult(entry, err).Key, formatKey(listedCount))
		listedCount++
	}
	requireEqual(listedCount, keyCount)
}
