package httpio

import (
	"bytes"
	"cmp"
	"net/url"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// DeadlineHeader carries the deadline of a native write.
const DeadlineHeader = "X-Write-Deadline"

// emptyObject is what some JSON clients send for no body.
const emptyObject = "{}"

// singleValuedHeaders are not lists, so a second line would be ignored.
var singleValuedHeaders = []string{"Idempotency-Key", DeadlineHeader, "X-Content-Hash", "X-Metadata"}

// Route declares the methods of a path. A request with input that its method does not declare is refused, because
// ignoring it could drop a misspelled expiry or a condition, or use another key if it follows an unescaped ? or &.
type Route []Input

// Input is what the handler of one method applies.
type Input struct {
	Method string
	// Parameters may each occur once, unless the name ends with [].
	Parameters []string
	// Choices has the valid values of the parameters that are enumerations.
	Choices map[string][]string
	// Headers are a subset of httpserver.WriteFields.
	Headers []string
	HasBody bool
	// AcceptsScopedToken declares that the core authorizes every key of the handler. Otherwise such a token gets 403.
	AcceptsScopedToken bool
}

// AcceptScopedTokens returns the route with AcceptsScopedToken for each method.
func (r Route) AcceptScopedTokens() Route {
	r = slices.Clone(r)
	for index := range r {
		r[index].AcceptsScopedToken = true
	}
	return r
}

// Booleans are the choices of a boolean parameter.
var Booleans = []string{"true", "false"}

// CheckRequest follows the authentication. It returns the request's parameters, or nil if it has none.
func (r Route) CheckRequest(exchange *httpserver.Exchange) (url.Values, error) {
	var methods []string
	for index := range r {
		if r[index].Method == string(exchange.Method) {
			return r[index].CheckRequest(exchange)
		}
	}
	for _, input := range r {
		methods = append(methods, input.Method)
	}
	return nil, RefuseMethod(exchange, strings.Join(methods, ", "))
}

// CheckRequest is Route.CheckRequest for any method.
func (i *Input) CheckRequest(exchange *httpserver.Exchange) (url.Values, error) {
	operation := getOperation(exchange)
	if err := applyOrigin(exchange, operation); err != nil {
		return nil, err
	} else if operation.HasScopedToken() && !i.AcceptsScopedToken {
		return nil, operation.RefuseScopedToken()
	}
	query, err := parseQuery(exchange)
	if err := cmp.Or(err, i.checkParameters(query)); err != nil {
		return nil, err
	}
	if exchange.IsGet() || exchange.IsHead() {
		return query, i.checkRead(exchange)
	}
	if err := i.checkWriteHeaders(exchange); err != nil || i.HasBody {
		return query, err
	}
	return query, refuseBody(exchange)
}

func parseQuery(exchange *httpserver.Exchange) (query url.Values, err error) {
	// The parser has cut the target at the #, so the rest would name another key or a shorter prefix.
	if exchange.Target.HasFragment {
		return nil, apierror.Invalidf("key_invalid", "the request target %.200q contains #; write it as %%23", exchange.URI)
	}
	if raw := exchange.Target.Query; len(raw) > 0 {
		if query, err = url.ParseQuery(string(raw)); err != nil {
			err = apierror.Invalidf("query_invalid", "query %.200q cannot be decoded: %v", raw, err)
		}
	}
	return query, err
}

func (i *Input) checkParameters(query url.Values) error {
	for name, values := range query {
		if len(values) > 1 && !strings.HasSuffix(name, "[]") || !slices.Contains(i.Parameters, name) {
			return apierror.Invalidf("query_invalid", "query parameter %.100q is unknown or repeated; this request takes: %s. "+
				"In a key, write ? as %%3F and & as %%26", name, cmp.Or(strings.Join(i.Parameters, ", "), "none"))
		}
		if choices := i.Choices[name]; choices != nil && !slices.Contains(choices, values[0]) {
			return apierror.Invalidf("query_invalid", "%s is %.100q; expected %s", name, values[0], strings.Join(choices, " or "))
		}
	}
	return nil
}

// checkRead does not wait for the client. Of the httpserver.WriteFields, only If-Match could make its answer wrong.
func (i *Input) checkRead(exchange *httpserver.Exchange) error {
	if _, length := exchange.GetBody(); length > len(emptyObject) {
		return newBodyError(exchange)
	}
	if slices.Contains(i.Headers, "If-Match") {
		return nil
	}
	return RefuseHeader(exchange, "If-Match")
}

// checkWriteHeaders refuses an encoded body, and the httpserver.WriteFields that are undeclared or ambiguous.
func (i *Input) checkWriteHeaders(exchange *httpserver.Exchange) error {
	for _, name := range httpserver.WriteFields {
		switch values := exchange.ListFields(name); {
		case len(values) == 0:
		case !slices.Contains(i.Headers, name):
			return RefuseHeader(exchange, name)
		case slices.Contains(singleValuedHeaders, name) && len(slices.CompactFunc(values, bytes.Equal)) > 1:
			return apierror.Invalidf("header_unsupported", "the header %s has different values; expected one", name)
		}
	}
	for _, encoding := range exchange.ListFields("Content-Encoding") {
		if len(encoding) > 0 && !bytes.EqualFold(encoding, []byte("identity")) {
			return apierror.Invalidf("header_unsupported", "Content-Encoding is %.100q, which is neither decoded nor stored; omit it to store the bytes as they are", encoding)
		}
	}
	return exchange.CheckTrailerAnnouncement()
}

// RefuseHeader fails if the request has the header.
func RefuseHeader(exchange *httpserver.Exchange, name string) error {
	if values := exchange.ListFields(name); len(values) > 0 {
		return apierror.Invalidf("header_unsupported", "the request has the header %s, which this route cannot apply", name)
	}
	return nil
}

// refuseBody reads a chunked body to its end, where a condition may follow.
func refuseBody(exchange *httpserver.Exchange) error {
	if _, length := exchange.GetBody(); length == 0 {
		return nil
	}
	content, err := ReadBody(exchange, len(emptyObject))
	if len(content) > 0 && string(content) != emptyObject || err != nil && apierror.Classify(err).Code == "body_too_large" {
		return newBodyError(exchange)
	}
	return err
}

func newBodyError(exchange *httpserver.Exchange) error {
	return apierror.Invalidf("body_invalid", "%s %.200q has a body; expected none", exchange.Method, exchange.Target.Path)
}
