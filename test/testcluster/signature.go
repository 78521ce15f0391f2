package testcluster

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

// LoadAuthority returns the cluster's certificate authority.
func (c *Cluster) LoadAuthority() *credentials.Authority {
	authority, err := credentials.LoadAuthority(deployment.Directory(c.GetDirectory()).GetAuthorityPath())
	require.NoError(c.t, err)
	return authority
}

// SignPost returns the query with the authority's signature for a POST of input to path.
func (c *Cluster) SignPost(path string, input any) (query string) {
	body, err := json.Marshal(input)
	require.NoError(c.t, err)
	signature, err := c.LoadAuthority().SignAdminRequest(credentials.AdminRequest{Token: c.Admin.Token, Method: http.MethodPost, Path: path, Body: body})
	require.NoError(c.t, err)
	return fmt.Sprintf("?%s=%x", admin.SignatureParameter, signature)
}
