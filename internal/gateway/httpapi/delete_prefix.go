package httpapi

import (
	"net/http"
	"net/url"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

// maxDeleteBodyBytes allows for a page of keys that consist of \u escapes.
const maxDeleteBodyBytes = limits.MaxListLimit * (6*limits.MaxKeySize + 64)

func serveDeletePrefix(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	writer, err := operation.OpenWriter(inflight.ActionDelete)
	if err != nil {
		return err
	}
	listQuery, err := httpio.ParseListQuery(query)
	if err != nil {
		return err
	}
	if len(listQuery.Prefix) == 0 && query.Get("all") != "true" {
		return apierror.Invalidf("prefix_empty", "prefix is empty; pass all=true to delete every key")
	}
	deletedCount, cursor, err := writer.DeletePage(listQuery)
	if err != nil {
		return err
	}
	content := map[string]any{"deleted_count": deletedCount, "cursor": nil}
	if cursor != "" {
		content["cursor"] = cursor
	}
	return httpio.WriteJSON(exchange, http.StatusOK, content)
}

// listedVersion may be a whole entry of a list, whose other fields follow from its version.
type listedVersion struct {
	writepath.KeyVersion
	Hash        skippedField `json:"hash"`
	Size        skippedField `json:"size"`
	ExpiresAt   skippedField `json:"expires_at"`
	Metadata    skippedField `json:"metadata"`
	ContentType skippedField `json:"content_type"`
	Value       skippedField `json:"value"`
}

type skippedField struct{}

func (*skippedField) UnmarshalJSON([]byte) error { return nil }

func serveDeleteVersions(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	writer, err := operation.OpenWriter(inflight.ActionDelete)
	if err != nil {
		return err
	}
	source, _ := exchange.GetBody()
	upload, err := writer.ReadBoundedValue(source, maxDeleteBodyBytes)
	if err != nil {
		return err
	}
	defer upload.Release()
	operation.PrepareToProcess(upload.Size)
	// The array bounds the memory for a body of many empty entries. Its last element detects an excess.
	var request struct {
		Delete *[limits.MaxListLimit + 1]*listedVersion `json:"delete"`
	}
	content := upload.JoinParts()
	if httpio.DecodeFields(content, &request) != nil || request.Delete == nil {
		return apierror.Invalidf("body_invalid", `the request body is %.100q; expected {"delete": [{"key": KEY, "version": "N"}]} and no other fields`, content)
	}
	var versions []writepath.KeyVersion
	for _, entry := range request.Delete {
		if entry != nil {
			versions = append(versions, entry.KeyVersion)
		}
	}
	deletedCount, err := writer.DeleteVersions(versions)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(exchange, http.StatusOK, map[string]int64{"deleted_count": deletedCount})
}
