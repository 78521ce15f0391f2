package httpserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// Target is a request's target as it was sent. It is not normalized, because that would merge distinct keys.
type Target struct {
	Host, Path, Query []byte
	HasFragment       bool
	// HasEmptyQuery is set if a ? follows the path, and no parameter follows that.
	HasEmptyQuery bool
}

func (m *messages) checkHost(host []byte) error {
	if len(host) == 0 || bytes.Equal(host, m.validHost) {
		return nil
	}
	if !httpguts.ValidHostHeader(string(host)) || new(fasthttp.URI).Parse(host, []byte("/")) != nil {
		return fmt.Errorf("the Host header %.100q is invalid", host)
	}
	m.validHost = append(m.validHost[:0], host...)
	return nil
}

func (t *Target) parse(host, text []byte) error {
	if hasControl(text) || bytes.IndexByte(text, '\t') >= 0 {
		return fmt.Errorf("the request target %.200q contains a control character", text)
	}
	text, fragment := cutAtByte(text, '#')
	t.Path, t.Query = cutAtByte(slices.Clip(text), '?')
	t.Host, t.HasFragment, t.HasEmptyQuery = host, fragment != nil, t.Query != nil && len(bytes.Trim(t.Query, "&")) == 0
	if bytes.HasPrefix(text, []byte("/")) {
		return nil
	}
	absolute := new(fasthttp.URI)
	err := absolute.Parse(host, text)
	t.Host, t.Path, t.Query = absolute.Host(), absolute.PathOriginal(), absolute.QueryString()
	return err
}

// hasControl does not count a tab. It skips 8 bytes at a time up to the first control character or tab.
func hasControl(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(text) >= 8; text = text[8:] {
		// An ASCII byte borrows from its high bit only if it is less than what is subtracted.
		if word := binary.LittleEndian.Uint64(text); ((word-' '*ones)|((word^0x7f*ones)-ones))&^word&highBits != 0 {
			break
		}
	}
	for _, character := range text {
		if character < ' ' && character != '\t' || character == 0x7f {
			return true
		}
	}
	return false
}
