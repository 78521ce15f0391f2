package workerskv

import (
	"net/http"

	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
)

// successPrefix is followed by the result and a closing brace.
const successPrefix = `{"success":true,"errors":[],"messages":[],"result":`

// Cloudflare's error codes.
const (
	codeNoRoute           = 7003
	codeAuthentication    = 10000
	codeGeneric           = 10001
	codeKeyNotFound       = 10009
	codeNamespaceNotFound = 10013
	codeNamespaceExists   = 10014
	codeTooManyKeys       = 10029
)

var errorCodes = map[string]int{
	"path_unknown":         codeNoRoute,
	"token_missing":        codeAuthentication,
	"token_invalid":        codeAuthentication,
	"token_read_only":      codeAuthentication,
	"admin_token_required": codeAuthentication,
	"namespace_forbidden":  codeAuthentication,
	"key_not_found":        codeKeyNotFound,
	"tenant_not_found":     codeNamespaceNotFound,
	"tenant_exists":        codeNamespaceExists,
	"too_many_keys":        codeTooManyKeys,
}

type envelope struct {
	Success    bool        `json:"success"`
	Errors     []errorInfo `json:"errors"`
	Messages   []errorInfo `json:"messages"`
	Result     any         `json:"result"`
	ResultInfo any         `json:"result_info,omitempty"`
}

type errorInfo struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func writeSuccess(exchange *httpserver.Exchange, result, resultInfo any, notices ...errorInfo) error {
	return httpio.WriteJSON(exchange, http.StatusOK, envelope{
		Success: true, Errors: []errorInfo{}, Messages: append([]errorInfo{}, notices...), Result: result, ResultInfo: resultInfo,
	})
}

// startSuccess returns the start of a body, to which the caller appends the result and a closing brace.
func startSuccess(exchange *httpserver.Exchange) []byte {
	exchange.SetContentType(httpio.JSONContentType)
	return []byte(successPrefix)
}

func writeEmptySuccess(exchange *httpserver.Exchange) {
	exchange.SetBody(append(startSuccess(exchange), "{}}"...))
}

func writeFailure(exchange *httpserver.Exchange, err error, result any) {
	failure := apierror.Classify(err)
	code, ok := errorCodes[failure.Code]
	if !ok {
		code = codeGeneric
	}
	status := httpio.GetStatus(failure)
	httpio.SetFailureStatus(exchange, status)
	_ = httpio.WriteJSON(exchange, status, envelope{Errors: []errorInfo{{code, failure.Message}}, Messages: []errorInfo{}, Result: result}) // strings and numbers always encode
}
