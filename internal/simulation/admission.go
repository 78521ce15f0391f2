package simulation

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/cluster/rpc"
)

// admission connects a control process's incarnation.Registry to the network, as package rpc does.
type admission struct {
	registry *incarnation.Registry
	// connections has the connections that this process opened, by server.
	connections map[*controlProcess]*connection
	// senders has the incarnations of each node whose messages this process accepted, oldest first.
	senders map[uint32][]uint64
}

type connection struct {
	// greeting is that of the client's registry at sentVersion.
	greeting                   []byte
	sentVersion, mergedVersion uint64
}

// incarnationFile implements incarnation.File.
type incarnationFile []byte

func (f *incarnationFile) ReadContent() ([]byte, error) {
	if *f == nil {
		return nil, fs.ErrNotExist
	}
	return *f, nil
}

func (f *incarnationFile) ReplaceContent(content []byte) error {
	*f = content
	return nil
}

// openRegistry reports false if the process has exited, because another one has its identity.
func (c *controlProcess) openRegistry() bool {
	registry, err := incarnation.Open(incarnation.Options{
		Identity: *c.node.getControlIdentity(), Address: c.node.getAddress(), Maps: c.maps, Probe: c.probeAddress, Logger: c.logger,
		ID: c.incarnation, Now: c.Now, File: &c.node.disk.incarnations, IsMoveAllowed: true,
	})
	if err != nil {
		c.isDead, c.node.process = true, nil
		c.stopRefusedProcess(c.node, err)
		return false
	}
	c.admission = admission{registry: registry, connections: map[*controlProcess]*connection{}, senders: map[uint32][]uint64{}}
	registry.NotifyReplaced(func(nodeID uint32) { c.host.ForgetReports(nodeID) })
	return true
}

// probeAddress only reads, because the registry calls it on several goroutines.
func (c *controlProcess) probeAddress(target rpc.Target) ([]byte, error) {
	first := c.getNode(target.NodeID)
	for _, n := range []*node{first, first.duplicate} {
		if n != nil && n != c.node && n.getAddress() == target.Address && n.process != nil && c.canConnect(n) {
			return n.process.control.registry.BuildGreeting(), nil
		}
	}
	return nil, rpc.Errorf(rpc.CodeUnavailable, "no process answers at %s", target.Address)
}

func (c *controlProcess) canConnect(server *node) bool {
	from, to := c.node.machineID, server.machineID
	return !c.IsPaused(to) && !c.faults.blockedLinks[link{from, to}] && !c.faults.blockedLinks[link{to, from}]
}

// checkIdentity stops the process if its incarnation has ended.
func (c *controlProcess) checkIdentity() {
	cause := c.registry.Err()
	if cause == nil {
		return
	}
	c.schedule(c.drawDuration(healthyDelay), func() {
		requireNoError(c.registry.SaveVector())
		if !errors.Is(cause, incarnation.ErrOutdated) {
			c.stopRefusedProcess(c.node, cause)
			return
		}
		c.recordEvent("incarnation outdated", "name", c.node.name, "cause", cause)
		c.crashNode(c.node, false)
		c.startNode(c.node)
	})
}

// openConnection returns nil if there is no connection to server and the handshake, which takes no time, fails.
func (c *controlProcess) openConnection(server *controlProcess) *connection {
	if c.connections[server] != nil || !c.canConnect(server.node) {
		return c.connections[server]
	}
	defer c.checkIdentity()
	defer server.checkIdentity()
	version := c.registry.GetVersion()
	reply, _, serverErr := server.registry.AdmitClient(c.node.getControlIdentity(), c.registry.BuildGreeting())
	if _, err := c.registry.AdmitServer(server.node.getControlIdentity(), reply); err == nil && serverErr == nil {
		c.connections[server] = &connection{sentVersion: version, mergedVersion: version}
	}
	return c.connections[server]
}

// prepareMessage returns the check that server, which may be nil, makes when a message that is sent now arrives.
// Only messages between control processes are checked.
func (p *process) prepareMessage(server *process) (admit func() bool) {
	if p.control == nil || server == nil || server.control == nil {
		return func() bool { return true }
	}
	client, receiver := p.control, server.control
	opened := client.openConnection(receiver)
	if opened == nil {
		return func() bool { return false }
	}
	version := client.registry.GetVersion()
	if version != opened.sentVersion {
		opened.greeting, opened.sentVersion = client.registry.BuildGreeting(), version
	}
	greeting, identity := opened.greeting, p.node.getControlIdentity()
	return func() bool {
		if version > opened.mergedVersion {
			opened.mergedVersion = version
			requireNoError(receiver.registry.MergeGreeting(identity, greeting))
			receiver.checkIdentity()
		}
		if receiver.registry.Authorize(identity, p.incarnation) != nil {
			delete(client.connections, receiver)
			return false
		}
		receiver.observeSender(p)
		return true
	}
}

// observeSender checks that no message of a process is accepted after one of its successor.
func (c *controlProcess) observeSender(sender *process) {
	accepted := c.senders[sender.node.id]
	if index := slices.Index(accepted, sender.incarnation); index < 0 {
		c.senders[sender.node.id] = append(accepted, sender.incarnation)
	} else if index < len(accepted)-1 {
		c.reportViolation(OneProcess, "%s accepted incarnation %x of %s after %x", c.node.name, sender.incarnation, sender.node.name, accepted[index+1:])
	}
}

// SendBulk implements consensus.Transport.
func (c *controlProcess) SendBulk(nodeID uint32, frame []byte) {
	c.observeSnapshotFrame(nodeID, frame)
	c.Send(nodeID, frame)
}

// Send implements consensus.Transport. The handshake is a separate event, because it calls the host.
func (c *controlProcess) Send(nodeID uint32, frame []byte) {
	data := bytes.Clone(frame)
	c.schedule(0, func() {
		target := c.resolveNode(nodeID)
		server, admit := target.process, c.prepareMessage(target.process)
		for _, delay := range c.drawMessageDelays(c.node.machineID, target.machineID) {
			c.After(target.machineID, delay, func() {
				if server != nil && !server.isDead && admit() {
					requireNoError(server.control.host.Deliver(c.node.id, data))
				}
			})
		}
	})
}
