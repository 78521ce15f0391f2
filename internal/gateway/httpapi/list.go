package httpapi

import (
	"net/url"
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

func serveList(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err != nil {
		return err
	}
	if listQuery.AsOfMs, err = httpio.ParseAsOf(query); err != nil {
		return err
	}
	listQuery.Start, listQuery.End, listQuery.IsReverse = []byte(query.Get("start")), []byte(query.Get("end")), query.Get("reverse") == "true"
	reader, delimiter, page := &operation.Reader, []byte(query.Get("delimiter")), []byte(`{"keys":[`)
	var prefixes []string
	var cursor string
	if query.Get("values") == "true" {
		prefixes, cursor, err = reader.ListValues(listQuery, delimiter, func(listed readpath.ListedValue) {
			page = append(appendListedValue(appendListEntry(reader.GrowPage(page, listQuery.Limit), listed.Entry), listed.Value), '}')
		})
	} else {
		prefixes, cursor, err = reader.ListDelimited(listQuery, delimiter, func(entry wire.ListEntry) {
			page = append(appendListEntry(reader.GrowPage(page, listQuery.Limit), entry), '}')
		})
	}
	if len(delimiter) > 0 {
		page = appendJSONStrings(append(page, `],"prefixes":[`...), prefixes)
	}
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(appendCursor(append(page, ']'), cursor))
	return err
}

// appendListEntry leaves the JSON object open.
func appendListEntry(page []byte, entry wire.ListEntry) []byte {
	page = httpio.AppendJSONString(append(httpio.AppendJSONSeparator(page), `{"key":`...), entry.GetKey())
	page = appendHeadFields(append(page, ','), entry.GetVersion(), entry.GetHash(), entry.GetSize(), entry.GetExpiresAtMs())
	page = httpio.AppendJSONOrNull(append(page, `,"metadata":`...), entry.GetMetadata())
	if contentType := entry.GetContentType(); len(contentType) > 0 {
		page = httpio.AppendJSONString(append(page, `,"content_type":`...), contentType)
	}
	return page
}

// appendListedValue appends a comma and the JSON member, unless value is nil.
func appendListedValue(page, value []byte) []byte {
	if value == nil {
		return page
	}
	page = append(page, `,"value":"`...)
	offset, size := len(page), base64.StdEncoding.EncodedLen(len(value))
	page = slices.Grow(page, size)[:offset+size]
	base64.StdEncoding.Encode(page[offset:], value)
	return append(page, '"')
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
