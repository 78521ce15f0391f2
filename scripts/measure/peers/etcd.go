package main

import (
	"bytes"
	"context"
	"fmt"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const etcdConnectionCount = 2

// startEtcd starts 3 members. Clients connect to the leader, and their reads are linearizable.
func startEtcd(ctx context.Context, c *cluster) ([]clientMode, error) {
	urls := c.formatAddresses("http://%s", etcdPortOffset, 6)
	clientURLs, peerURLs := urls[:3], urls[3:]
	members := fmt.Sprintf("member0=%s,member1=%s,member2=%s", peerURLs[0], peerURLs[1], peerURLs[2])
	for index := range clientURLs {
		if err := c.startServer(`env GOGC=200 etcd --name member%d --initial-cluster %s
			--listen-client-urls %[3]s --advertise-client-urls %[3]s --listen-peer-urls %[4]s --initial-advertise-peer-urls %[4]s
			--election-timeout 3000 --quota-backend-bytes %d --backend-bbolt-freelist-type map --log-level error`,
			index, members, clientURLs[index], peerURLs[index], 8<<30); err != nil {
			return nil, err
		}
	}
	anyMember, err := connectEtcd(c, clientURLs...)
	if err != nil {
		return nil, err
	}
	var leaderURL string
	if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		for _, leaderURL = range clientURLs {
			if status, err := anyMember.Status(ctx, leaderURL); err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return fmt.Errorf("no leader among %v", clientURLs)
	}); err != nil {
		return nil, err
	}
	stores := make([]store, etcdConnectionCount)
	for index := range stores {
		if stores[index], err = connectEtcd(c, leaderURL); err != nil {
			return nil, err
		}
	}
	return []clientMode{{true, shareStores(stores...)}}, nil
}

type etcdStore struct{ *etcd.Client }

func connectEtcd(c *cluster, urls ...string) (etcdStore, error) {
	client, err := etcd.New(etcd.Config{Endpoints: urls, Logger: zap.NewNop()})
	if err == nil {
		c.addCleanup(func() { client.Close() })
	}
	return etcdStore{client}, err
}

func (s etcdStore) getValue(ctx context.Context, key string, _ *bytes.Buffer) ([]byte, error) {
	response, err := s.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	if response.Count == 0 {
		return nil, errNotFound
	}
	return response.Kvs[0].Value, nil
}

func (s etcdStore) putValue(ctx context.Context, key string, value []byte) error {
	_, err := s.Put(ctx, key, string(value))
	return err
}

func (s etcdStore) deleteKey(ctx context.Context, key string) error {
	_, err := s.Delete(ctx, key)
	return err
}

func (s etcdStore) listKeys(ctx context.Context, startKey, endKey string) (keys []string, _ error) {
	response, err := s.Get(ctx, startKey+"\x00", etcd.WithRange(endKey), etcd.WithLimit(listLimit), etcd.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, entry := range response.Kvs {
		keys = append(keys, string(entry.Key))
	}
	return keys, nil
}
