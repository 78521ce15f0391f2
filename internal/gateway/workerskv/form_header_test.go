package workerskv

import (
	"mime/multipart"
	"net/textproto"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartKeepsNothingOfItsHeader(t *testing.T) {
	part := &multipart.Part{Header: textproto.MIMEHeader{"Content-Disposition": {`Form-Data; a=b; name="value"`}, "Content-Transfer-Encoding": {"Binary"}}}
	name, encoding := takePartHeader(part)
	require.Equal(t, []string{"value", "binary"}, []string{name, encoding})
	require.Zero(t, *part)
}
