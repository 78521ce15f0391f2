package incarnation

import (
	"errors"
	"fmt"
	"sync"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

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

// hasForked reports whether a node had one generation at both of two addresses. Every empty directory has the first.
func hasForked(a, b *wire.Incarnation) bool {
	firstShared := max(a.AddressGeneration, b.AddressGeneration)
	return firstShared > 1 && firstShared <= min(a.Generation, b.Generation)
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

// checkSameCluster refuses a client whose vector contradicts control processes that are running, or past starts of
// several nodes. A copy of a cluster has the credentials and logs of its original, so only this distinguishes it from
// a cluster that has moved.
func (r *Registry) checkSameCluster(client *credentials.Identity, claimedNodes []*wire.Incarnation) error {
	knownNodes, conflicts := r.getVector(), make(chan error, len(claimedNodes))
	var probes sync.WaitGroup
	forkCount := 0
	for _, claimed := range claimedNodes {
		known := knownNodes[claimed.NodeId]
		if !hasMoved(known, claimed) {
			continue
		}
		if hasForked(known, claimed) {
			forkCount++
		}
		if claimed.NodeId == client.NodeID {
			continue
		}
		probes.Go(func() {
			if (isNewer(claimed, known) || r.isRunning(claimed)) && (known == r.self || r.isRunning(known)) {
				conflicts <- fmt.Errorf("node %s %w: it has control node %d at %s, which is running at %s",
					client.Name, ErrOtherCopy, known.NodeId, claimed.Address, known.Address)
			}
		})
	}
	probes.Wait()
	if forkCount > 1 && client.Role == credentials.RoleControl {
		return fmt.Errorf("node %s %w: %d control nodes have run at other addresses in it; "+
			"to join this one, start it on an empty directory", client.Name, ErrOtherCopy, forkCount)
	}
	// Another role's vector is not merged. A single conflict in it is a replaced process, since a copy needs a majority.
	if len(conflicts) > 1 || len(conflicts) == 1 && client.Role == credentials.RoleControl {
		return <-conflicts
	}
	return nil
}
