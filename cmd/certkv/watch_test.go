package main

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func checkWaitsAndChanges(t *testing.T, sh shell, tenant *client.Client) {
	start, err := tenant.GetChanges(t.Context(), client.ChangeOptions{Prefix: "watched/"})
	require.NoError(t, err)
	watch := sh.newCommand("watch", "watched/", "--cursor", start.Cursor)
	output, err := watch.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()

	sh.requireFailure(3, "does not exist", "get", "watched/key", "--wait", "1")
	received := make(chan *client.Item, 1)
	go func() {
		item, _ := tenant.Get(t.Context(), "watched/key", &client.GetOptions{Wait: time.Minute}) // nil shows a failure.
		received <- item
	}()
	time.Sleep(100 * time.Millisecond) // Without a wait, the get would precede the put.
	entry, err := tenant.Put(t.Context(), "watched/key", []byte("value"), nil)
	require.NoError(t, err)
	require.NotNil(t, <-received)
	version := fmt.Sprint(entry.Version)
	sh.requireFailure(4, "not modified", "get", "watched/key", "--wait", "1", "--if-not-version", version)
	sh.requireFailure(1, "wait is 6m0s", "get", "watched/key", "--wait", "6m")
	require.NoError(t, tenant.Delete(t.Context(), "watched/key", nil))

	lines := bufio.NewScanner(output)
	for _, action := range []string{"put", "delete"} {
		require.True(t, lines.Scan())
		require.Equal(t, []string{action, version, "watched/key"}, strings.Fields(lines.Text()))
	}
}
