package incarnation

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// memoryCluster runs registries without sockets. Node id is in domain id % domainCount.
type memoryCluster struct {
	t       *testing.T
	now     time.Time
	maps    *clustermap.Holder
	running map[string]*Registry // by address
	// The sign of idStep decides between two incarnations of one number.
	lastID, idStep      uint64
	needsMovePermission bool
}

type memoryFile struct{ content []byte }

func (f *memoryFile) ReadContent() ([]byte, error) {
	if f.content == nil {
		return nil, fs.ErrNotExist
	}
	return f.content, nil
}

func (f *memoryFile) ReplaceContent(content []byte) error {
	f.content = content
	return nil
}

// runWithBothIDOrders calls test with a cluster in which later incarnations have higher ids, and with one in which they have lower ids.
func runWithBothIDOrders(t *testing.T, nodeCount, domainCount uint32, test func(c *memoryCluster, nodes map[uint32]*Registry)) {
	for _, idStep := range []uint64{1, math.MaxUint64} {
		test(newMemoryCluster(t, nodeCount, domainCount, idStep))
	}
}

func newMemoryCluster(t *testing.T, nodeCount, domainCount uint32, idStep uint64) (*memoryCluster, map[uint32]*Registry) {
	c := &memoryCluster{t: t, maps: clustermap.NewHolder(), running: map[string]*Registry{}, idStep: idStep}
	current, nodes := &clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{}}, map[uint32]*Registry{}
	for id := uint32(1); id <= nodeCount; id++ {
		current.Nodes[id] = &wire.Node{Id: id, Name: fmt.Sprint("c", id), Role: wire.Role_ROLE_CONTROL, Domain: fmt.Sprint("d", id%domainCount)}
	}
	c.maps.Publish(current)
	for id := range current.Nodes {
		nodes[id] = c.startProcess(id, fmt.Sprint("old-", id), nil)
	}
	for _, client := range nodes {
		for _, server := range nodes {
			if client != server {
				require.NoError(t, runHandshake(client, server))
			}
		}
	}
	return c, nodes
}

// startProcess starts a control node on a copy of the file of source, which is nil for an empty directory.
func (c *memoryCluster) startProcess(nodeID uint32, address string, source *Registry) *Registry {
	file := &memoryFile{}
	if source != nil {
		*file = *source.options.File.(*memoryFile)
	}
	c.lastID += c.idStep
	node := c.maps.Get().Nodes[nodeID]
	registry, err := Open(Options{
		IsMoveAllowed: !c.needsMovePermission,
		Identity:      credentials.Identity{NodeID: nodeID, Name: node.Name, Role: credentials.RoleControl, Domain: node.Domain},
		Address:       address, ID: c.lastID, File: file, Now: func() time.Time { return c.now }, Maps: c.maps,
		Probe: func(target rpc.Target) ([]byte, error) {
			if peer := c.running[target.Address]; peer != nil {
				return peer.BuildGreeting(), nil
			}
			return nil, errors.New("connection refused")
		},
	})
	require.NoError(c.t, err)
	c.running[address] = registry
	return registry
}

func (c *memoryCluster) stopProcess(r *Registry) { delete(c.running, r.self.Address) }

func (c *memoryCluster) restartProcess(r *Registry, address string) *Registry {
	c.stopProcess(r)
	return c.startProcess(r.self.NodeId, address, r)
}

// joinPeer restarts r as control.Run does, until peer admits it.
func (c *memoryCluster) joinPeer(r, peer *Registry) *Registry {
	for runHandshake(r, peer) != nil {
		require.ErrorIs(c.t, r.Err(), ErrOutdated)
		require.NoError(c.t, r.SaveVector())
		r = c.restartProcess(r, r.self.Address)
	}
	return r
}

// replaceAfterRestarts restarts old where only minority admits it, and then joins a replacement to majority.
func (c *memoryCluster) replaceAfterRestarts(old, minority, majority *Registry) (replacement *Registry) {
	for range 4 {
		old = c.restartProcess(old, old.self.Address)
		require.NoError(c.t, runHandshake(old, minority))
	}
	c.stopProcess(old)
	return c.joinPeer(c.startProcess(old.self.NodeId, fmt.Sprint("new-", old.self.NodeId), nil), majority)
}

func runHandshake(client, server *Registry) error {
	reply, _, serverErr := server.AdmitClient(&client.options.Identity, client.BuildGreeting())
	_, clientErr := client.AdmitServer(&server.options.Identity, reply)
	return errors.Join(serverErr, clientErr)
}

