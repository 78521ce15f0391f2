package fault

import (
	"bytes"
	"io"
	"net/http"

	"github.com/stretchr/testify/assert"
)

// sendUnrecorded sends a request outside the history, and returns status 0 if it gets no whole response.
// Any goroutine may call it.
func (s *scenario) sendUnrecorded(method, url, token string, body []byte) (status int, content []byte) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, url, bytes.NewReader(body))
	if !assert.NoError(s.t, err) {
		return 0, nil
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := s.Admin.HTTPClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, content
}
