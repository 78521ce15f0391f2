//go:build ignore

// This program puts a key of the namespace "default" through cloudflare-go. Arguments: gateway address, token, metadata as JSON, key.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net"
	"net/http"
	"os"

	"github.com/cloudflare/cloudflare-go/v7/kv"
	"github.com/cloudflare/cloudflare-go/v7/option"
	"github.com/cloudflare/cloudflare-go/v7/shared"
)

func main() {
	dialGateway := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, os.Args[1])
	}
	namespaces := kv.NewNamespaceService(option.WithBaseURL("http://"+os.Args[1]+"/client/v4/"), option.WithAPIToken(os.Args[2]),
		option.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: dialGateway}}))
	var parameters kv.NamespaceValueUpdateParams
	parameters.AccountID.Value, parameters.AccountID.Present = "account", true
	parameters.Value.Value, parameters.Value.Present = shared.UnionString("value"), true
	parameters.Metadata.Present = true
	if err := json.Unmarshal([]byte(os.Args[3]), &parameters.Metadata.Value); err != nil {
		log.Fatal(err)
	}
	if _, err := namespaces.Values.Update(context.Background(), "default", os.Args[4], parameters); err != nil {
		log.Fatal(err)
	}
}
