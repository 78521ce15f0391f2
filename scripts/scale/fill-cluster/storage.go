package main

import (
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/storage/segment"
)

const bodiesPerCommit = 1 << 16

// fillStorageNode writes in key order, so that the bodies of a placement group are scattered over the segments.
func (p *plan) fillStorageNode(directory string, identity credentials.Identity) (err error) {
	var remainders []int
	bodyCount, startedAt := 0, time.Now()
	for remainder := range min(prefixCount, p.keyCount) {
		if slices.Contains(p.listMembers(remainder), identity.NodeID) {
			remainders = append(remainders, remainder)
			bodyCount += (p.keyCount - remainder + prefixCount - 1) / prefixCount
		}
	}
	store, err := segment.Open(segment.Options{Directory: directory, ClusterID: identity.ClusterID, NodeID: identity.NodeID})
	if err != nil {
		return fmt.Errorf("open directory=%s: %w", directory, err)
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	var bodies []segment.Body
	var values []byte
	for index := range bodyCount {
		keyNumber, offset := index/len(remainders)*prefixCount+remainders[index%len(remainders)], len(values)
		values = p.appendValue(values, keyNumber)
		if id := body.Sum(values[offset:]).GetStorageID(choosePlacement(keyNumber)); !store.Has(id) {
			bodies = append(bodies, segment.Body{StorageID: id, Data: values[offset:]})
		}
		if (index+1)%bodiesPerCommit == 0 || index+1 == bodyCount {
			if err := store.Put(bodies); err != nil {
				return fmt.Errorf("fill directory=%s: %w", directory, err)
			}
			bodies, values = bodies[:0], values[:0]
		}
	}
	log.Printf("node=%s body_count=%d seconds=%.1f", identity.Name, bodyCount, time.Since(startedAt).Seconds())
	return nil
}
