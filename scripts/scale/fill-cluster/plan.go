package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/corvane/certkv/internal/cli/bench"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
)

// The files of a plan directory.
const (
	workloadName  = "workload.json"
	tenantIDsName = "tenant-ids.json"
	tokensName    = "tokens"
	mapName       = "map"
)

const prefixCount = 1 << body.ChosenPrefixLength

// plan numbers all keys of the workload from 0, in the order of their index keys. So a span is an interval of
// numbers, and a placement group a set of remainders, and no host computes a key that it does not store.
type plan struct {
	keys       bench.DerivedKeys
	tenants    []plannedTenant // in ascending id
	keyCount   int
	clusterMap *clustermap.Map
}

type plannedTenant struct {
	id             uint64
	tenantNumber   int
	firstKeyNumber int
}

func loadWorkload(path string) (*bench.Workload, bench.DerivedKeys, error) {
	workload, err := bench.LoadWorkload(path)
	if err != nil {
		return nil, bench.DerivedKeys{}, err
	}
	keys, err := bench.NewDerivedKeys(workload)
	return workload, keys, err
}

// loadPlan leaves clusterMap nil.
func loadPlan(directory string) (*plan, error) {
	workload, keys, err := loadWorkload(filepath.Join(directory, workloadName))
	if err != nil {
		return nil, err
	}
	var tenantIDs []uint64
	content, err := os.ReadFile(filepath.Join(directory, tenantIDsName))
	if err == nil {
		err = json.Unmarshal(content, &tenantIDs)
	}
	if err != nil {
		return nil, err
	}
	if len(tenantIDs) != workload.TenantCount {
		return nil, fmt.Errorf("%s has %d ids, expected tenant_count=%d", tenantIDsName, len(tenantIDs), workload.TenantCount)
	}
	p := &plan{keys: keys}
	for tenantNumber, id := range tenantIDs {
		p.tenants = append(p.tenants, plannedTenant{id: id, tenantNumber: tenantNumber})
	}
	slices.SortFunc(p.tenants, func(a, b plannedTenant) int { return cmp.Compare(a.id, b.id) })
	for index := range p.tenants {
		p.tenants[index].firstKeyNumber = p.keyCount
		p.keyCount += keys.CountKeys(p.tenants[index].tenantNumber)
	}
	return p, nil
}

func exportMap(planDirectory, dataDirectory string) error {
	paths := findStores(dataDirectory, clustermap.RootGroupID)
	if len(paths) == 0 {
		log.Printf("%s has no replica of the root group", dataDirectory)
		return nil
	}
	database, err := consensus.OpenOfflineStore(paths[0])
	if err != nil {
		return err
	}
	machine := root.NewMachine(func(*root.State) {})
	if err := errors.Join(machine.Restore(database.Store), database.DB.Close()); err != nil {
		return err
	}
	content, err := machine.GetState().Map.BuildDelta(0).MarshalVT()
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(planDirectory, 0o700), os.WriteFile(filepath.Join(planDirectory, mapName), content, 0o600))
}

func (p *plan) loadMap(directory string) error {
	delta := &wire.MapDelta{}
	content, err := os.ReadFile(filepath.Join(directory, mapName))
	if err == nil {
		err = delta.UnmarshalVT(content)
	}
	if err == nil {
		p.clusterMap, err = new(clustermap.Map).Apply(delta)
	}
	if err != nil {
		return fmt.Errorf("load the result of export: %w", err)
	}
	if count := len(p.clusterMap.PlacementGroups); count == 0 || count > prefixCount {
		return fmt.Errorf("the map has %d placement groups, expected 1 to %d", count, prefixCount)
	}
	return nil
}

func (p *plan) findTenant(keyNumber int) plannedTenant {
	return p.tenants[sort.Search(len(p.tenants), func(index int) bool { return p.tenants[index].firstKeyNumber > keyNumber })-1]
}

func (p *plan) appendIndexKey(buffer []byte, keyNumber int) []byte {
	owner := p.findTenant(keyNumber)
	return p.keys.AppendName(wire.AppendIndexKey(buffer, owner.id, nil), owner.tenantNumber, keyNumber-owner.firstKeyNumber)
}

func (p *plan) appendValue(buffer []byte, keyNumber int) []byte {
	owner := p.findTenant(keyNumber)
	return p.keys.AppendValue(buffer, owner.tenantNumber, keyNumber-owner.firstKeyNumber)
}

// findKeyNumbers returns the interval of the keys in span.
func (p *plan) findKeyNumbers(span *wire.Span) (start, end int) {
	countKeysBefore := func(key []byte) int {
		return sort.Search(p.keyCount, func(keyNumber int) bool { return bytes.Compare(p.appendIndexKey(nil, keyNumber), key) >= 0 })
	}
	if len(span.End) == 0 {
		return countKeysBefore(span.Start), p.keyCount
	}
	return countKeysBefore(span.Start), countKeysBefore(span.End)
}

// choosePlacement depends only on keyNumber modulo prefixCount. The odd factor permutes the prefixes, so that
// consecutive keys are in different placement groups.
func choosePlacement(keyNumber int) body.Placement {
	return body.ChoosePlacement(uint16(keyNumber) * 40503)
}

func (p *plan) listMembers(keyNumber int) []uint32 {
	return p.clusterMap.FindPlacementGroup(body.Hash{}.GetStorageID(choosePlacement(keyNumber))).Members
}
