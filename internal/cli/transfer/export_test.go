package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportAddsNoContentType(t *testing.T) {
	gateway, tenant := startGateway(t)
	gateway.values["key"] = "value"
	var output strings.Builder
	_, err := ExportToStream(t.Context(), tenant, &output, newOptions("-"))
	require.NoError(t, err)
	require.Contains(t, output.String(), `"value":"value"`)
	require.NotContains(t, output.String(), "content_type")
}
