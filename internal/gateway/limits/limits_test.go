package limits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryOfLongestTTLIsWithinLimit(t *testing.T) {
	require.EqualValues(t, MaxExpirySeconds, ConvertExpiry(time.Now().UnixMilli()+MaxExpirySeconds*1000))
}
