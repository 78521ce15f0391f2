package inflight

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdminLogBoundsRecordsAndOmitsNoToken(t *testing.T) {
	var output strings.Builder
	log, firstCount := newAdminLog(slog.New(slog.NewTextHandler(&output, nil))), 0
	for index := range maxDistinctAdminUses + 500 {
		if log.countUse(&adminUse{"backup", strconv.Itoa(index), KindRead}) {
			firstCount++
		}
	}
	require.Equal(t, maxDistinctAdminUses+1, firstCount)
	require.True(t, log.countUse(&adminUse{"other", "0", KindRead}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.logRepeats(ctx)
	require.Regexp(t, `^.* token_id=backup tenant=\* kind=read request_count=499\n$`, output.String())
}
