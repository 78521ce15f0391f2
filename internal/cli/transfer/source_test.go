package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachConcatenatedExportMustBeComplete(t *testing.T) {
	const truncated = `{"certkv_export": 1}` + "\n" + `{"key": "a", "value": "1"}` + "\n"
	const complete = truncated + `{"certkv_export_complete": true}` + "\n"
	gateway, tenant := startGateway(t)
	for _, text := range []string{truncated + complete, complete + truncated, complete + truncated + complete} {
		_, err := importText(t, tenant, t.TempDir(), text)
		require.ErrorContains(t, err, "truncated export", "%q", text)
	}
	require.Empty(t, gateway.getValues())

	_, err := importText(t, tenant, t.TempDir(), complete+complete)
	require.NoError(t, err)
	require.Len(t, gateway.getValues(), 1)
}
