package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	natsConnectionCount = 4
	natsBucket          = "entries"
	natsRetryDelay      = 200 * time.Millisecond
	// A server's name is its client port, so that the name of the leader gives its address.
	natsConfig = `server_name: "%[1]d"
listen: "127.0.0.1:%[1]d"
max_payload: 8MB
max_pending: 512MB
jetstream { store_dir: "data%[1]d", max_file_store: 16GB, sync_interval: always }
cluster { name: peers, listen: %s, routes: [%s] }
`
)

// startNATS starts 3 JetStream servers that sync every write. Clients connect to the bucket's leader, which answers all reads.
func startNATS(ctx context.Context, c *cluster) ([]clientMode, error) {
	firstPort := c.port + natsPortOffset
	routes := strings.Join(c.formatAddresses(`"nats://%s"`, natsPortOffset+3, 3), ",")
	for index, routeAddress := range c.formatAddresses("%q", natsPortOffset+3, 3) {
		name := fmt.Sprint(index, ".conf")
		if err := c.writeFile(name, fmt.Sprintf(natsConfig, firstPort+index, routeAddress, routes)); err != nil {
			return nil, err
		}
		if err := c.startServer("env GOGC=400 nats-server --config %s", name); err != nil {
			return nil, err
		}
	}
	var leaderPort string
	if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		client, err := connectNATS(c, fmt.Sprint(firstPort))
		if err == nil {
			leaderPort, err = createBucket(ctx, client)
		}
		return err
	}); err != nil {
		return nil, err
	}
	stores := make([]store, natsConnectionCount)
	for index := range stores {
		client, err := connectNATS(c, leaderPort)
		if err != nil {
			return nil, err
		}
		bucket, err := client.KeyValue(ctx, natsBucket)
		if err != nil {
			return nil, err
		}
		stores[index] = natsStore{bucket}
	}
	return []clientMode{{true, shareStores(stores...)}}, nil
}

func connectNATS(c *cluster, port string) (jetstream.JetStream, error) {
	connection, err := nats.Connect("127.0.0.1:" + port)
	if err != nil {
		return nil, err
	}
	c.addCleanup(connection.Close)
	return jetstream.New(connection, jetstream.WithDefaultTimeout(requestTimeout))
}

// createBucket disables direct gets, which a stale follower could answer.
func createBucket(ctx context.Context, client jetstream.JetStream) (leaderName string, _ error) {
	bucket, err := client.CreateOrUpdateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: natsBucket, Replicas: 3})
	if err != nil {
		return "", err
	}
	status, err := bucket.Status(ctx)
	if err != nil {
		return "", err
	}
	info := status.(*jetstream.KeyValueBucketStatus).StreamInfo()
	info.Config.AllowDirect = false
	_, err = client.UpdateStream(ctx, info.Config)
	return info.Cluster.Leader, err
}

type natsStore struct{ bucket jetstream.KeyValue }

func (s natsStore) getValue(ctx context.Context, key string, _ *bytes.Buffer) ([]byte, error) {
	entry, err := s.bucket.Get(ctx, key)
	if errors.Is(err, jetstream.ErrKeyNotFound) {
		return nil, errNotFound
	} else if err != nil {
		return nil, err
	}
	return entry.Value(), nil
}

// putValue repeats a put that the leader refuses because its queue is full.
func (s natsStore) putValue(ctx context.Context, key string, value []byte) error {
	for ; ; time.Sleep(natsRetryDelay) {
		_, err := s.bucket.Put(ctx, key, value)
		if refusal, ok := errors.AsType[*jetstream.APIError](err); !ok || refusal.Code != http.StatusTooManyRequests {
			return err
		}
	}
}
