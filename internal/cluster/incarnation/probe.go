package incarnation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// minCopyDomainCount is the number of voters that must start before a group of 3, the smallest, has a leader.
const minCopyDomainCount = 3

// ErrOtherCopy refuses a process without ending it.
var ErrOtherCopy = errors.New("belongs to another copy of the cluster")

// probeNode returns the incarnation of nodeID that answers at address, or nil.
func (r *Registry) probeNode(nodeID uint32, address string) *wire.Incarnation {
	target := rpc.Target{Address: address, NodeID: nodeID}
	reply, err, _ := r.probes.Do(fmt.Sprint(target), func() (any, error) {
		encoded, err := r.options.Probe(target)
		if err != nil {
			return nil, err
		}
		return decodeGreeting(encoded)
	})
	if err != nil {
		return nil
	}
	return reply.(*wire.Greeting).Sender
}

// isRunning reports whether a process of the incarnation's node answers at its address, and advertises that address.
func (r *Registry) isRunning(incarnation *wire.Incarnation) bool {
	return r.probeNode(incarnation.NodeId, incarnation.Address).GetAddress() == incarnation.Address
}

func hasMoved(known, claimed *wire.Incarnation) bool {
	return known != nil && known.Address != claimed.Address
}

// hasForked reports whether a node had one number at both of two addresses. Every empty directory has the first.
func hasForked(a, b *wire.Incarnation) bool {
	firstShared := max(a.AddressNumber, b.AddressNumber)
	return firstShared > 1 && firstShared <= min(a.Number, b.Number)
}

// sharesMostAddresses reports whether a majority of claimedNodes is at the known addresses.
func (r *Registry) sharesMostAddresses(claimedNodes []*wire.Incarnation) bool {
	knownNodes, movedCount := r.getVector(), 0
	for _, claimed := range claimedNodes {
		if hasMoved(knownNodes[claimed.NodeId], claimed) {
			movedCount++
		}
	}
	return 2*movedCount < len(claimedNodes)
}

// countDomains counts a node that the map lacks as a failure domain of its own.
func (r *Registry) countDomains(incarnations []*wire.Incarnation) int {
	nodes, domains := r.options.Maps.Get().Nodes, map[string]bool{}
	for _, incarnation := range incarnations {
		domains[cmp.Or(nodes[incarnation.NodeId].GetDomain(), fmt.Sprint("node ", incarnation.NodeId))] = true
	}
	return len(domains)
}

// checkSameCluster refuses a client whose vector contradicts control processes that are running, or past starts of
// several nodes. A copy of a cluster has the credentials and logs of its original, so only this distinguishes it from
// a cluster that has moved.
func (r *Registry) checkSameCluster(client *credentials.Identity, claimedNodes []*wire.Incarnation) error {
	knownNodes, conflicts := r.getVector(), make(chan error, len(claimedNodes))
	moved := slices.DeleteFunc(slices.Clone(claimedNodes), func(claimed *wire.Incarnation) bool { return !hasMoved(knownNodes[claimed.NodeId], claimed) })
	// Processes in fewer domains have no history of their own. Those that have ended then disqualify no client: if one
	// outranks a running process, that takes a higher number.
	mayBeCopy := r.countDomains(moved) >= min(minCopyDomainCount, r.countDomains(claimedNodes)/2+1)
	var probes sync.WaitGroup
	var forked []*wire.Incarnation
	for _, claimed := range moved {
		known := knownNodes[claimed.NodeId]
		if hasForked(known, claimed) {
			forked = append(forked, claimed)
		}
		if claimed.NodeId == client.NodeID {
			continue
		}
		probes.Go(func() {
			if (mayBeCopy && isNewer(claimed, known) || r.isRunning(claimed)) && (known == r.self || r.isRunning(known)) {
				conflicts <- fmt.Errorf("node %s %w: it has control node %d at %s, which is running at %s",
					client.Name, ErrOtherCopy, known.NodeId, claimed.Address, known.Address)
			}
		})
	}
	probes.Wait()
	if mayBeCopy && r.countDomains(forked) > 1 && client.Role == credentials.RoleControl {
		return fmt.Errorf("node %s %w: %d control nodes have run at other addresses in it; "+
			"to join this one, start it on an empty directory", client.Name, ErrOtherCopy, len(forked))
	}
	// Another role's vector is not merged. A single conflict in it is a replaced process, since a copy needs a majority.
	if len(conflicts) > 1 || len(conflicts) == 1 && client.Role == credentials.RoleControl {
		return <-conflicts
	}
	return nil
}
