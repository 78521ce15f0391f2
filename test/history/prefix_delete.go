package history

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// deleteByPrefix deletes prefix in pages of pageSize. entries are all the keys that have the prefix.
func (r *Recorder) deleteByPrefix(tenant, prefix string, pageSize int, entries []Entry) {
	page := Request{Prefix: prefix, Limit: pageSize}
	for {
		attempt := r.sendDeletion(tenant, HTTPRequest{Method: http.MethodDelete, Target: "/v1/keys?" + encodeListQuery(&page)})
		keyCount := min(pageSize, len(entries))
		if attempt.Outcome == OutcomeOK && attempt.Cursor == "" {
			keyCount = len(entries)
		}
		r.addDeletes(tenant, entries[:keyCount], attempt)
		if page.Cursor, entries = attempt.Cursor, entries[keyCount:]; page.Cursor == "" || len(entries) == 0 {
			return
		}
	}
}

// deleteVersions sends the versions of outdated and of current. It records no delete of outdated, whose key must remain.
func (r *Recorder) deleteVersions(tenant string, outdated Entry, current []Entry) {
	var versions []map[string]string
	for _, entry := range append([]Entry{outdated}, current...) {
		versions = append(versions, map[string]string{"key": entry.Key, "version": fmt.Sprint(entry.Version)})
	}
	body, _ := json.Marshal(map[string]any{"delete": versions}) // Strings always encode.
	r.addDeletes(tenant, current, r.sendDeletion(tenant, HTTPRequest{http.MethodPost, "/v1/keys", http.Header{"Content-Type": {"application/json"}}, body}))
}

func (r *Recorder) sendDeletion(tenant string, encoded HTTPRequest) Attempt {
	attempt, _ := r.sendEncoded(r.chooseEndpoint(), r.tokens[tenant], &Request{Kind: KindDelete}, encoded, func(_ http.Header, body []byte, reply *Reply) error {
		var deletion struct {
			Cursor string `json:"cursor"`
		}
		err := json.Unmarshal(body, &deletion)
		reply.Cursor = deletion.Cursor
		return err
	})
	return attempt
}

// addDeletes records attempt as one delete per key, because a request for several keys is not atomic.
func (r *Recorder) addDeletes(tenant string, entries []Entry, attempt Attempt) {
	for _, entry := range entries {
		r.addOperation(&Operation{Request{Kind: KindDelete, Tenant: tenant, Key: entry.Key, Form: FormPrefix}, []Attempt{attempt}})
	}
}
