package workerskv

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

func (r *request) decodeKey() ([]byte, error) {
	if r.Target.HasEmptyQuery { // cloudflare-go does not escape the key "a?".
		return nil, apierror.Invalidf("key_invalid", "key %.200q is followed by ? without a parameter; omit it, or write it as %%3F if it ends the key", r.route.encodedKey)
	}
	key, err := httpio.DecodeKey(r.route.encodedKey)
	if err != nil {
		return nil, err
	}
	return key, gateway.ValidateKey(key)
}

func (r *request) getValue() error {
	key, err := r.decodeKey()
	if err != nil {
		return err
	}
	if err = r.operation.PrepareGet(key); err == nil {
		r.Suspend(pendingGet{r.operation})
	}
	return err
}

// pendingGet is the httpserver.Continuation of getValue.
type pendingGet struct{ operation *gateway.Operation }

func (g pendingGet) StartWait(resume func(*eventloop.Task)) { g.operation.StartLookup(resume) }

func (g pendingGet) FinishRequest(ctx *httpserver.Exchange) {
	head, value, err := g.operation.FinishGet(ctx.Task, gateway.SelectWholeValue)
	if err != nil {
		writeFailure(ctx, err, nil)
	} else {
		if head.ExpiresAtMs != 0 {
			ctx.AddField("Expiration", strconv.AppendInt(nil, gateway.ConvertExpiry(head.ExpiresAtMs), 10))
		}
		// Clients would parse a value that came with a stored JSON type.
		ctx.SetContentType("application/octet-stream")
		ctx.SetValue(value)
	}
	httpio.RecordOutcome(ctx, g.operation, gateway.KindRead, err)
}

func (r *request) getMetadata() error {
	key, err := r.decodeKey()
	if err != nil {
		return err
	}
	head, err := r.operation.GetHead(key)
	if err != nil {
		return err
	}
	startSuccess(r.Exchange)
	r.Response.AppendBody(append(httpio.AppendJSONOrNull(nil, head.Metadata), '}'))
	return nil
}

func (r *request) putValue() error {
	key, keyErr := r.decodeKey()
	attributes, expiryErr := r.parseExpiry()
	options, optionsErr := httpio.ParseWriteOptions(&r.Request.Header)
	// Whatever can be refused without the value is refused before it takes memory.
	err := cmp.Or(tenants.CheckWritable(r.grant), keyErr, expiryErr, optionsErr, r.operation.CheckQuota(options))
	if err != nil {
		return err
	}
	var upload *gateway.Upload
	if contentType := r.Request.Header.ContentType(); bytes.EqualFold(contentType[:min(len(contentType), len(formType))], []byte(formType)) {
		upload, attributes.Metadata, err = r.readForm(string(contentType))
	} else {
		upload, err = r.operation.ReadValue(r.GetBody())
	}
	if err != nil {
		return err
	}
	options.Attempt = r.attempt
	if _, err := r.operation.Put(key, upload, attributes, options); err != nil {
		return err
	}
	writeEmptySuccess(r.Exchange)
	return nil
}

func (r *request) parseExpiry() (gateway.Attributes, error) {
	ttlSeconds, ttlErr := httpio.ParsePositive(r.query, "expiration_ttl", 0)
	expiresAt, expiresAtErr := httpio.ParsePositive(r.query, "expiration", 0)
	attributes := newAttributes(ttlSeconds, expiresAt)
	return attributes, cmp.Or(ttlErr, expiresAtErr, attributes.Validate())
}

// newAttributes prefers expiration_ttl to expiration, as Workers KV does.
func newAttributes(ttlSeconds, expiresAt int64) gateway.Attributes {
	if ttlSeconds != 0 {
		return gateway.Attributes{TTLSeconds: ttlSeconds}
	}
	return gateway.Attributes{ExpiresAt: expiresAt}
}

func (r *request) deleteValue() error {
	key, keyErr := r.decodeKey()
	options, optionsErr := httpio.ParseWriteOptions(&r.Request.Header)
	if err := cmp.Or(tenants.CheckWritable(r.grant), keyErr, optionsErr); err != nil {
		return err
	}
	options.Attempt = r.attempt
	if err := r.operation.Delete(key, options); err != nil {
		return err
	}
	writeEmptySuccess(r.Exchange)
	return nil
}

// listKeys relies on Operation.List never returning an empty page with a cursor, at which the SDKs would stop.
func (r *request) listKeys() error {
	listQuery, err := httpio.ParseListQuery(r.query)
	if err != nil {
		return err
	}
	startSuccess(r.Exchange)
	page, keyCount := append(slices.Clone(r.Response.Body()), '['), 0
	cursor, err := r.operation.List(listQuery, func(entry wire.ListEntry) {
		page = append(httpio.AppendJSONSeparator(r.operation.GrowPage(page, listQuery.Limit)), `{"name":`...)
		page = appendExpiration(httpio.AppendJSONString(page, entry.GetKey()), entry.GetExpiresAtMs())
		if metadata := entry.GetMetadata(); len(metadata) > 0 {
			page = append(append(page, `,"metadata":`...), metadata...)
		}
		page = append(page, '}')
		keyCount++
	})
	// Version 5 of the cloudflare npm package reads cursors.after instead of cursor.
	r.Response.SetBodyRaw(append(page, `],"result_info":{"count":`+strconv.Itoa(keyCount)+`,"cursor":"`+cursor+`","cursors":{"after":"`+cursor+`"}}}`...))
	return err
}

// appendExpiration appends a comma and the JSON member, if the key expires.
func appendExpiration(destination []byte, expiresAtMs int64) []byte {
	if expiresAtMs == 0 {
		return destination
	}
	return strconv.AppendInt(append(destination, `,"expiration":`...), gateway.ConvertExpiry(expiresAtMs), 10)
}
