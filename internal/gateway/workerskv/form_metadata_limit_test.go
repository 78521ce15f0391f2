package workerskv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestDeepFieldNameIsRefusedBeforeItTakesMemory(t *testing.T) {
	name := metadataField + strings.Repeat(".a", 30_000)
	var err error
	require.Less(t, testing.AllocsPerRun(3, func() { err = new(metadataFields).read(name, strings.NewReader("")) }), float64(limits.MaxMetadataSize))
	require.Equal(t, "metadata_too_long", apierror.Classify(err).Code)
}

func TestFlattenedMetadataMayReachTheLimit(t *testing.T) {
	var fields metadataFields
	require.NoError(t, fields.read("metadata[a][b][]", strings.NewReader("x")))
	require.NoError(t, fields.read("metadata[a][b][]", strings.NewReader(strings.Repeat("y", limits.MaxMetadataSize-len(`{"a":{"b":["x",""]}}`)))))
	document, err := fields.encode()
	require.NoError(t, err)
	require.Len(t, document, limits.MaxMetadataSize)
}
