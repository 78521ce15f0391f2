package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

const (
	masterCount       = 3
	volumeServerCount = 6
	grpcPortDistance  = 10
)

// startSeaweedFS starts masters, volume servers in separate racks, and a filer. It is less durable than the other
// systems: of a value's 2 copies it syncs one, and the filer's index is neither synced nor replicated.
func startSeaweedFS(ctx context.Context, c *cluster) ([]clientMode, error) {
	firstPort := c.port + seaweedFSPortOffset
	var addresses []string
	for port := firstPort; port < firstPort+masterCount; port++ {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d.%d", port, port+grpcPortDistance))
	}
	masters := strings.Join(addresses, ",")
	startNode := func(port int, arguments string) error {
		return c.startServer("env GOGC=400 weed -logtostderr %s -ip=127.0.0.1 -ip.bind=127.0.0.1 -port=%d -port.grpc=%d",
			arguments, port, port+grpcPortDistance)
	}
	for index := range masterCount + volumeServerCount {
		format := "master -mdir=node%d -peers=%s -defaultReplication=010 -electionTimeout=2s -telemetry=false"
		if index >= masterCount {
			format = "volume -dir=node%d -master=%s -rack=rack%[1]d -max=64 -index=memory -hasSlowRead=false"
		}
		if err := errors.Join(c.runCommand("mkdir node%d", index), startNode(firstPort+index, fmt.Sprintf(format, index, masters))); err != nil {
			return nil, err
		}
	}
	if err := createVolumes(ctx, newHTTPStore(c, fmt.Sprint("http://127.0.0.1:", firstPort))); err != nil {
		return nil, err
	}
	filerPort := firstPort + masterCount + volumeServerCount
	if err := errors.Join(c.writeFile("filer.toml", "[leveldb2]\nenabled = true\ndir = \"index\"\n"),
		startNode(filerPort, "filer -defaultReplicaPlacement=010 -localSocket=filer.sock -master="+masters)); err != nil {
		return nil, err
	}
	filer := newHTTPStore(c, fmt.Sprintf("http://127.0.0.1:%d/entries", filerPort))
	filer.putQuery = "?fsync=true"
	return []clientMode{{false, shareStores(filer)}},
		retryUntilSuccess(ctx, func(ctx context.Context) error { return filer.putValue(ctx, "probe", []byte("probe")) })
}

// createVolumes keeps the creation of volumes out of the measurements.
func createVolumes(ctx context.Context, master *httpStore) error {
	if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
		var topology bytes.Buffer
		err := master.sendRequest(ctx, http.MethodGet, "/dir/status", nil, &topology)
		if count := strings.Count(topology.String(), `"Url"`); err == nil && count != volumeServerCount {
			return fmt.Errorf("%d volume servers have registered, expected %d", count, volumeServerCount)
		}
		return err
	}); err != nil {
		return err
	}
	return master.sendRequest(ctx, http.MethodGet, "/vol/grow?replication=010&count=12", nil, new(bytes.Buffer))
}
