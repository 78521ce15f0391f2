package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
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
	// The stride is a prime above maxKeyCount. It permutes the keys, so that they do not arrive in name order.
	const stride = 2654435761
	keyCount := len(s.data.keys)
	return s.runClosedLoop(ctx, "preload keys", keyCount, func(w *worker, index int) error {
		key := s.data.getPreloadedKey(int(int64(index) * stride % int64(keyCount)))
		w.seedRandom(key.tenant.nameSeed + uint64(key.index))
		return w.putKey(key, s.values.drawUniqueValue(w.random), 0).err
	})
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
