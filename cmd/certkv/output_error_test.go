package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostOutputOfAWriteHasExitStatus5(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Certkv", "1")
		fmt.Fprint(writer, "{}")
	}))
	defer gateway.Close()
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	t.Setenv("CERTKV_TOKEN", "token")
	t.Setenv("CERTKV_ADMIN_TOKEN", "token")
	for commandLine, expectedStatus := range map[string]int{
		"put key value": 5, "copy source key --json": 5, "renew key --ttl 60": 5, "delete key": 5, "delete key --json": 5,
		"tenant create shop": 5, "usage": 1, "tenant list": 1,
	} {
		root := newRootCommand(nil)
		root.SetArgs(append(strings.Fields(commandLine), "--endpoints", gateway.URL))
		root.SetOut(output)
		err := root.ExecuteContext(t.Context())
		require.ErrorIs(t, err, syscall.ENOSPC, commandLine)
		require.Equal(t, expectedStatus, getExitStatus(err), commandLine)
	}
}
