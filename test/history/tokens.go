package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// RevocationDelay is the time after its acknowledgement from which a revocation holds everywhere.
const RevocationDelay = 5 * time.Second

// Denial is the reason for which a request's token must be refused.
type Denial string

// The reasons.
const (
	DenialOutOfScope Denial = "out-of-scope"
	DenialExpired    Denial = "expired"
	DenialRevoked    Denial = "revoked"
)

type issuedToken struct {
	ID        string `json:"id"`
	Token     string `json:"token"`
	ExpiresAt int64  `json:"expires_at"`
}

func (r *Recorder) createScopedToken(ctx context.Context, parent, prefix string, ttlSeconds int) (issued issuedToken, err error) {
	scope := map[string]any{"prefix": prefix, "operations": []string{"read", "write", "delete", "list"}, "ttl": ttlSeconds}
	err = Admin{r.admin.HTTPClient, r.admin.Endpoints, parent}.Call(ctx, http.MethodPost, "/v1/tokens", scope, &issued)
	return issued, err
}

// FollowTokens creates, uses and revokes tokens of tenant until ctx ends, and returns the number of revocations that it
// has checked. It needs NativeDriver, and a wall clock like the cluster's.
func (r *Recorder) FollowTokens(ctx context.Context, tenant string) (revocationCount int) {
	for round := 0; sleep(ctx, rand.N(time.Second)); round++ {
		if r.followToken(ctx, tenant, fmt.Sprintf("token/%d/", round)) == nil {
			revocationCount++
		}
	}
	return revocationCount
}

// followToken uses each token everywhere while it is valid, so that caches have both it and the value.
func (r *Recorder) followToken(ctx context.Context, tenant, prefix string) error {
	var parent issuedToken
	tokensPath, key := "/v1/admin/tenants/"+tenant+"/tokens", prefix+"key"
	if err := r.admin.Call(ctx, http.MethodPost, tokensPath, struct{}{}, &parent); err != nil {
		return err
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	tokens := []string{parent.Token}
	if scoped, err := r.createScopedToken(ctx, parent.Token, prefix, 3600); err == nil {
		tokens = append(tokens, scoped.Token)
		checks.Go(func() { r.useTokenEverywhere(scoped.Token, tenant, "token/outside", DenialOutOfScope) })
	}
	if brief, err := r.createScopedToken(ctx, r.tokens[tenant], prefix, 2); err == nil {
		get := Request{Kind: KindGet, Tenant: tenant, Key: key, token: brief.Token}
		for _, endpoint := range r.listEndpoints() {
			checks.Go(func() { r.sendAttempt(endpoint, &Operation{Request: get}, nil) }) // Unrecorded, because the token may expire meanwhile.
		}
		checks.Go(func() {
			time.Sleep(time.Until(time.Unix(brief.ExpiresAt, 0)))
			r.useTokenEverywhere(brief.Token, tenant, key, DenialExpired)
		})
	}
	for _, token := range tokens {
		r.useTokenEverywhere(token, tenant, key, "")
	}
	if err := r.admin.Call(ctx, http.MethodDelete, tokensPath+"/"+parent.ID, nil, nil); err != nil {
		return err
	}
	time.Sleep(RevocationDelay)
	for _, token := range tokens {
		checks.Go(func() { r.useTokenEverywhere(token, tenant, key, DenialRevoked) })
	}
	return nil
}

// useTokenEverywhere puts and gets key at every endpoint. An edge process may answer the get from its cache.
func (r *Recorder) useTokenEverywhere(token, tenant, key string, denial Denial) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, endpoint := range r.listEndpoints() {
		requests.Go(func() {
			put := Request{Kind: KindPut, Tenant: tenant, Key: key, Denial: denial, token: token}
			get := put
			if get.Kind = KindGet; slices.Contains(r.edgeEndpoints, endpoint) {
				get.CacheTTLSeconds = 60
			}
			if denial != "" {
				r.Send(endpoint, get, nil)
			}
			r.Send(endpoint, put, MakeValue(rand.Uint64(), 0, 200))
			r.Send(endpoint, get, nil)
		})
	}
}

// checkTokens leaves the effects of denied puts to checkRefusals, and the refusal of a valid token to checkReplies.
func (a *analysis) checkTokens(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		if operation.Denial != "" {
			verdict.expect(!operation.GetResult().Outcome.isDefinite(), "the token was accepted: %s", operation)
		}
	}
}
