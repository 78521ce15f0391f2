package control

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/admin"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	// A registration waits this long for others, so that many nodes that start together cost few epochs.
	registrationLinger = 50 * time.Millisecond

	minFallbackDelay = time.Second
	maxFallbackDelay = 10 * time.Second
)

func (n *controlNode) newNotLeaderError() error {
	var leaderNodeID uint32
	if replica := n.root.Load(); replica != nil {
		leaderNodeID = replica.Status().LeaderNode
	}
	return rpc.NewNotLeaderError(clustermap.RootGroupID, leaderNodeID)
}

func (n *controlNode) getLeader() (*leader, error) {
	if current := n.leader.Load(); current != nil && current.isCurrent() {
		return current, nil
	}
	return nil, n.newNotLeaderError()
}

// convertRefusal tells an RPC caller not to repeat a command that the state machine refused.
func convertRefusal(err error) error {
	if refusal, ok := errors.AsType[*root.RefusalError](err); ok {
		return rpc.Errorf(rpc.CodeInvalid, "%s", refusal.Message)
	}
	return err
}

func convertRole(role credentials.Role) wire.Role {
	return wire.Role(wire.Role_value["ROLE_"+strings.ToUpper(string(role))])
}

func (n *controlNode) registerNode(ctx context.Context, call *rpc.Incoming, request *wire.RegisterRequest) (*wire.RegisterResponse, error) {
	leader, err := n.getLeader()
	if err != nil {
		return nil, err
	}
	peer := call.Peer
	if err := release.CheckPeer(peer.Name, request.Release, request.MaxFeatureLevel); err != nil {
		return nil, rpc.Errorf(rpc.CodeConflict, "%v", err)
	}
	record := &wire.Node{
		Id: peer.NodeID, Name: peer.Name, Role: convertRole(peer.Role), Domain: peer.Domain, MountPoint: request.MountPoint,
		Address: request.Address, Incarnation: request.Incarnation, CapacityBytes: request.CapacityBytes, CertificateStart: peer.CertificateStart,
		Release: request.Release, MaxFeatureLevel: request.MaxFeatureLevel,
	}
	registered := leader.GetState().Map.Nodes[peer.NodeID]
	if !root.IsRegistrationOutdated(registered, request.Incarnation, request.ReplacedEpoch) {
		err = n.proposeRegistration(ctx, leader, request, record)
		registered = leader.GetState().Map.Nodes[peer.NodeID]
	}
	switch {
	case root.IsRegistrationOutdated(registered, request.Incarnation, request.ReplacedEpoch):
		return &wire.RegisterResponse{RegisteredEpoch: registered.RegisteredEpoch, IsOutdated: true}, nil
	case err != nil:
		return nil, err
	case registered.GetIncarnation() != request.Incarnation:
		return nil, rpc.Errorf(rpc.CodeUnknown, "node %s has since registered incarnation %x", peer.Name, registered.GetIncarnation())
	}
	return &wire.RegisterResponse{RegisteredEpoch: registered.RegisteredEpoch}, nil
}

func (n *controlNode) proposeRegistration(ctx context.Context, current *leader, request *wire.RegisterRequest, record *wire.Node) error {
	if err := n.checkIncumbent(ctx, current, record); err != nil {
		return err
	}
	check := &root.CheckHistory{NodeId: record.Id, NodeName: record.Name, Point: request.HistoryPoint, HasBodies: request.HasBodies}
	commands := current.PlanRegistration(check, record)
	register := commands[len(commands)-1]
	register.ReplacedEpoch, register.DirectoryEpoch = request.ReplacedEpoch, request.DirectoryEpoch
	err := current.proposer.propose(ctx, registrationLinger, commands...)
	if refusal, ok := errors.AsType[*root.RefusalError](err); ok && refusal.Reason == root.ReasonConflict {
		return rpc.Errorf(rpc.CodeConflict, "%s", refusal.Message)
	}
	return convertRefusal(err)
}

