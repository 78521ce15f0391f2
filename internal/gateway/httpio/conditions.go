package httpio

import (
	"bytes"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const maxEntityTags = 64

// ParseTagHeaders returns a request's conditions.
func ParseTagHeaders(headers *httpserver.RequestHeader) (ifMatch, ifNoneMatch readpath.VersionSet, err error) {
	if ifMatch, err = parseTags(headers, "If-Match"); err == nil {
		ifNoneMatch, err = parseTags(headers, "If-None-Match")
	}
	return ifMatch, ifNoneMatch, err
}

// parseTags also accepts a version without quotes, as the put response gives it. A tag that is no
// version matches nothing, and so does a weak tag in If-Match.
func parseTags(headers *httpserver.RequestHeader, name string) (list readpath.VersionSet, err error) {
	for _, line := range headers.ListFields(name) {
		list.IsPresent = true
		for tag := range bytes.SplitSeq(line, []byte(",")) {
			tag = bytes.TrimSpace(tag)
			if string(tag) == "*" {
				list.IsWildcard = true
				continue
			}
			tag, isWeak := bytes.CutPrefix(tag, []byte("W/"))
			isQuoted := len(tag) >= 2 && tag[0] == '"' && tag[len(tag)-1] == '"'
			if isQuoted {
				tag = tag[1 : len(tag)-1]
			}
			version, parseErr := strconv.ParseUint(string(tag), 10, 64)
			if parseErr != nil && !isQuoted || len(list.Versions) == maxEntityTags {
				return list, apierror.Invalidf("condition_invalid", `%s is %.100q; expected * or up to %d versions such as "17"`, name, line, maxEntityTags)
			}
			if parseErr != nil || isWeak && name == "If-Match" {
				version = 0 // versions start at 1
			}
			list.Versions = append(list.Versions, version)
		}
	}
	return list, nil
}

// ParseWriteOptions reads the headers of a put or a delete of one key.
func ParseWriteOptions(headers *httpserver.RequestHeader) (writepath.Options, error) {
	// A resumed upload, as from curl -C, would replace the value with its last part.
	if partial := headers.GetField("Content-Range"); len(partial) > 0 {
		return writepath.Options{}, apierror.Invalidf("range_invalid", "Content-Range is %.100q, but a write replaces the whole value", partial)
	}
	options := writepath.Options{IdempotencyKey: headers.GetField("Idempotency-Key")}
	ifMatch, ifNoneMatch, err := ParseTagHeaders(headers)
	if ifMatch.IsPresent || ifNoneMatch.IsPresent {
		options.Condition = &wire.Condition{MustExist: ifMatch.IsPresent, MustNotExist: ifNoneMatch.IsWildcard, ExcludeVersions: ifNoneMatch.Versions}
		if !ifMatch.IsWildcard {
			options.Condition.MatchVersions = ifMatch.Versions
		}
	}
	return options, err
}
