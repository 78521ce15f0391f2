package httpio

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

const maxEntityTags = 64

// TagList is the value of If-Match or If-None-Match.
type TagList struct {
	IsPresent  bool
	isWildcard bool
	versions   []uint64
}

// Contains reports whether the list matches version.
func (l TagList) Contains(version uint64) bool {
	return l.isWildcard || slices.Contains(l.versions, version)
}

// ParseTagHeaders returns a request's conditions.
func ParseTagHeaders(headers *fasthttp.RequestHeader) (ifMatch, ifNoneMatch TagList, err error) {
	if ifMatch, err = parseTagList(headers, "If-Match"); err == nil {
		ifNoneMatch, err = parseTagList(headers, "If-None-Match")
	}
	return ifMatch, ifNoneMatch, err
}

// parseTagList also accepts a version without quotes, as the put response gives it. A tag that is no
// version matches nothing, and so does a weak tag in If-Match.
func parseTagList(headers *fasthttp.RequestHeader, name string) (list TagList, err error) {
	for _, line := range headers.PeekAll(name) {
		list.IsPresent = true
		for tag := range bytes.SplitSeq(line, []byte(",")) {
			tag = bytes.TrimSpace(tag)
			if string(tag) == "*" {
				list.isWildcard = true
				continue
			}
			tag, isWeak := bytes.CutPrefix(tag, []byte("W/"))
			isQuoted := len(tag) >= 2 && tag[0] == '"' && tag[len(tag)-1] == '"'
			if isQuoted {
				tag = tag[1 : len(tag)-1]
			}
			version, parseErr := strconv.ParseUint(string(tag), 10, 64)
			if parseErr != nil && !isQuoted || len(list.versions) == maxEntityTags {
				return list, apierror.Invalidf("condition_invalid", `%s is %.100q; expected * or up to %d versions such as "17"`, name, line, maxEntityTags)
			}
			if parseErr != nil || isWeak && name == "If-Match" {
				version = 0 // versions start at 1
			}
			list.versions = append(list.versions, version)
		}
	}
	return list, nil
}

// ParseWriteOptions reads the headers of a put or a delete of one key.
func ParseWriteOptions(headers *fasthttp.RequestHeader) (gateway.WriteOptions, error) {
	// A resumed upload, as from curl -C, would replace the value with its last part.
	if partial := headers.Peek(fasthttp.HeaderContentRange); len(partial) > 0 {
		return gateway.WriteOptions{}, apierror.Invalidf("range_invalid", "Content-Range is %.100q, but a write replaces the whole value", partial)
	}
	options := gateway.WriteOptions{IdempotencyKey: headers.Peek("Idempotency-Key")}
	ifMatch, ifNoneMatch, err := ParseTagHeaders(headers)
	if ifMatch.IsPresent || ifNoneMatch.IsPresent {
		options.Condition = &wire.Condition{MustExist: ifMatch.IsPresent, MustNotExist: ifNoneMatch.isWildcard, ExcludeVersions: ifNoneMatch.versions}
		if !ifMatch.isWildcard {
			options.Condition.MatchVersions = ifMatch.versions
		}
	}
	return options, err
}
