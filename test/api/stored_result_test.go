package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredAbsenceIsMarked(t *testing.T) {
	n := createNamespace(t)
	for method, target := range map[string]string{"POST": "/key?from_key=absent", "PATCH": "/key?ttl=60"} {
		require.Equal(t, "1", n.callNative(t, 404, method, target, "", "Idempotency-Key", method).header.Get("X-Result-Stored"), method)
	}
	require.Empty(t, n.callNative(t, 404, "POST", "/key?from_key=absent", "").header.Get("X-Result-Stored"))
}
