package workerskv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousMetadataFieldIsRefused(t *testing.T) {
	for _, name := range []string{"metadata.tags.0", "metadata.0", "metadata.items.0.id", "metadata[a][][]", "metadata[a%22b]"} {
		require.ErrorContains(t, new(metadataFields).read(name, strings.NewReader("x")), "send metadata as one JSON string", name)
	}
	for _, name := range []string{"metadata.years.2024", "metadata[a][0]", "metadata[tags][]", "metadata[100%]"} {
		require.NoError(t, new(metadataFields).read(name, strings.NewReader("x")), name)
	}
}
