package admin

import (
	"encoding/json"
	"errors"
	"net/http"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

type httpError struct {
	status        int
	code, message string
}

func (e *httpError) Error() string { return e.message }

// encodeFailure returns err itself unless it is a final answer.
func encodeFailure(err error) (*wire.AdminResponse, error) {
	failure, isFinal := errors.AsType[*httpError](err)
	if refusal, ok := errors.AsType[*root.RefusalError](err); ok {
		failure, isFinal = convertRefusal(refusal), true
	}
	if !isFinal {
		return nil, err
	}
	return encodeResponse(failure.status, api.ErrorResponse{Error: api.ErrorDetail{Code: failure.code, Message: failure.message}})
}

func convertRefusal(refusal *root.RefusalError) *httpError {
	switch refusal.Reason {
	case root.ReasonNotFound:
		return &httpError{http.StatusNotFound, "not_found", refusal.Message}
	case root.ReasonConflict:
		return &httpError{http.StatusConflict, "conflict", refusal.Message}
	default:
		return &httpError{http.StatusBadRequest, "invalid_request", refusal.Message}
	}
}

func encodeResponse(status int, value any) (response *wire.AdminResponse, err error) {
	response = &wire.AdminResponse{Status: uint32(status)}
	if value != nil {
		response.Body, err = json.Marshal(value)
	}
	return response, err
}
