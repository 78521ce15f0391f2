package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// Admin calls the admin API.
type Admin struct {
	HTTPClient *http.Client
	Endpoints  []string
	Token      string
}

// Call sends input as JSON, unless it is nil, and decodes a 2xx reply into output, unless it is nil.
// It tries the next endpoint after a 503 or a failed connection.
func (a Admin) Call(ctx context.Context, method, target string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	for _, endpoint := range a.Endpoints {
		encoded := HTTPRequest{method, target, http.Header{"Content-Type": {"application/json"}}, body}
		result := sendHTTP(ctx, a.HTTPClient, endpoint, a.Token, encoded)
		switch {
		case result.err != nil:
			err = errors.Join(err, result.err)
		case result.status/100 != 2:
			err = errors.Join(err, fmt.Errorf("%s %s%s: status %d: %s", method, endpoint, target, result.status, summarizeErrorBody(result.body)))
			if result.status != http.StatusServiceUnavailable {
				return err
			}
		case output == nil:
			return nil
		default:
			return json.Unmarshal(result.body, output)
		}
	}
	return err
}

// CreateTenant creates a tenant and returns its token.
func (a Admin) CreateTenant(ctx context.Context, name string) (string, error) {
	var created struct {
		Token string `json:"token"`
	}
	err := a.Call(ctx, http.MethodPost, "/v1/admin/tenants", map[string]string{"name": name}, &created)
	return created.Token, err
}

func encodeLocate(request *Request) HTTPRequest {
	query := url.Values{"tenant": {request.Tenant}, "key": {request.Key}}
	return HTTPRequest{Method: http.MethodGet, Target: "/v1/admin/locate?" + query.Encode()}
}

func decodeLocate(body []byte, reply *Reply) error {
	var location struct {
		Hash   Hash   `json:"hash"`
		Copies []Copy `json:"copies"`
	}
	err := json.Unmarshal(body, &location)
	reply.ReportedHash, reply.Copies = location.Hash, location.Copies
	return err
}
