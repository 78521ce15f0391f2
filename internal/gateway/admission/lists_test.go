package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullListWindowDelaysNoOtherTenantOrGroup(t *testing.T) {
	scheduler, request := startScheduler(t)
	request.Deadline = time.Now().Add(20 * time.Millisecond)
	for count := 0; ; count++ {
		if _, err := scheduler.AdmitListCall(request, 1, 1000); err != nil {
			require.Equal(t, errTooManyLists, err)
			break
		}
		require.Less(t, count, maxListedKeysPerGroup/1000)
	}
	_, err := scheduler.AdmitListCall(request, 2, 1000)
	require.NoError(t, err)
	request.TenantID++
	_, err = scheduler.AdmitListCall(request, 1, 1000)
	require.NoError(t, err)
}
