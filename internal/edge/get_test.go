package edge

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/attribute"
)

func TestGetWithoutABoundAlwaysAsksAndTransfersOnlyNewBytes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, step := range []struct {
		newContent, expectedContent string
		expectedSource              source
	}{{"a", "a", sourceGateway}, {"", "a", sourceRevalidated}, {"a", "a", sourceRevalidated}, {"b", "b", sourceGateway}} {
		if step.newContent != "" {
			f.setValue("1", "key", step.newContent)
		}
		actual := f.sendRequest("", "GET", f.nativeURL+"/v1/keys/key", "")
		require.Equal(t, step.expectedContent, actual.content)
		require.EqualValues(t, step.expectedSource, actual.header.Get("X-Cache-Status"))
		require.Len(t, f.takeRequests(), 1)
	}
	require.Equal(t, `"3"`, f.sendRequest("", "GET", f.nativeURL+"/v1/key?key=key&cache_ttl=1", "").header.Get("ETag"))
	require.Empty(t, f.takeRequests())
}

func TestAgeCountsFromTheSendingOfTheRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "old")
	finish := f.startHeld(func() result { return f.getCached("") })
	f.setValue("1", "key", "new")
	f.advanceClock(60 * time.Second)
	require.Equal(t, "old", finish().content)
	f.sendRequest("", "GET", f.workerdURL+"/other", "") // confirms the token
	f.requireCached("", "new", sourceGateway)
	f.requireCached("", "new", sourceCache)
}

func TestHitNeedsTheTokensConfirmation(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "value")
	f.requireCached("1a", "value", sourceGateway)
	f.requireCached("1b", "value", sourceGateway)
	f.requireCached("1a", "value", sourceCache)
	f.requireCached("2a", "", sourceGateway)
	f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
		refuseRequest(response, 401, "token_invalid", "revoked")
	})
	require.Equal(t, 401, f.sendRequest("1b", "GET", f.workerdURL+"/other", "").status)
	require.Equal(t, 401, f.getCached("1b").status, "the token was refused meanwhile")
	f.advanceClock(4 * time.Second)
	require.Equal(t, 401, f.getCached("1a").status)
}

func TestHitRenewsTheConfirmationInTheBackground(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "value")
	f.requireCached("", "value", sourceGateway)
	session, _ := f.server.sessions.GetIfPresent(sessionKey{tenantID: 1})
	for range 5 {
		f.advanceClock(3 * time.Second)
		f.requireCached("", "value", sourceCache)
		waitUntil(t, func() bool { return !session.isRenewing.Load() })
	}
	require.Len(t, f.takeRequests(), 1+5)
}

func TestValueIsNotServedAfterItsLifetime(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "value")
	f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
		response.Header().Set("X-Expires-At", "4000000000")
		response.Header().Set(attribute.LifetimeHeader, "1000")
	})
	f.requireCached("", "value", sourceGateway)
	f.advanceClock(999 * time.Millisecond)
	f.requireCached("", "value", sourceCache)
	f.advanceClock(time.Millisecond)
	f.requireCached("", "value", sourceRevalidated)
}

func TestHostReadsItsOwnWritesWithEveryTokenOfTheTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for index, write := range []struct{ method, url, content string }{
		{"PUT", f.workerdURL + "/key", "new"}, {"DELETE", f.workerdURL + "/key", ""},
		{"PUT", f.nativeURL + "/v1/keys/k%65y", "new"}, {"DELETE", f.nativeURL + "/v1/keys?all=true", ""},
	} {
		f.setValue("1", "key", "old")
		finish := f.startHeld(func() result { return f.sendRequest("", "GET", f.workerdURL+"/key", "") })
		newToken := "1" + string(rune('a'+index))
		require.Equal(t, 200, f.sendRequest(newToken, write.method, write.url, write.content).status)
		require.Equal(t, "old", finish().content)
		f.requireCached("", write.content, sourceGateway)
		f.requireCached("", write.content, sourceCache)
	}
}

func TestHitIsNotOlderThanAnyReadOfTheHost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for index, read := range [][]string{{"GET"}, {"HEAD"}, {"GET", "If-None-Match", "*"}, {"GET", "Range", "bytes=0-"}} {
		f.setValue("1", "key", "old")
		f.sendRequest("", "GET", f.workerdURL+"/key", "")
		f.requireCached("", "old", sourceCache)
		f.setValue("1", "key", "new")
		f.sendRequest("1"+string(rune('a'+index)), read[0], f.nativeURL+"/v1/keys/key", "", read[1:]...)
		require.Equal(t, "new", f.getCached("").content, read)
	}
}

func TestRefusalThatShowsTheKeyEndsItsHits(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for token, status := range map[string]int{"1a": 412, "1b": 416, "": 416} {
		f.setValue("1", "key", "old")
		f.sendRequest("", "GET", f.workerdURL+"/key", "")
		f.setValue("1", "key", "new")
		f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
			f.setIntercept(nil)
			refuseRequest(response, status, "refused", "the value is another")
		})
		require.Equal(t, status, f.sendRequest(token, "GET", f.nativeURL+"/v1/keys/key", "", "Range", "bytes=9-").status)
		require.Equal(t, "new", f.getCached("").content)
	}
}

func TestConcurrentMissesShareOneFetch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "value")
	startedAt := time.Now()
	finish := f.startHeld(func() result { return f.getCached("") })
	var gets sync.WaitGroup
	for range 10 {
		gets.Go(func() { assert.Equal(t, "value", f.getCached("").content) })
	}
	waitUntil(t, func() bool { return f.server.slots.GetUsed() == 11 || time.Since(startedAt) > maxJoinTime })
	finish()
	gets.Wait()
	if time.Since(startedAt) < maxJoinTime {
		require.Len(t, f.takeRequests(), 1)
	}
}

func TestDamagedValueIsNeitherServedNorCached(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.setValue("1", "key", "value")
	for _, headers := range [][]string{{}, {"If-Match", "*"}} {
		f.setIntercept(func(_ *http.Request, response *httptest.ResponseRecorder) {
			f.setIntercept(nil)
			response.Body.Bytes()[0] ^= 1
		})
		require.Equal(t, "value", f.sendRequest("", "GET", f.nativeURL+"/v1/keys/key", "", headers...).content)
		require.Len(t, f.takeRequests(), 2)
	}
	f.requireCached("", "value", sourceCache)
}
