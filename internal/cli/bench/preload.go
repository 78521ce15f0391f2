package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
)

// preloadDataset creates the tenants and puts every preloaded key.
func (s *session) preloadDataset(ctx context.Context) error {
	if s.options.AdminToken == "" {
		return errors.New("the admin token is empty; creating tenants requires it")
	}
	err := s.runClosedLoop(ctx, "create tenants", len(s.data.tenants), func(w *worker, index int) error {
		return w.createTenant(&s.data.tenants[index])
	})
	if err != nil {
		return err
	}
	keyCount := s.data.keyCount
	return s.runClosedLoop(ctx, "preload keys", keyCount, func(w *worker, index int) error {
		key := s.data.getPreloadedKey(permuteIndex(index, keyCount)) // Keys must not arrive in name order.
		if derived := key.tenant.derived; derived != nil {
			defer derived.forgetPreloadedKey(key.index)
			return w.putKey(key, derived.getValue(key.index), 0).err
		}
		w.seedRandom(key.tenant.nameSeed + uint64(key.index))
		return w.putKey(key, s.values.drawUniqueValue(w.random), 0).err
	})
}

// loadTokens replaces the preload of a cluster that already has the derived keys.
func (s *session) loadTokens(ctx context.Context) error {
	content, err := os.ReadFile(s.options.TokensPath)
	if err != nil {
		return fmt.Errorf("read tokens: %w", err)
	}
	tokens := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	if len(tokens) != s.workload.TenantCount {
		return fmt.Errorf("%s has %d tokens; expected tenant_count=%d", s.options.TokensPath, len(tokens), s.workload.TenantCount)
	}
	for i := range s.data.tenants {
		s.data.tenants[i].token = tokens[s.data.tenants[i].number]
	}
	return s.checkCluster(ctx)
}

// createTenant uses a new name in each attempt: the token of an attempt with an unknown outcome cannot be recovered.
func (w *worker) createTenant(created *tenant) error {
	result := w.beginRequest(nil, classPutSmall, http.MethodPost, "/v1/admin/tenants")
	if result.err != nil {
		return result.err
	}
	request := fmt.Appendf(nil, `{"name":"bench-%d-%08x"}`, created.number, rand.Uint32())
	w.connection.endHeader(w.options.AdminToken, len(request))
	body := w.exchangeRequest(&result, request, http.StatusCreated)
	if result.err != nil {
		return result.err
	}
	var response struct {
		Token string `json:"token"`
	}
	if err := json.Unmarshal(body, &response); err != nil || response.Token == "" {
		return fmt.Errorf("the response of %d bytes for tenant %d has no token", len(body), created.number)
	}
	created.token = response.Token
	return nil
}
