package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"

	"github.com/corvane/certkv/client"
)

const manifestName = "data/cluster.json"

// startCertkv starts the default local cluster.
func startCertkv(_ context.Context, c *cluster) ([]clientMode, error) {
	c.addCleanup(func() {
		if err := c.runCommand("certkv cluster down --dir data"); err != nil {
			log.Print(err)
		}
	})
	if err := c.runCommand("certkv cluster up --detach --dir data --port %d", c.port); err != nil {
		return nil, err
	}
	if c.isUncached {
		if err := shrinkGatewayCache(c); err != nil {
			return nil, err
		}
	}
	var manifest struct {
		Gateways []string
		Token    string
		Nodes    []struct{ PID int }
	}
	if err := readManifest(c, &manifest); err != nil {
		return nil, err
	}
	for _, node := range manifest.Nodes {
		c.pids = append(c.pids, node.PID)
	}
	plain := certkvStore{newHTTPStore(c, manifest.Gateways[0]+"/v1/keys")}
	plain.header.Set("Authorization", "Bearer "+manifest.Token)
	goClient, err := client.New(client.Config{Endpoints: manifest.Gateways, Token: manifest.Token, RetryTimeout: -1})
	if err != nil {
		return nil, err
	}
	c.addCleanup(goClient.Close)
	return []clientMode{{false, shareStores(plain)}, {true, shareStores(certkvBatchStore{plain, goClient})}}, nil
}

func readManifest(c *cluster, manifest any) error {
	content, err := os.ReadFile(filepath.Join(c.directory, manifestName))
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	return decoder.Decode(manifest)
}

func shrinkGatewayCache(c *cluster) error {
	var manifest map[string]any
	if err := errors.Join(c.runCommand("certkv cluster stop-node --dir data gateway-0"), readManifest(c, &manifest)); err != nil {
		return err
	}
	for _, node := range manifest["nodes"].([]any) {
		if node := node.(map[string]any); node["role"] == "gateway" {
			node["arguments"] = []string{"--cache", fmt.Sprint(uncachedCacheMiB, "MiB")}
		}
	}
	content, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return errors.Join(c.writeFile(manifestName, string(content)), c.runCommand("certkv cluster up --detach --dir data"))
}

type certkvStore struct{ *httpStore }

func (s certkvStore) deleteKey(ctx context.Context, key string) error {
	return s.sendRequest(ctx, http.MethodDelete, "/"+key, nil, new(bytes.Buffer))
}

func (s certkvStore) listKeys(ctx context.Context, startKey, _ string) (keys []string, _ error) {
	var response bytes.Buffer
	if err := s.sendRequest(ctx, http.MethodGet, fmt.Sprintf("?limit=%d&start_after=%s", listLimit, startKey), nil, &response); err != nil {
		return nil, err
	}
	var page client.Page
	err := json.Unmarshal(response.Bytes(), &page)
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys, err
}

// A certkvBatchStore uses the Go client, which sends concurrent gets, puts and deletes in batches.
type certkvBatchStore struct {
	certkvStore
	goClient *client.Client
}

func (s certkvBatchStore) getValue(ctx context.Context, key string, _ *bytes.Buffer) ([]byte, error) {
	item, err := s.goClient.Get(ctx, key, nil)
	if errors.Is(err, client.ErrNotFound) {
		return nil, errNotFound
	} else if err != nil {
		return nil, err
	}
	return item.Value, nil
}

func (s certkvBatchStore) putValue(ctx context.Context, key string, value []byte) error {
	_, err := s.goClient.Put(ctx, key, value, nil)
	return err
}

func (s certkvBatchStore) deleteKey(ctx context.Context, key string) error {
	return s.goClient.Delete(ctx, key, nil)
}
