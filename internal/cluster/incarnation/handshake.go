package incarnation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func encodeGreeting(greeting *wire.Greeting) []byte {
	encoded, _ := greeting.MarshalVT() // It cannot fail for this schema.
	return encoded
}

func decodeGreeting(encoded []byte) (*wire.Greeting, error) {
	greeting := &wire.Greeting{}
	return greeting, greeting.UnmarshalVT(encoded)
}

// DescribeIncarnations returns this process's incarnation, and the newest known one of each control node.
func (r *Registry) DescribeIncarnations() *wire.Greeting {
	return &wire.Greeting{Sender: r.self, ControlNodes: r.getVector().listIncarnations()}
}

// KnowsSuccessor reports whether greeting lists a newer process of the control node that process belongs to.
func KnowsSuccessor(greeting *wire.Greeting, process *wire.Incarnation) bool {
	return slices.ContainsFunc(greeting.GetControlNodes(), func(known *wire.Incarnation) bool {
		return known.NodeId == process.GetNodeId() && isNewer(known, process)
	})
}

// BuildGreeting implements rpc.Admission.
func (r *Registry) BuildGreeting() []byte { return encodeGreeting(r.DescribeIncarnations()) }

// AdmitClient implements rpc.Admission.
func (r *Registry) AdmitClient(client *credentials.Identity, encoded []byte) ([]byte, uint64, error) {
	reply := &wire.Greeting{Sender: r.self}
	greeting, err := decodeGreeting(encoded)
	if err == nil {
		err = r.checkClient(client, greeting, reply)
	}
	if err != nil {
		reply.Refusal, reply.IsRefusalFinal = err.Error(), rpc.Classify(err).Code == rpc.CodeConflict
	} else if r.isControlNode() {
		reply.ControlNodes = r.getVector().listIncarnations()
	}
	return encodeGreeting(reply), greeting.Sender.GetId(), err
}

// checkClient sets reply.Incumbent if another control process holds the client's identity.
func (r *Registry) checkClient(client *credentials.Identity, greeting, reply *wire.Greeting) error {
	if err := r.options.Maps.Get().Authorize(*client); err != nil && r.isControlPair(client) {
		// Removed voters that kept running could form a quorum of an abandoned history.
		return rpc.Errorf(rpc.CodeConflict, "%v", err)
	} else if err != nil {
		return err
	}
	if r.isControlNode() {
		// This precedes the comparison of incarnations, which must not stop a node of another copy of the cluster.
		if err := r.checkSameCluster(client, greeting.ControlNodes); err != nil {
			if r.isControlPair(client) && r.sharesMostAddresses(greeting.ControlNodes) {
				// Processes that were replaced together are too few for a copy, so they must exit.
				return cmp.Or(r.checkIncumbent(client, greeting, reply), err)
			}
			reply.IsFinalWithoutLeader = r.isReplacedInWorkingCluster(client, greeting)
			return err
		}
	}
	if !r.isControlPair(client) || greeting.Sender == nil {
		return r.Authorize(client, greeting.Sender.GetId())
	}
	if err := r.checkIncumbent(client, greeting, reply); err != nil {
		return err
	}
	if known := r.getVector()[client.NodeID]; isNewer(known, greeting.Sender) {
		reply.Incumbent = known
		return r.Authorize(client, greeting.Sender.Id)
	}
	return r.admitControlPeer(client, greeting)
}

// isReplacedInWorkingCluster reports whether the client takes this node for a member of its own cluster, while this node
// has a root leader and knows a running process with the client's identity.
func (r *Registry) isReplacedInWorkingCluster(client *credentials.Identity, greeting *wire.Greeting) bool {
	return r.isControlPair(client) && r.isConfirmed() && newVector(greeting.ControlNodes)[r.self.NodeId].GetAddress() == r.self.Address &&
		r.checkIncumbent(client, greeting, &wire.Greeting{}) != nil
}

// checkIncumbent refuses a control node whose known process is running at another address.
func (r *Registry) checkIncumbent(client *credentials.Identity, greeting, reply *wire.Greeting) error {
	known := r.getVector()[client.NodeID]
	if greeting.Sender == nil || !hasMoved(known, greeting.Sender) || !r.isRunning(known) {
		return nil
	}
	reply.Incumbent = known
	return NewInUseError(client.Name, known.Address)
}

// AdmitServer implements rpc.Admission.
func (r *Registry) AdmitServer(server *credentials.Identity, encoded []byte) (uint64, error) {
	reply, err := decodeGreeting(encoded)
	if err != nil {
		return 0, err
	}
	incarnation := reply.Sender.GetId()
	switch {
	case reply.Refusal != "":
		return 0, r.handleRefusal(server, reply)
	case r.isControlPair(server):
		return incarnation, r.admitControlPeer(server, reply)
	}
	err = r.Authorize(server, incarnation)
	if err == nil && server.Role == credentials.RoleControl {
		// Other roles keep a vector only to show which copy of the cluster they belong to.
		r.vector.Store(new(newVector(reply.ControlNodes)))
	}
	return incarnation, err
}

func (r *Registry) handleRefusal(server *credentials.Identity, reply *wire.Greeting) error {
	err := fmt.Errorf("node %s refuses this process: %s", server.Name, reply.Refusal)
	switch {
	case server.Role != credentials.RoleControl: // It has not checked that both belong to one copy of the cluster.
	case server.NodeID == r.self.NodeId: // Other nodes decide between two processes of this one.
	case reply.Incumbent == nil:
		if reply.IsRefusalFinal || reply.IsFinalWithoutLeader && r.getLeaderlessDuration() >= leaderlessExitDelay {
			r.end(rpc.Errorf(rpc.CodeConflict, "%v", err))
		}
	case !reply.IsRefusalFinal:
		r.mergeIncarnations(reply.Incumbent)
	case r.isConfirmed() || r.wasConfirmed() && isNewer(r.self, reply.Incumbent):
		// The server was cut off with the other process, which the remaining peers will stop.
	default:
		r.end(rpc.Errorf(rpc.CodeConflict, "%v", err))
		r.mergeIncarnations(reply.Incumbent) // The next start probes it first.
	}
	return err
}

// admitControlPeer saves the peer's incarnation before it can rejoin through this node, so that a restart of this
// node does not readmit its predecessor. It also saves this node's own, whose number the next start must not reuse.
func (r *Registry) admitControlPeer(peer *credentials.Identity, greeting *wire.Greeting) error {
	if err := r.options.Maps.Get().Authorize(*peer); err != nil {
		return err
	}
	if err := r.checkMoves(greeting.ControlNodes); err != nil {
		return err
	}
	r.mergeIncarnations(greeting.ControlNodes...)
	incarnation, saved := greeting.Sender.GetId(), *r.saved.Load()
	if err := r.Authorize(peer, incarnation); err != nil || saved[r.self.NodeId] == r.self && saved[peer.NodeID].GetId() == incarnation {
		return err
	}
	return r.SaveVector()
}

// MergeGreeting implements rpc.Admission. It probes nothing, because that would delay the client's Raft messages.
func (r *Registry) MergeGreeting(client *credentials.Identity, encoded []byte) error {
	greeting, err := decodeGreeting(encoded)
	if err != nil || !r.isControlPair(client) {
		return err
	}
	if err := r.checkMoves(greeting.ControlNodes); err != nil {
		return err
	}
	r.mergeIncarnations(greeting.ControlNodes...)
	return nil
}
