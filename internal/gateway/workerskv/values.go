package workerskv

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

func (r *request) decodeKey() ([]byte, error) {
	if r.Target.HasEmptyQuery { // cloudflare-go does not escape the key "a?".
		return nil, apierror.Invalidf("key_invalid", "key %.200q is followed by ? without a parameter; omit it, or write it as %%3F if it ends the key", r.route.encodedKey)
	}
	key, err := httpio.DecodeKey(r.route.encodedKey)
	if err != nil {
		return nil, err
	}
	return key, limits.ValidateKey(key)
}

func (r *request) getValue() error {
	key, err := r.decodeKey()
	if err != nil {
		return err
	}
	return httpio.SuspendGet(r.Exchange, &readpath.GetRequest{Key: key}, &httpio.Get{Respond: respondToGet})
}

func respondToGet(exchange *httpserver.Exchange, get *httpio.Get, result readpath.GetResult) {
	if result.Err != nil {
		writeFailure(exchange, result.Err, nil)
	} else {
		if expiresAtMs := result.Head.ExpiresAtMs; expiresAtMs != 0 {
			exchange.AddField("Expiration", strconv.AppendInt(nil, limits.ConvertExpiry(expiresAtMs), 10))
		}
		// Clients would parse a value that came with a stored JSON type.
		exchange.SetContentType("application/octet-stream")
		exchange.SetValue(result.Value)
	}
	httpio.RecordOutcome(exchange, get.Operation, inflight.KindRead, result.Err)
}

func (r *request) getMetadata() error {
	key, err := r.decodeKey()
	if err != nil {
		return err
	}
	head, err := r.operation.Reader.GetHead(key)
	if err != nil {
		return err
	}
	r.SetBody(append(httpio.AppendJSONOrNull(startSuccess(r.Exchange), head.Metadata), '}'))
	return nil
}

func (r *request) putValue() error {
	key, keyErr := r.decodeKey()
	attributes, expiryErr := r.parseExpiry()
	options, optionsErr := httpio.ParseWriteOptions(&r.RequestHeader)
	// Whatever can be refused without the value is refused before it takes memory.
	put, err := r.operation.CheckPut(key, attributes)
	if err := cmp.Or(keyErr, err, expiryErr, optionsErr); err != nil {
		return err
	}
	if err := put.CheckQuota(options); err != nil {
		return err
	}
	upload, err := r.readValue(&put)
	if err != nil {
		return err
	}
	options.Attempt = r.attempt
	if _, err := put.Store(upload, options); err != nil {
		return err
	}
	writeEmptySuccess(r.Exchange)
	return nil
}

// readValue also gives put the metadata of a form.
func (r *request) readValue(put *writepath.CheckedPut) (*writepath.Upload, error) {
	contentType := r.GetContentType()
	if !bytes.EqualFold(contentType[:min(len(contentType), len(formType))], []byte(formType)) {
		return put.ReadValue(r.GetBody())
	}
	upload, metadata, err := r.readForm(put.Writer, string(contentType))
	if err != nil {
		return nil, err
	}
	return upload, put.SetMetadata(metadata)
}

func (r *request) parseExpiry() (writepath.Attributes, error) {
	ttlSeconds, ttlErr := httpio.ParsePositive(r.query, "expiration_ttl", 0)
	expiresAt, expiresAtErr := httpio.ParsePositive(r.query, "expiration", 0)
	attributes := newAttributes(ttlSeconds, expiresAt)
	return attributes, cmp.Or(ttlErr, expiresAtErr)
}

// newAttributes prefers expiration_ttl to expiration, as Workers KV does.
func newAttributes(ttlSeconds, expiresAt int64) writepath.Attributes {
	if ttlSeconds != 0 {
		return writepath.Attributes{TTLSeconds: ttlSeconds}
	}
	return writepath.Attributes{ExpiresAt: expiresAt}
}

func (r *request) deleteValue() error {
	writer, err := r.operation.OpenWriter(inflight.ActionDelete)
	if err != nil {
		return err
	}
	key, keyErr := r.decodeKey()
	options, optionsErr := httpio.ParseWriteOptions(&r.RequestHeader)
	if err := cmp.Or(keyErr, optionsErr); err != nil {
		return err
	}
	options.Attempt = r.attempt
	if err := writer.Delete(key, options); err != nil {
		return err
	}
	writeEmptySuccess(r.Exchange)
	return nil
}

// listKeys relies on Reader.List never returning an empty page with a cursor, at which the SDKs would stop.
func (r *request) listKeys() error {
	listQuery, err := httpio.ParseListQuery(r.query)
	if err != nil {
		return err
	}
	page, keyCount := append(startSuccess(r.Exchange), '['), 0
	cursor, err := r.operation.Reader.List(listQuery, func(entry wire.ListEntry) {
		page = append(httpio.AppendJSONSeparator(r.operation.Reader.GrowPage(page, listQuery.Limit)), `{"name":`...)
		page = appendExpiration(httpio.AppendJSONString(page, entry.GetKey()), entry.GetExpiresAtMs())
		if metadata := entry.GetMetadata(); len(metadata) > 0 {
			page = append(append(page, `,"metadata":`...), metadata...)
		}
		page = append(page, '}')
		keyCount++
	})
	// Version 5 of the cloudflare npm package reads cursors.after instead of cursor.
	r.SetBody(append(page, `],"result_info":{"count":`+strconv.Itoa(keyCount)+`,"cursor":"`+cursor+`","cursors":{"after":"`+cursor+`"}}}`...))
	return err
}

// appendExpiration appends a comma and the JSON member, if the key expires.
func appendExpiration(destination []byte, expiresAtMs int64) []byte {
	if expiresAtMs == 0 {
		return destination
	}
	return strconv.AppendInt(append(destination, `,"expiration":`...), limits.ConvertExpiry(expiresAtMs), 10)
}
