package workerskv

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway/gatewaytest"
)

func TestTimeoutAnywhereInABodyInvitesARetry(t *testing.T) {
	const form = "--b\r\nContent-Disposition: form-data; name=\"metadata\"\r\n\r\n{}\r\n" +
		"--b\r\nContent-Disposition: form-data; name=\"value\"\r\n\r\nvalue\r\n--b--\r\n"
	core, tenant := gatewaytest.Start(t), gatewaytest.Tenants[0]
	for _, test := range []struct{ method, resource, content string }{
		{http.MethodPut, "values/key", form},
		{http.MethodPut, "bulk", `[{"key":"a","value":"b"}]`},
		{http.MethodPost, "bulk/delete", `["a"]`},
		{http.MethodPost, "bulk/get", `{"keys":["a"]}`},
	} {
		for offset := range len(test.content) {
			var ctx fasthttp.RequestCtx
			ctx.Init(&fasthttp.Request{}, nil, nil)
			ctx.Request.Header.SetMethod(test.method)
			ctx.Request.Header.Set("Authorization", "Bearer "+tenant)
			ctx.Request.Header.SetContentType(formType + "; boundary=b")
			ctx.Request.SetBodyStream(io.MultiReader(strings.NewReader(test.content[:offset]), iotest.ErrReader(os.ErrDeadlineExceeded)), len(test.content))
			Serve(core, &ctx, []byte(PathPrefix+"accounts/any/storage/kv/namespaces/"+tenant+"/"+test.resource))
			require.Equal(t, http.StatusServiceUnavailable, ctx.Response.StatusCode(), "%s at offset %d: %s", test.resource, offset, ctx.Response.Body())
			require.Contains(t, string(ctx.Response.Body()), "stalled")
		}
	}
}
