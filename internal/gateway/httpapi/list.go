package httpapi

import (
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func serveList(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err != nil {
		return err
	}
	page := []byte(`{"keys":[`)
	visit := func(entry wire.ListEntry) {
		page = appendListEntry(operation.Reader.GrowPage(page, listQuery.Limit), entry)
	}
	var cursor string
	if delimiter := query.Get("delimiter"); delimiter == "" {
		cursor, err = operation.Reader.List(listQuery, visit)
	} else {
		var prefixes []string
		prefixes, cursor, err = operation.Reader.ListDelimited(listQuery, []byte(delimiter), visit)
		page = appendJSONStrings(append(page, `],"prefixes":[`...), prefixes)
	}
	if cursor == "" {
		page = append(page, `],"cursor":null}`...)
	} else {
		page = append(page, `],"cursor":"`+cursor+`"}`...)
	}
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(page)
	return err
}

func appendListEntry(page []byte, entry wire.ListEntry) []byte {
	page = httpio.AppendJSONString(append(httpio.AppendJSONSeparator(page), `{"key":`...), entry.GetKey())
	page = appendHeadFields(append(page, ','), entry.GetVersion(), entry.GetHash(), entry.GetSize(), entry.GetExpiresAtMs())
	page = httpio.AppendJSONOrNull(append(page, `,"metadata":`...), entry.GetMetadata())
	if contentType := entry.GetContentType(); len(contentType) > 0 {
		page = httpio.AppendJSONString(append(page, `,"content_type":`...), contentType)
	}
	return append(page, '}')
}

func appendJSONStrings(destination []byte, texts []string) []byte {
	for _, text := range texts {
		destination = httpio.AppendJSONString(httpio.AppendJSONSeparator(destination), []byte(text))
	}
	return destination
}

// appendHeadFields appends the JSON members that a put response and a list entry share.
func appendHeadFields(destination []byte, version uint64, hash []byte, size uint32, expiresAtMs int64) []byte {
	destination = strconv.AppendUint(append(destination, `"version":"`...), version, 10)
	destination = httpio.AppendHash(append(destination, `","hash":"`...), (*body.Hash)(hash))
	destination = strconv.AppendUint(append(destination, `","size":`...), uint64(size), 10)
	destination = append(destination, `,"expires_at":`...)
	if expiresAtMs == 0 {
		return append(destination, "null"...)
	}
	return strconv.AppendInt(destination, limits.ConvertExpiry(expiresAtMs), 10)
}
