package workerskv

import (
	"io"
	"mime/multipart"
	"net/textproto"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartKeepsNothingOfItsHeader(t *testing.T) {
	part := &multipart.Part{Header: textproto.MIMEHeader{"Content-Disposition": {`Form-Data; a=b; name="value"`}, "Content-Transfer-Encoding": {"Binary"}}}
	name, encoding := takePartHeader(part)
	require.Equal(t, []string{"value", "binary"}, []string{name, encoding})
	require.Zero(t, *part)
}

func TestOnlyTheLinesOfAPartsHeaderAreLimited(t *testing.T) {
	lines := strings.Repeat("A:\r\n", 9000)
	limiter := &lineLimiter{source: strings.NewReader("--b\r\nA:\r\n\r\n" + lines + "\r\n--b\r\n" + lines + "\r\n\r\n--b--\r\n")}
	form := multipart.NewReader(limiter, "b")
	part, err := limiter.readNextPart(form)
	require.NoError(t, err)
	content, err := io.ReadAll(part)
	require.NoError(t, err)
	require.Len(t, content, len(lines))
	_, err = limiter.readNextPart(form)
	require.ErrorIs(t, err, errTooManyLines)
}
