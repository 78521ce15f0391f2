// Package statuspage serves the static files of the status page. They hold no data: the page's script
// reads the admin API with a token that the operator enters.
package statuspage

import (
	"embed"
	"net/http"

	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// The origin also serves tenants' values, but only to requests with a token, which a script element cannot send.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var static embed.FS

var files = map[string]struct{ name, contentType string }{
	"/status":           {"static/index.html", "text/html; charset=utf-8"},
	"/status/page.js":   {"static/page.js", "text/javascript; charset=utf-8"},
	"/status/style.css": {"static/style.css", "text/css; charset=utf-8"},
}

// HasPath reports whether path names one of the page's files.
func HasPath(path []byte) bool {
	_, ok := files[string(path)]
	return ok
}

// Serve answers a request for a path that HasPath accepts.
func Serve(exchange *httpserver.Exchange, path []byte) error {
	if !exchange.IsGet() && !exchange.IsHead() {
		return httpio.RefuseMethod(exchange, "GET, HEAD")
	}
	file := files[string(path)]
	content, err := static.ReadFile(file.name)
	if err != nil {
		return err
	}
	exchange.SecurityPolicy = contentSecurityPolicy
	exchange.SetStatus(http.StatusOK)
	exchange.SetContentType(file.contentType)
	exchange.SetBody(content)
	return nil
}
