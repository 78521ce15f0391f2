package segment

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/body"
)

// model is the expected content of a store under random operations.
type model struct {
	memory  *vfs.MemFS
	store   *Store
	pool    []Body
	present map[body.StorageID]Body
}

func (m *model) drawBodies(t *rapid.T) (bodies []Body) {
	for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(m.pool)-1), 1, 12).Draw(t, "bodies") {
		bodies = append(bodies, m.pool[index])
	}
	return bodies
}

func (m *model) putBodies(t *rapid.T, bodies []Body) {
	requireNoError(t, m.store.Put(bodies))
	for _, value := range bodies {
		m.present[value.StorageID] = value
	}
}

func (m *model) restart(t *rapid.T) {
	clone := cloneAfterPowerLoss(m.memory, rapid.IntRange(0, 100).Draw(t, "keptPercent"), rapid.Uint64().Draw(t, "seed"))
	closeStore(t, m.store)
	if rapid.Bool().Draw(t, "isPowerLoss") {
		m.memory = clone
	}
	m.store = openStore(t, makeOptions(m.memory))
	// Deleted copies may reappear.
	for _, value := range m.pool {
		if _, err := m.store.Read(value.StorageID); err == nil {
			m.present[value.StorageID] = value
		} else if !errors.Is(err, body.ErrCorrupt) {
			requireErrorIs(t, err, ErrNotFound)
		}
	}
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	var pool []Body
	for seed := range 40 {
		pool = append(pool, makeBody(seed, seed*seed*9))
	}
	rapid.Check(t, func(t *rapid.T) {
		m := &model{memory: vfs.NewCrashableMem(), pool: pool, present: make(map[body.StorageID]Body)}
		m.store = openStore(t, makeOptions(m.memory))
		defer func() { _ = m.store.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"put":     func(t *rapid.T) { m.putBodies(t, m.drawBodies(t)) },
			"compact": func(t *rapid.T) { requireNoError(t, m.store.Compact(nil)) },
			"restart": m.restart,
			"delete": func(t *rapid.T) {
				bodies := m.drawBodies(t)
				deleteBodies(t, m.store, bodies)
				for _, value := range bodies {
					delete(m.present, value.StorageID)
				}
			},
			"corrupt and put": func(t *rapid.T) {
				bodies := m.drawBodies(t)[:1]
				m.putBodies(t, bodies)
				corruptBody(t, m.store, bodies[0])
				m.putBodies(t, bodies)
			},
			"": func(t *rapid.T) {
				requireBodies(t, m.store, slices.Collect(maps.Values(m.present)))
				if listed := m.store.List(body.Prefix{}); len(listed) != len(m.present) {
					t.Fatalf("%d bodies are listed, expected %d", len(listed), len(m.present))
				}
			},
		})
		requireConsistent(t, m.store)
	})
}
