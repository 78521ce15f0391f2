package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// maxDeleteBodyBytes allows for a page of keys that consist of \u escapes.
const maxDeleteBodyBytes = gateway.MaxListLimit * (6*gateway.MaxKeySize + 64)

func serveDeletePrefix(ctx *httpserver.Exchange, operation *gateway.Operation, grant clustermap.Grant, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err := cmp.Or(tenants.CheckWritable(grant), httpio.CheckParameters(query, "prefix", "all", "limit", "cursor"), err); err != nil {
		return err
	}
	if err := cmp.Or(httpio.CheckWriteHeaders(ctx), httpio.RefuseBody(ctx, "POST to delete listed versions")); err != nil {
		return err
	}
	if len(listQuery.Prefix) == 0 && query.Get("all") != "true" {
		return apierror.Invalidf("prefix_empty", "prefix is empty; pass all=true to delete every key")
	}
	deletedCount, cursor, err := operation.DeletePage(listQuery)
	if err != nil {
		return err
	}
	content := map[string]any{"deleted_count": deletedCount, "cursor": nil}
	if cursor != "" {
		content["cursor"] = cursor
	}
	return httpio.WriteJSON(ctx, http.StatusOK, content)
}

func serveDeleteVersions(ctx *httpserver.Exchange, operation *gateway.Operation, grant clustermap.Grant, query url.Values) error {
	// The versions give the effect of an idempotency key and a deadline.
	if err := cmp.Or(tenants.CheckWritable(grant), httpio.CheckParameters(query), httpio.CheckWriteHeaders(ctx, "Idempotency-Key", httpio.DeadlineHeader)); err != nil {
		return err
	}
	source, _ := ctx.GetBody()
	upload, err := operation.ReadBoundedValue(source, maxDeleteBodyBytes)
	if err != nil {
		return err
	}
	defer upload.Release()
	operation.PrepareToProcess(upload.Size)
	// The array bounds the memory for a body of many empty entries. Its last element detects an excess.
	var request struct {
		Delete *[gateway.MaxListLimit + 1]*gateway.KeyVersion `json:"delete"`
	}
	if content := upload.JoinParts(); json.Unmarshal(content, &request) != nil || request.Delete == nil {
		return apierror.Invalidf("body_invalid", `the request body is %.100q; expected {"delete": [{"key": KEY, "version": "N"}]}`, content)
	}
	var versions []gateway.KeyVersion
	for _, entry := range request.Delete {
		if entry != nil {
			versions = append(versions, *entry)
		}
	}
	deletedCount, err := operation.DeleteVersions(versions)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(ctx, http.StatusOK, map[string]int64{"deleted_count": deletedCount})
}