func TestDeadProcessesDoNotDisqualifyTheirPeer(t *testing.T) {
	for _, replacedIDs := range [][]uint32{{1}, {1, 2}} {
		runWithBothIDOrders(t, 6, 6, func(c *memoryCluster, nodes map[uint32]*Registry) {
			minority, majority := nodes[4], nodes[5]
			for _, id := range replacedIDs {
				nodes[id] = c.replaceAfterRestarts(nodes[id], minority, majority)
			}
			storage := &credentials.Identity{NodeID: 100, Role: credentials.RoleStorage}
			_, _, err := majority.AdmitClient(storage, minority.BuildGreeting())
			require.NoError(t, err, "a storage node has the vector of its side")

			require.NoError(t, runHandshake(minority, majority))
			for _, id := range replacedIDs {
				require.NoError(t, runHandshake(minority, c.joinPeer(nodes[id], majority)))
			}
		})
	}
}

func TestDeadProcessesOfThreeDomainsAreACopy(t *testing.T) {
	runWithBothIDOrders(t, 6, 6, func(c *memoryCluster, nodes map[uint32]*Registry) {
		for _, id := range []uint32{1, 2, 3} {
			c.replaceAfterRestarts(nodes[id], nodes[4], nodes[5])
		}
		require.ErrorIs(t, runHandshake(nodes[4], nodes[5]), ErrOtherCopy)
	})
}

func TestDeadPredecessorDoesNotStopReplacement(t *testing.T) {
	runWithBothIDOrders(t, 5, 5, func(c *memoryCluster, nodes map[uint32]*Registry) {
		replacement := c.replaceAfterRestarts(nodes[1], nodes[4], nodes[5])
		replacement.RecordHeartbeat()
		c.now = c.now.Add(confirmationTimeout)
		require.Error(t, runHandshake(replacement, nodes[4]))
		require.ErrorIs(t, replacement.Err(), ErrOutdated)
	})
}

func TestRestoredDomainJoinsAtNewAddresses(t *testing.T) {
	runWithBothIDOrders(t, 6, 3, func(c *memoryCluster, nodes map[uint32]*Registry) {
		var restored []*Registry
		for _, id := range []uint32{2, 5} {
			c.stopProcess(c.joinPeer(c.restartProcess(nodes[id], nodes[id].self.Address), nodes[1]))
			restored = append(restored, c.startProcess(id, fmt.Sprint("new-", id), nodes[id]))
		}
		require.NoError(t, runHandshake(restored[0], restored[1]))
		for _, r := range restored {
			require.NotErrorIs(t, runHandshake(r, nodes[1]), ErrOtherCopy)
			c.joinPeer(r, nodes[1])
		}
	})
}

func TestAdmittedNumberIsNotReused(t *testing.T) {
	runWithBothIDOrders(t, 3, 3, func(c *memoryCluster, nodes map[uint32]*Registry) {
		restarted := c.restartProcess(nodes[1], nodes[1].self.Address)
		require.NoError(t, runHandshake(restarted, nodes[2]))
		require.Equal(t, restarted.self.Number+1, c.restartProcess(restarted, "new-1").self.Number)
	})
}

func TestReplacedHalfOfControlNodesExitsWithoutLeader(t *testing.T) {
	runWithBothIDOrders(t, 6, 6, func(c *memoryCluster, nodes map[uint32]*Registry) {
		shared, successors := nodes[6], map[uint32]*Registry{}
		for _, id := range []uint32{1, 2, 3} {
			successors[id] = c.joinPeer(c.restartProcess(nodes[id], fmt.Sprint("new-", id)), shared)
		}
		for id := range successors {
			c.running[nodes[id].self.Address] = nodes[id]
		}
		replaced := nodes[1]
		requireRefused := func(server *Registry) error {
			require.ErrorIs(t, runHandshake(replaced, server), ErrOtherCopy)
			return replaced.Err()
		}
		shared.RecordHeartbeat()
		require.NoError(t, requireRefused(shared), "it may be the original, and in an election")

		c.now = c.now.Add(leaderlessExitDelay)
		require.NoError(t, requireRefused(shared), "the server has no leader either")
		successors[3].RecordHeartbeat()
		require.NoError(t, requireRefused(successors[3]), "the server may belong to a copy")
		shared.RecordHeartbeat()
		requireConflict(t, requireRefused(shared), "another copy of the cluster")
	})
}

func TestTwoDomainsAreRestoredAtNewAddressesInTurn(t *testing.T) {
	for range 30 {
		c, nodes := newMemoryCluster(t, 3, 3, 0) // The ids are random.
		peer := nodes[3]
		first := c.joinPeer(c.restartProcess(nodes[1], nodes[1].self.Address), peer)
		require.NoError(t, runHandshake(nodes[2], first))
		second := c.joinPeer(c.restartProcess(nodes[2], nodes[2].self.Address), peer)

		c.stopProcess(first)
		c.joinPeer(c.startProcess(1, "new-1", nodes[1]), peer)
		c.stopProcess(second)
		c.joinPeer(c.startProcess(2, "new-2", nodes[2]), peer)
	}
}
