package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// scriptedTransport opens no connection. It answers with each of errorCodes in turn, and then with success.
type scriptedTransport struct {
	errorCodes    []string
	hosts, bodies []string
}

func (s *scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	content, err := io.ReadAll(request.Body)
	s.hosts, s.bodies = append(s.hosts, request.URL.Host), append(s.bodies, string(content))
	recorder := httptest.NewRecorder()
	if index := len(s.hosts) - 1; index < len(s.errorCodes) {
		recorder.WriteHeader(map[bool]int{true: http.StatusPreconditionFailed, false: http.StatusConflict}[s.errorCodes[index] == "PreconditionFailed"])
		fmt.Fprintf(recorder, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", s.errorCodes[index])
	}
	return recorder.Result(), err
}

func createObject(t *testing.T, host string, errorCodes ...string) (*scriptedTransport, error) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "eu-west-1")
	transport := &scriptedTransport{errorCodes: errorCodes}
	store, err := openBucketWithTransport("https://"+host+"/bucket/prefix", transport)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) { err = store.Create(t.Context(), "name", []byte("content")) })
	return transport, err
}

func TestConflictOfAConditionalPutIsRetried(t *testing.T) {
	const conflict = "ConditionalRequestConflict"
	transport, err := createObject(t, "storage.invalid", conflict, conflict)
	require.NoError(t, err)
	require.Equal(t, []string{"content", "content", "content"}, transport.bodies)

	_, err = createObject(t, "storage.invalid", conflict, "PreconditionFailed")
	require.ErrorIs(t, err, fs.ErrExist)

	transport, err = createObject(t, "storage.invalid", slices.Repeat([]string{conflict}, 100)...)
	require.ErrorContains(t, err, conflict)
	require.Len(t, transport.bodies, maxConflictCount)
}

func TestAWSEndpointIsDualStackOnlyIfTheURLIs(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		transport, err := createObject(t, host)
		require.NoError(t, err)
		require.Equal(t, []string{"bucket." + host}, transport.hosts)
	}
}
