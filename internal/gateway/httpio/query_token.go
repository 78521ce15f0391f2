package httpio

import (
	"bytes"
	"net/url"

	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// CutQueryToken returns the Authorization header that query's access_token stands for, or nil, and query without it.
// hasHeader tells whether the request has that header already. No error quotes a token.
func CutQueryToken(query []byte, hasHeader func() bool) (authorization, rest []byte, _ error) {
	const start = attribute.TokenParameter + "="
	if !bytes.Contains(query, []byte(start)) {
		return nil, query, nil
	}
	var others [][]byte
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		encoded, isToken := bytes.CutPrefix(parameter, []byte(start))
		if !isToken {
			others = append(others, parameter)
			continue
		}
		switch token, _ := url.QueryUnescape(string(encoded)); {
		case authorization != nil || hasHeader():
			return nil, nil, apierror.Invalidf("query_invalid", "the request has access_token and another token; expected one")
		case !tenants.IsScopedToken([]byte(token)): // URLs end up in histories and bookmarks.
			return nil, nil, apierror.Errorf(apierror.KindUnauthenticated, "token_invalid",
				"access_token takes only a scoped token, from POST /v1/tokens; send any other in the Authorization header")
		default:
			authorization = []byte("Bearer " + token)
		}
	}
	return authorization, bytes.Join(others, []byte("&")), nil
}

// MoveQueryToken turns access_token into the Authorization header. It precedes every other step, so that no message
// or log record that quotes the request's target has the token.
func MoveQueryToken(exchange *httpserver.Exchange) error {
	authorization, rest, err := CutQueryToken(exchange.Target.Query, func() bool { return exchange.GetField("Authorization") != nil })
	if authorization != nil {
		exchange.ReplaceQuery(rest)
		exchange.AddRequestField("Authorization", authorization)
	}
	return err
}
