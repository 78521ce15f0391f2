package tenants

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// maxVerifiedTokenCount bounds the scoped tokens whose signatures need no further check.
const maxVerifiedTokenCount = 16_384

// The expiry is checked at each use, not at the verification.
var tokenParser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())

// ScopedToken is the content of a scoped token. The cluster stores nothing of it: its text is a JSON Web Token, signed
// with the directory's secret. A use also needs the parent to be valid, so a revocation needs no list of descendants.
type ScopedToken struct {
	Scope    clustermap.Scope
	TenantID uint64
	// ParentHash is that of a tenant's token or an edge token. It is no secret.
	ParentHash clustermap.TokenHash

	secret string // that has verified it
}

// claims is the payload of a scoped token. Key has the type of bytes, because JSON escapes could make it six times as long.
type claims struct {
	jwt.RegisteredClaims
	TenantID      uint64            `json:"t,string"`
	ParentHash    []byte            `json:"p"`
	Key           []byte            `json:"k"`
	IsPrefix      bool              `json:"x,omitempty"`
	Actions       clustermap.Action `json:"a"`
	MaxValueBytes int               `json:"m"`
}

// IsScopedToken reports whether token has the form of a scoped token.
func IsScopedToken(token []byte) bool {
	return bytes.HasPrefix(token, []byte(attribute.ScopedTokenPrefix))
}

func (s *ScopedToken) sign(secret string) (string, error) {
	scope := &s.Scope
	text, err := jwt.NewWithClaims(jwt.SigningMethodHS256, &claims{
		jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Unix(scope.ExpiresAt, 0))},
		s.TenantID, s.ParentHash[:], []byte(scope.Key), scope.IsPrefix, scope.Actions, scope.MaxValueBytes,
	}).SignedString([]byte(secret))
	return attribute.ScopedTokenPrefix + text, err
}

// verifyScopedToken returns nil unless secret has signed token.
func verifyScopedToken(token []byte, secret string) *ScopedToken {
	var c claims
	_, err := tokenParser.ParseWithClaims(string(token[len(attribute.ScopedTokenPrefix):]), &c, func(*jwt.Token) (any, error) {
		if secret == "" { // Anybody could sign with it.
			return nil, errors.New("the cluster has no token secret")
		}
		return []byte(secret), nil
	})
	if err != nil || c.ExpiresAt == nil || len(c.ParentHash) != len(clustermap.TokenHash{}) {
		return nil
	}
	scope := clustermap.Scope{Key: string(c.Key), IsPrefix: c.IsPrefix, Actions: c.Actions, MaxValueBytes: c.MaxValueBytes, ExpiresAt: c.ExpiresAt.Unix()}
	return &ScopedToken{scope, c.TenantID, clustermap.TokenHash(c.ParentHash), secret}
}

// SignToken returns the text of token. It needs the root group only for the cluster's first one.
func (d *Directory) SignToken(task *eventloop.Task, token *ScopedToken, deadline time.Time) (string, error) {
	if d.tenants.GetTokenSecret() == "" {
		if err := d.createTokenSecret(task, deadline); err != nil {
			return "", err
		}
	}
	return token.sign(d.tenants.GetTokenSecret())
}

func (d *Directory) createTokenSecret(task *eventloop.Task, deadline time.Time) error {
	if current := d.router.Maps.Get(); current.Epoch > 0 && !current.HasFeatureLevel(release.FeatureLevel3) {
		return apierror.Errorf(apierror.KindConflict, "feature_level_too_low",
			"feature level is %d, and scoped tokens need level %d; finish the upgrade first", current.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	task.Detach()
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	_, err := routing.CallLeader(ctx, d.router, clustermap.RootGroupID, wire.CreateTokenSecret, &wire.Empty{}, refreshTimeout)
	if err == nil {
		err = d.readFromRoot(ctx)
	}
	if d.tenants.GetTokenSecret() == "" {
		return apierror.Unavailablef("the root group has not created the secret for the cluster's first scoped token: %v", err)
	}
	return nil
}

// VerifyToken checks the signature of a scoped token with hash. Like Authenticate, it answers 401 only after a read from
// the root group, because another gateway may have a newer secret.
func (d *Directory) VerifyToken(task *eventloop.Task, token []byte, hash clustermap.TokenHash, deadline time.Time) (*ScopedToken, error) {
	verified, isCached := d.verifiedTokens.GetIfPresent(hash)
	if isCached {
		return verified, nil
	}
	if verified = verifyScopedToken(token, d.tenants.GetTokenSecret()); verified == nil {
		if err := d.Refresh(task, deadline); err != nil {
			return nil, err
		}
		verified = verifyScopedToken(token, d.tenants.GetTokenSecret())
	}
	if verified == nil {
		return nil, errTokenInvalid
	}
	d.verifiedTokens.Set(hash, verified)
	return verified, nil
}

// RestrictGrant follows each authentication of the parent of token, and returns what token permits until its expiry.
func (d *Directory) RestrictGrant(parent clustermap.Grant, token *ScopedToken) (clustermap.Grant, error) {
	// A restore can give the parent to a tenant with another id.
	if parent.Tenant.ID != token.TenantID || token.secret != d.tenants.GetTokenSecret() {
		return clustermap.Grant{}, errTokenInvalid
	}
	parent.IsEdge, parent.Scope = false, &token.Scope
	return parent, nil
}