func (n *controlNode) receiveHeartbeat(_ context.Context, call *rpc.Incoming, request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	leader, err := n.getLeader()
	if err != nil {
		return nil, err
	}
	return leader.HandleHeartbeat(call.Peer.NodeID, request), nil
}

func (n *controlNode) callAdmin(ctx context.Context, call *rpc.Incoming, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	if request.IsTimeRequest {
		return &wire.AdminResponse{Time: node.GetProcessTime()}, nil
	}
	if call.Peer.Role != credentials.RoleGateway {
		return nil, rpc.Errorf(rpc.CodeInvalid, "node %d is no gateway, and may ask only for the time", call.Peer.NodeID)
	}
	// The check follows the read of the state in which the request's names are resolved.
	serveRequest := func(state *root.State, leader admin.Leader) (*wire.AdminResponse, error) {
		if err := cmp.Or(n.checkVoterDeadlines(request.VoterDeadlines, leader), checkAdminDeadline(request.Deadline, node.GetProcessTime())); err != nil {
			return nil, err
		}
		return n.admin.Serve(ctx, call.Peer.NodeID, request, state, leader)
	}
	leader, err := n.getLeader()
	if err == nil {
		// The barrier makes the token check and every read linearizable. The status must name a divergence.
		_, err := n.waitForRootBarrier(ctx)
		if err != nil && (admin.NeedsLeader(request) || !errors.Is(err, errRootDiverged)) {
			return nil, err
		}
		witnessed := &witnessedLeader{leader: leader, deadline: request.Deadline}
		defer witnessed.WaitForWitnesses()
		return serveRequest(leader.GetState(), witnessed)
	}
	replica := n.root.Load()
	if replica == nil || replica.Status().LeaderNode != 0 || admin.NeedsLeader(request) || !n.fallback.admit(time.Now()) {
		return nil, err
	}
	return serveRequest(replica.machine.GetState(), nil)
}

// fallbackGate delays the answers of a node that knows no root leader. The gateway tries the other
// voters meanwhile, so an election, or a partition of this node alone, produces no stale answer.
type fallbackGate struct {
	mutex          sync.Mutex
	firstRefusedAt time.Time
}

func (g *fallbackGate) admit(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch age := now.Sub(g.firstRefusedAt); {
	case age > maxFallbackDelay:
		g.firstRefusedAt = now
	case age >= minFallbackDelay:
		g.firstRefusedAt = time.Time{}
		return true
	}
	return false
}

func (n *controlNode) recordLoss(ctx context.Context, _ *rpc.Incoming, request *wire.DeclareLostRequest) (*wire.Empty, error) {
	leader, err := n.getLeader()
	if err != nil {
		return nil, err
	}
	err = leader.Propose(ctx, root.NewLossCommand(request.NodeIds))
	return &wire.Empty{}, convertRefusal(err)
}

func (n *controlNode) declareLost(_ context.Context, _ *rpc.Incoming, request *wire.DeclareLostRequest) (*wire.Empty, error) {
	replica := n.host.Replica(request.GroupId)
	if replica == nil {
		return nil, rpc.NewNotLeaderError(request.GroupId, 0)
	}
	n.Logger.Warn("declaring voters lost", "group_id", request.GroupId, "node_ids", request.NodeIds)
	if err := replica.DeclareLost(request.NodeIds); err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "declare nodes %v lost in group %d: %v", request.NodeIds, request.GroupId, err)
	}
	return &wire.Empty{}, nil
}

func (n *controlNode) listCommits(context.Context, *rpc.Incoming, *wire.Empty) (*wire.WitnessedCommits, error) {
	return n.Verifier.ListCommits(), nil
}

func (n *controlNode) skipWitnesses(context.Context, *rpc.Incoming, *wire.Empty) (*wire.Empty, error) {
	n.Verifier.SkipWitnesses()
	return &wire.Empty{}, nil
}
