package httpapi

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/wire"
)

const maxEntityTags = 64

// tagList is the value of If-Match or If-None-Match.
type tagList struct {
	isPresent  bool
	isWildcard bool
	versions   []uint64
}

func (l tagList) contains(version uint64) bool {
	return l.isWildcard || slices.Contains(l.versions, version)
}

func parseTagHeaders(headers *fasthttp.RequestHeader) (ifMatch, ifNoneMatch tagList, err error) {
	if ifMatch, err = parseTagList(headers, "If-Match"); err == nil {
		ifNoneMatch, err = parseTagList(headers, "If-None-Match")
	}
	return ifMatch, ifNoneMatch, err
}

// parseTagList also accepts a version without quotes, as the put response gives it. A tag that is no
// version matches nothing, and so does a weak tag in If-Match.
func parseTagList(headers *fasthttp.RequestHeader, name string) (list tagList, err error) {
	for _, line := range headers.PeekAll(name) {
		list.isPresent = true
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
				return list, gateway.Invalidf("condition_invalid", `%s is %.100q; expected * or up to %d versions such as "17"`, name, line, maxEntityTags)
			}
			if parseErr != nil || isWeak && name == "If-Match" {
				version = 0 // versions start at 1
			}
			list.versions = append(list.versions, version)
		}
	}
	return list, nil
}

func parseWriteOptions(headers *fasthttp.RequestHeader) (gateway.WriteOptions, error) {
	options := gateway.WriteOptions{IdempotencyKey: headers.Peek("Idempotency-Key")}
	ifMatch, ifNoneMatch, err := parseTagHeaders(headers)
	if ifMatch.isPresent || ifNoneMatch.isPresent {
		options.Condition = &wire.Condition{MustExist: ifMatch.isPresent, MustNotExist: ifNoneMatch.isWildcard, ExcludeVersions: ifNoneMatch.versions}
		if !ifMatch.isWildcard {
			options.Condition.MatchVersions = ifMatch.versions
		}
	}
	return options, err
}
