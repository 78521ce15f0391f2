package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func TestWaitNeedsAReportFromAfterItsStart(t *testing.T) {
	for name, reportAge := range map[string]*Duration{"recent": new(Duration(time.Second)), "old": new(Duration(time.Hour)), "unknown": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			status := newHealthyStatus()
			status.FeatureLevel, status.Nodes = 2, []Node{{Name: "s0", State: NodeUp, ReportAge: reportAge}}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("X-Certkv", "1")
				_ = json.NewEncoder(writer).Encode(status)
			}))
			defer server.Close()
			c, err := New(client.Config{Endpoints: []string{server.URL}, Token: "token"})
			require.NoError(t, err)
			defer c.Close()
			if _, err = c.WaitUntilHealthy(t.Context(), time.Second); name == "recent" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "node s0 is not confirmed")
			}
		})
	}
}
