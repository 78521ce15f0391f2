package httpapi

import (
	"cmp"
	"encoding/hex"
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/wire"
)

func serveList(ctx *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err := cmp.Or(httpio.CheckParameters(query, "prefix", "start_after", "limit", "cursor", "delimiter"), err); err != nil {
		return err
	}
	entry, separator := make([]byte, 0, 512), ""
	ctx.SetContentType(httpio.JSONContentType)
	ctx.SetBodyString(`{"keys":[`)
	visit := func(key []byte, head *wire.Head) {
		entry = append(append(entry[:0], separator...), `{"key":`...)
		entry = appendHeadFields(append(httpio.AppendJSONString(entry, key), ','), head)
		entry = httpio.AppendJSONOrNull(append(entry, `,"metadata":`...), head.Metadata)
		if head.ContentType != "" {
			entry = httpio.AppendJSONString(append(entry, `,"content_type":`...), []byte(head.ContentType))
		}
		ctx.Response.AppendBody(append(entry, '}'))
		separator = ","
	}
	var cursor string
	if delimiter := query.Get("delimiter"); delimiter == "" {
		cursor, err = operation.List(listQuery, visit)
	} else {
		var prefixes []string
		prefixes, cursor, err = operation.ListDelimited(listQuery, []byte(delimiter), visit)
		ctx.Response.AppendBody(appendJSONStrings([]byte(`],"prefixes":[`), prefixes))
	}
	if cursor == "" {
		ctx.Response.AppendBodyString(`],"cursor":null}`)
	} else {
		ctx.Response.AppendBodyString(`],"cursor":"` + cursor + `"}`)
	}
	return err
}

func appendJSONStrings(destination []byte, texts []string) []byte {
	for index, text := range texts {
		if index > 0 {
			destination = append(destination, ',')
		}
		destination = httpio.AppendJSONString(destination, []byte(text))
	}
	return destination
}

// appendHeadFields appends the JSON members that a put response and a list entry share.
func appendHeadFields(destination []byte, head *wire.Head) []byte {
	destination = strconv.AppendUint(append(destination, `"version":"`...), head.Version, 10)
	destination = hex.AppendEncode(append(destination, `","hash":"`...), head.Hash)
	destination = strconv.AppendUint(append(destination, `","size":`...), uint64(head.Size), 10)
	destination = append(destination, `,"expires_at":`...)
	if head.ExpiresAtMs == 0 {
		return append(destination, "null"...)
	}
	return strconv.AppendInt(destination, gateway.ConvertExpiry(head.ExpiresAtMs), 10)
}
