package edge_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"
)

// binding sends requests as workerd does: with one connection for each concurrent call. It costs a fraction of workerd,
// which could neither make the load nor time it.
type binding struct {
	baseURL     string
	connections *fasthttp.HostClient
}

func newBinding(baseURL string) binding {
	return binding{baseURL, &fasthttp.HostClient{Addr: strings.TrimPrefix(baseURL, "http://"), MaxConns: 4096, MaxIdemponentCallAttempts: 1}}
}

func (r binding) sendRequest(method, tenantID, target string, value []byte, response *fasthttp.Response) error {
	request := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(request)
	request.Header.SetMethod(method)
	request.SetRequestURI(r.baseURL + target)
	request.Header.Set("CF-KV-FLPROD-405", "https://fake-host"+target)
	request.Header.Set("X-Tenant-Id", tenantID)
	request.SetBodyRaw(value)
	if err := r.connections.DoTimeout(request, response, waitTimeout); err != nil {
		return err
	}
	if status := response.StatusCode(); status != http.StatusOK {
		return fmt.Errorf("%s %s has status %d %s: %.200s", method, target, status, response.Header.StatusMessage(), response.Body())
	}
	return nil
}

func (r binding) putValue(tenantID, target string, value []byte) error {
	return r.sendRequest(http.MethodPut, tenantID, target, value, new(fasthttp.Response))
}

func (r binding) checkGet(tenantID, target string, expected []byte) (isHit bool, _ error) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	if err := r.sendRequest(http.MethodGet, tenantID, target, nil, response); err != nil {
		return false, err
	}
	if !bytes.Equal(response.Body(), expected) {
		return false, fmt.Errorf("the value of %s is %.50q; expected %.50q", target, response.Body(), expected)
	}
	return string(response.Header.Peek("CF-Cache-Status")) == "HIT", nil
}
