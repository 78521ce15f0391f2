package httpapi

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
)

const versionsPath = "/v1/versions"

var versionsRoute = httpio.Route{{Method: http.MethodGet, Parameters: []string{"key", "limit", "cursor"}}}.AcceptScopedTokens()

func serveVersions(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err != nil {
		return err
	}
	listed, err := operation.Reader.ListVersions([]byte(query.Get("key")), listQuery.Cursor, listQuery.Limit)
	if err != nil {
		return err
	}
	page := []byte(`{"versions":[`)
	for _, version := range listed.Versions {
		page = appendVersion(httpio.AppendJSONSeparator(operation.Reader.GrowPage(page, len(listed.Versions))), version)
	}
	page = append(page, `],"complete_since":`+attribute.FormatUnixMs(listed.CompleteSinceMs)...)
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(appendCursor(page, listed.Cursor))
	return nil
}

// appendVersion rounds written_at up, so that a read as of that second is after the write.
func appendVersion(page []byte, version *wire.KeyVersion) []byte {
	if len(version.Hash) == 0 {
		page = strconv.AppendUint(append(page, `{"version":"`...), version.Version, 10)
		page = append(page, `","hash":null,"size":0,"expires_at":null,"is_deleted":true`...)
	} else {
		page = append(appendHeadFields(append(page, '{'), version.Version, version.Hash, version.Size, version.ExpiresAtMs), `,"is_deleted":false`...)
	}
	if version.WrittenAtMs == 0 {
		return append(page, `,"written_at":null,"written_at_ms":null}`...)
	}
	if version.LatestWrittenAtMs != 0 {
		page = strconv.AppendInt(append(page, `,"latest_written_at_ms":`...), version.LatestWrittenAtMs, 10)
	}
	page = strconv.AppendInt(append(page, `,"written_at":`...), limits.ConvertExpiry(version.WrittenAtMs), 10)
	return append(strconv.AppendInt(append(page, `,"written_at_ms":`...), version.WrittenAtMs, 10), '}')
}

// appendCursor ends the JSON object of a page.
func appendCursor(page []byte, cursor string) []byte {
	if cursor == "" {
		return append(page, `,"cursor":null}`...)
	}
	return append(page, `,"cursor":"`+cursor+`"}`...)
}
