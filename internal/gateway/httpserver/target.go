package httpserver

import (
	"bytes"
	"fmt"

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

func parseTarget(host, target []byte) (Target, error) {
	if hasControl(target) || bytes.IndexByte(target, '\t') >= 0 {
		return Target{}, fmt.Errorf("the request target %.200q contains a control character", target)
	}
	target, _, hasFragment := bytes.Cut(target, []byte("#"))
	path, query, hasQuery := bytes.Cut(target, []byte("?"))
	hasEmptyQuery := hasQuery && len(bytes.Trim(query, "&")) == 0
	if !bytes.HasPrefix(target, []byte("/")) {
		absolute := new(fasthttp.URI)
		err := absolute.Parse(host, target)
		return Target{absolute.Host(), absolute.PathOriginal(), absolute.QueryString(), hasFragment, hasEmptyQuery}, err
	}
	return Target{host, path[:len(path):len(path)], query, hasFragment, hasEmptyQuery}, nil
}

// hasControl does not count a tab.
func hasControl(text []byte) bool {
	for _, character := range text {
		if character < ' ' && character != '\t' || character == 0x7f {
			return true
		}
	}
	return false
}
