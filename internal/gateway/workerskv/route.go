package workerskv

import (
	"bytes"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

type resource int

const (
	resourceUnknown resource = iota
	resourceNamespaces
	resourceNamespace
	resourceValue
	resourceMetadata
	resourceKeys
	resourceBulk
	resourceBulkDelete
	resourceBulkGet
)

var allowedMethods = [...]string{
	resourceNamespaces: "GET, POST",
	resourceNamespace:  "GET, PUT, DELETE",
	resourceValue:      "GET, PUT, DELETE",
	resourceMetadata:   "GET",
	resourceKeys:       "GET",
	resourceBulk:       "PUT, DELETE",
	resourceBulkDelete: "POST",
	resourceBulkGet:    "POST",
}

type route struct {
	resource   resource
	namespace  []byte
	encodedKey []byte
}

func (r route) isKeyRoute() bool { return r.resource >= resourceValue }

// parseRoute matches exactly. URL parsers turn a request for the key ".." into one for the namespace's
// path with a trailing slash, so a lenient match would let a key's deletion delete the namespace.
func parseRoute(path []byte) (route, error) {
	rest, hasAccount := bytes.CutPrefix(path, []byte(PathPrefix+"accounts/"))
	_, rest, _ = bytes.Cut(rest, []byte("/"))
	rest, hasNamespaces := bytes.CutPrefix(rest, []byte("storage/kv/namespaces"))
	var parsed route
	if hasAccount && hasNamespaces {
		parsed = matchNamespacePath(rest)
	}
	if parsed.resource == resourceUnknown {
		return route{}, apierror.Invalidf("path_unknown", `path %.200q is not part of the Workers KV API; note that URL parsers rewrite the keys "." and ".."`, path)
	}
	return parsed, nil
}

func matchNamespacePath(path []byte) route {
	if len(path) == 0 {
		return route{resource: resourceNamespaces}
	}
	namespace, rest, hasRest := bytes.Cut(path[1:], []byte("/"))
	if path[0] != '/' || len(namespace) == 0 {
		return route{}
	}
	if !hasRest {
		return route{resourceNamespace, namespace, nil}
	}
	if key, ok := bytes.CutPrefix(rest, []byte("values/")); ok {
		return route{resourceValue, namespace, key}
	}
	if key, ok := bytes.CutPrefix(rest, []byte("metadata/")); ok {
		return route{resourceMetadata, namespace, key}
	}
	switch string(rest) {
	case "keys":
		return route{resourceKeys, namespace, nil}
	case "bulk":
		return route{resourceBulk, namespace, nil}
	case "bulk/delete":
		return route{resourceBulkDelete, namespace, nil}
	case "bulk/get":
		return route{resourceBulkGet, namespace, nil}
	}
	return route{}
}
