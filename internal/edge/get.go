package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/edge/keycache"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/transport"
)

const (
	// A hit renews the token's confirmation in the background once less than renewalTime of it is left.
	renewalTime = 1500 * time.Millisecond
	// maxJoinTime bounds the wait for another get's fetch, which may have met a gateway that has stalled.
	maxJoinTime = 2 * time.Second
)

// source is where the answer to a get comes from, in the terms of HTTP caches.
type source string

const (
	sourceCache       source = "HIT"
	sourceRevalidated source = "REVALIDATED"
	sourceGateway     source = "MISS"
)

var absentItem = &keycache.Item{}

// getRequest is a get of a whole value, in either protocol.
type getRequest struct {
	session *session
	key     string
	// maxAge is the staleness that the caller permits. With 0, the get is linearizable.
	maxAge time.Duration
	// memory has the cached value, which stays in memory until the response is written even if it is evicted.
	memory *reservation
	// download has the value that a gateway sends.
	download download
}

func buildKeyTarget(key string) string { return keyQueryPath + "?key=" + url.QueryEscape(key) }

// getItem returns an item with version 0 for an absent key.
func (s *Server) getItem(ctx context.Context, request *getRequest) (*keycache.Item, source, error) {
	item, isFresh := s.findItem(request)
	if !isFresh && request.maxAge > 0 {
		// The other fetch's result counts only through the cache, because it may precede what this host has served since.
		if finished := request.session.joinFetch(request.key); finished == nil {
			defer request.session.endFetch(request.key)
		} else {
			select {
			case <-finished:
			case <-time.After(maxJoinTime):
			case <-ctx.Done():
			}
			item, isFresh = s.findItem(request)
		}
	}
	if item != nil {
		if err := request.memory.add(int64(len(item.Value))); err != nil {
			return nil, "", err
		}
	}
	if isFresh {
		s.metrics.countGet(sourceCache)
		s.recordHit(request.session, request.key)
		return item, sourceCache, nil
	}
	return s.fetchItem(ctx, request, item)
}

// findItem is the only place that permits an answer without a gateway.
func (s *Server) findItem(request *getRequest) (item *keycache.Item, isFresh bool) {
	session, now := request.session, s.readClock()
	item, isFresh = s.cache.Find(session.getCacheKey(request.key), session.id, request.maxAge, now)
	confirmedTime := session.getConfirmedTime(now)
	if !isFresh || confirmedTime <= 0 {
		return item, false
	}
	if confirmedTime < renewalTime && session.isRenewing.CompareAndSwap(false, true) {
		go func() {
			defer session.isRenewing.Store(false)
			_ = s.confirmToken(s.stopping, session, request.key) // The first get after the confirmation's end reports it.
		}()
	}
	return item, true
}

// fetchItem makes a linearizable get. cached may be nil.
func (s *Server) fetchItem(ctx context.Context, request *getRequest, cached *keycache.Item) (item *keycache.Item, _ source, _ error) {
	session, header := request.session, make(transport.Header, 0, 3)
	header.Add(attribute.RenewConfirmationHeader, "1")
	if cached != nil && cached.Version != 0 {
		header.Add(attribute.CachedHashHeader, cached.Hash)
	}
	ticket := s.cache.IssueTicket(s.readClock())
	response, err := session.send(ctx, &transport.Request{
		Method: http.MethodGet, Target: buildKeyTarget(request.key), Header: header,
		IsIdempotent: true, UsesDeadlines: session.hasWritten.Load(), ReserveMemory: request.download.reserveMemory,
		Decode: func(response *transport.Response) (err error) {
			item, err = decodeItem(response, cached)
			return err
		},
	})
	if isKeyAbsent(err) {
		item, response = absentItem, transport.FindResponse(err)
	} else if err != nil {
		return nil, "", err
	}
	session.recordConfirmation(ticket.SentAt, response.Header)
	if key := session.getCacheKey(request.key); key.TenantID != 0 {
		s.cache.RecordItem(key, session.id, ticket, item)
	} else {
		s.invalidateKey(key)
	}
	origin := sourceGateway
	if response.StatusCode == http.StatusNotModified {
		origin = sourceRevalidated
	}
	s.metrics.countGet(origin)
	return item, origin, nil
}

