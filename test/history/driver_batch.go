package history

import (
	"net/http"

	"github.com/corvane/certkv/internal/encoding/batch"
)

// BatchDriver is NativeDriver with every operation that fits a frame sent through POST /v1/batch.
type BatchDriver struct{ NativeDriver }

// selectHTTPClient returns the client for the requests of driver.
func selectHTTPClient(driver Driver, base *http.Client) *http.Client {
	if _, isBatched := driver.(BatchDriver); !isBatched {
		return base
	}
	return &http.Client{Transport: batch.NewTransport(base.Transport, 0), CheckRedirect: base.CheckRedirect}
}
