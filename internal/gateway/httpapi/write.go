package httpapi

import (
	"cmp"
	"net/http"
	"net/url"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

func servePut(exchange *httpserver.Exchange, operation *gateway.Operation, key []byte, query url.Values) error {
	attributes, attributesErr := parseAttributes(&exchange.RequestHeader, query)
	options, optionsErr := parseWriteOptions(&exchange.RequestHeader)
	// Whatever can be refused without the value is refused before it takes memory.
	put, err := operation.CheckPut(key, attributes)
	if err := cmp.Or(err, attributesErr, optionsErr); err != nil {
		return err
	}
	if err := put.CheckQuota(options); err != nil {
		return err
	}
	upload, err := put.ReadValue(exchange.GetBody())
	if err != nil {
		return err
	}
	if err := checkUpload(&exchange.RequestHeader, operation, upload); err != nil {
		return err
	}
	result, err := put.Store(upload, options)
	if err == nil {
		writePutResult(exchange, upload, result)
	}
	return err
}

func checkUpload(headers *httpserver.RequestHeader, operation *gateway.Operation, upload *writepath.Upload) error {
	return cmp.Or(checkContentHash(headers.GetField("X-Content-Hash"), upload.Hash), checkDigests(headers, operation, upload))
}

func writePutResult(exchange *httpserver.Exchange, upload *writepath.Upload, result *wire.WriteResult) {
	var scratch [24]byte
	exchange.AddField("ETag", appendETag(scratch[:0], result.Version))
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(append(appendHeadFields(append(make([]byte, 0, 160), '{'), result.Version, upload.Hash[:], uint32(upload.Size), result.ExpiresAtMs), '}'))
}

func serveDelete(exchange *httpserver.Exchange, operation *gateway.Operation, key []byte) error {
	writer, err := operation.OpenWriter(inflight.ActionDelete)
	if err != nil {
		return err
	}
	options, err := parseWriteOptions(&exchange.RequestHeader)
	if err != nil {
		return err
	}
	exchange.SetStatus(http.StatusNoContent)
	return writer.Delete(key, options)
}

func parseAttributes(headers *httpserver.RequestHeader, query url.Values) (writepath.Attributes, error) {
	ttl, ttlErr := httpio.ParsePositive(query, "ttl", 0)
	expiresAt, expiresErr := httpio.ParsePositive(query, "expires_at", 0)
	metadata := attribute.DecodeMetadata(headers.GetField("X-Metadata"))
	attributes := writepath.Attributes{ContentType: string(headers.GetContentType()), Metadata: metadata, TTLSeconds: ttl, ExpiresAt: expiresAt}
	return attributes, cmp.Or(ttlErr, expiresErr)
}

func checkContentHash(header []byte, actual body.Hash) error {
	if len(header) == 0 {
		return nil
	}
	if expected, err := body.ParseHash(string(header)); err != nil || expected != actual {
		return apierror.Invalidf("hash_mismatch", "X-Content-Hash is %.100q, but the value has hash %s", header, actual)
	}
	return nil
}