func isKeyAbsent(err error) bool {
	if err == nil {
		return false
	}
	refusal, isRefusal := errors.AsType[*transport.Error](err)
	return isRefusal && refusal.Code == apierror.ErrNotFound.Code
}

// decodeItem verifies the value, so that the cache never has a wrong one.
func decodeItem(response *transport.Response, cached *keycache.Item) (*keycache.Item, error) {
	header := response.Header
	item := &keycache.Item{
		Version: parseVersion(header), Hash: header.Get("X-Content-Hash"), ContentType: header.Get("Content-Type"),
		Metadata: header.Get("X-Metadata"), Value: response.Body,
	}
	if item.Version == 0 {
		return nil, fmt.Errorf("the header ETag is %.100q; expected a version", header.Get("ETag"))
	}
	if expiry := header.Get("X-Expires-At"); expiry != "" {
		var err error
		if item.ExpiresAt, err = strconv.ParseInt(expiry, 10, 64); err != nil {
			return nil, fmt.Errorf("parse X-Expires-At: %w", err)
		}
		milliseconds, _ := strconv.ParseUint(header.Get(attribute.LifetimeHeader), 10, 40) // 0 if absent, and at most 34 years
		item.Lifetime = time.Duration(milliseconds) * time.Millisecond
	}
	if response.StatusCode == http.StatusNotModified && cached != nil && cached.Hash == item.Hash {
		item.Value = cached.Value
		return item, nil
	}
	return item, verifyValue(item.Value, item.Hash)
}

func verifyValue(value []byte, hashText string) error {
	if expected, err := body.ParseHash(hashText); err != nil || body.Sum(value) != expected {
		return fmt.Errorf("%w: hash is %s, expected %.100s", client.ErrCorruptValue, body.Sum(value), hashText)
	}
	return nil
}

// parseVersion returns 0 for a response without a version.
func parseVersion(header transport.Header) uint64 {
	version, _ := strconv.ParseUint(strings.Trim(header.Get("ETag"), `W/"`), 10, 64)
	return version
}

// confirmToken learns the session's tenant and confirmation, from a read of key that transfers no value.
func (s *Server) confirmToken(ctx context.Context, session *session, key string) error {
	sentAt := s.readClock()
	response, err := session.send(ctx, &transport.Request{
		Method: http.MethodGet, Target: buildKeyTarget(key), IsIdempotent: true, UsesDeadlines: session.hasWritten.Load(),
		Header: transport.Header{{Name: attribute.RenewConfirmationHeader, Value: "1"}, {Name: "If-None-Match", Value: "*"}},
	})
	switch refusal, _ := errors.AsType[*transport.Error](err); {
	case refusal != nil && refusal.Code == "out_of_scope": // The token may still write. The refusal names its tenant.
		session.recordConfirmation(sentAt, transport.FindResponse(err).Header)
		return nil
	case isKeyAbsent(err):
		response = transport.FindResponse(err)
	case err != nil:
		return err
	}
	session.recordConfirmation(sentAt, response.Header)
	if cacheKey := session.getCacheKey(key); cacheKey.TenantID != 0 {
		s.cache.RecordVersion(cacheKey, parseVersion(response.Header))
	}
	return nil
}

// invalidateKey takes an empty name for all keys of the tenant. A gateway of the last release names no tenant.
func (s *Server) invalidateKey(key keycache.Key) {
	switch {
	case key.TenantID == 0:
		s.cache.InvalidateAll()
	case key.Name == "":
		s.cache.InvalidateTenant(key.TenantID)
	default:
		s.cache.InvalidateKey(key)
	}
}
