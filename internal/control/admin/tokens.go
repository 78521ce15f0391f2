package admin

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	tokenSecretSize = 24
	tokenIDSize     = 6
	// maxTokenNameBytes keeps a tenant's record within the size that the directory assumes.
	maxTokenNameBytes = 64
)

func describeToken(token *wire.Token) api.Token {
	return api.Token{ID: token.Id, Name: token.Name, ReadOnly: token.IsReadOnly && !token.IsEdge, Edge: token.IsEdge, CreatedAt: time.Unix(token.CreatedAt, 0).UTC()}
}

func describeTokens(tokens []*wire.Token) []api.Token {
	described := make([]api.Token, len(tokens))
	for index, token := range tokens {
		described[index] = describeToken(token)
	}
	return described
}

// generateToken returns the same token in every attempt of the request. salt differs between tenants, so
// that a delayed attempt cannot give a purged tenant's token to a new tenant with the same name.
func (c *call) generateToken(salt uint64, isReadOnly bool) (text string, token *wire.Token) {
	text = "ckv_" + hex.EncodeToString(c.deriveBytes(fmt.Sprint("token ", salt))[:tokenSecretSize])
	hash := clustermap.HashToken([]byte(text))
	return text, &wire.Token{Id: hex.EncodeToString(c.deriveBytes("token id")[:tokenIDSize]), Hash: hash[:], IsReadOnly: isReadOnly, CreatedAt: time.Now().Unix()}
}

// findTokenOwner returns the id of the tenant in the path, or 0 on the routes of admin tokens.
func (c *call) findTokenOwner() (uint64, error) {
	if c.PathValue("name") == "" {
		return 0, nil
	}
	tenant, err := c.findActiveTenant(c.PathValue("name"))
	return tenant.GetId(), err
}

func createToken(c *call) (int, any, error) {
	var request api.CreateTokenRequest
	tenantID, err := c.findTokenOwner()
	if err = cmp.Or(err, c.decodeBody(&request)); err != nil {
		return 0, nil, err
	}
	if err := checkCapacityForToken(c.state.Tenants.GetSize()); err != nil && tenantID != 0 {
		return 0, nil, err
	}
	if request.Edge && request.ReadOnly {
		return 0, nil, root.Refuse(root.ReasonInvalid, "edge and read_only are both true; an edge token cannot be read-only")
	}
	text, token := c.generateToken(tenantID, request.ReadOnly || request.Edge)
	token.IsEdge, token.Name = request.Edge, request.Name
	if err := c.checkToken(token, tenantID); err != nil {
		return 0, nil, err
	}
	described := describeToken(token)
	described.Token = text
	return http.StatusCreated, described, c.propose(&root.Command{Kind: &root.Command_AddToken{AddToken: &root.AddToken{TenantId: tenantID, Token: token}}})
}

// checkToken precedes the proposal of every new or imported token.
func (c *call) checkToken(token *wire.Token, tenantID uint64) error {
	switch {
	case len(token.Name) > maxTokenNameBytes || strings.ContainsFunc(token.Name, unicode.IsControl):
		return root.Refuse(root.ReasonInvalid, "the token's name is %.140q; expected up to %d bytes, and no control character", token.Name, maxTokenNameBytes)
	case token.Name != "" && !c.state.Map.HasFeatureLevel(release.FeatureLevel3):
		return root.Refuse(root.ReasonConflict, "feature level is %d, and a token's name needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	case !token.IsEdge:
	case tenantID != 0 || !token.IsReadOnly:
		return root.Refuse(root.ReasonInvalid, "an edge token belongs to no tenant; create it with `certkv admin-token create --edge`")
	case !c.state.Map.HasFeatureLevel(release.FeatureLevel3):
		return root.Refuse(root.ReasonConflict, "feature level is %d, and an edge token needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	return nil
}

func revokeToken(c *call) (int, any, error) {
	tenantID, err := c.findTokenOwner()
	if err != nil {
		return 0, nil, err
	}
	revoke := &root.RevokeToken{TenantId: tenantID, TokenId: c.PathValue("id")}
	err = c.propose(&root.Command{RequestId: c.deriveID("request id"), Kind: &root.Command_RevokeToken{RevokeToken: revoke}})
	return http.StatusNoContent, nil, c.confirmRevocation(err)
}

func listAdminTokens(c *call) (int, any, error) {
	return http.StatusOK, api.TokenList{Tokens: describeTokens(c.state.Header.AdminTokens)}, nil
}

// rotateTokenSecret revokes every scoped token.
func rotateTokenSecret(c *call) (int, any, error) {
	if !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return 0, nil, root.Refuse(root.ReasonConflict, "feature level is %d, and scoped tokens need level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	change := &root.SetTokenSecret{Secret: c.deriveBytes("token secret")[:clustermap.TokenSecretSize], IsRotation: true}
	return http.StatusNoContent, nil, c.confirmRevocation(c.propose(&root.Command{Kind: &root.Command_SetTokenSecret{SetTokenSecret: change}}))
}
