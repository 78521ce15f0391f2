package bench

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestTimeoutOfAStartedDownloadHasItsOwnCause(t *testing.T) {
	c := connection{reader: bufio.NewReader(io.MultiReader(bytes.NewReader(make([]byte, 1000)), iotest.ErrReader(os.ErrDeadlineExceeded)))}
	_, _, err := c.readValue(responseHeader{contentLength: 1 << 20}, &valueSource{})
	require.Equal(t, "download_timeout", classifyError(err))
	require.ErrorContains(t, err, "after 1000 of 1048576 bytes")
	_, err = c.readHeader()
	require.Equal(t, "timeout", classifyError(err))
}
