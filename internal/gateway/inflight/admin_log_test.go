package inflight

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdminLogNamesEachTenantOfABackup(t *testing.T) {
	var output strings.Builder
	log := newAdminLog(slog.New(slog.NewTextHandler(&output, nil)))
	for index := range 40_000 {
		require.True(t, log.countUse(adminUse{"backup", "nightly", strconv.Itoa(index), KindRead}), "tenant %d", index)
	}
	require.True(t, log.countUse(adminUse{"other", "", "0", KindRead}))
	for range 2 {
		require.False(t, log.countUse(adminUse{"backup", "nightly", "39999", KindRead}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.logRepeats(ctx)
	require.Regexp(t, `^.* token_id=backup tenant=39999 kind=read request_count=2 token_name=nightly\n$`, output.String())
}
