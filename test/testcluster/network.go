package testcluster

import (
	"fmt"
	"net"
	"strings"
)

// PartitionKind selects the packets that a partition drops.
type PartitionKind string

// The kinds of partition between a first and a second side. The test itself reaches every gateway throughout.
const (
	// Symmetric drops every packet between the sides.
	Symmetric PartitionKind = "symmetric"
	// OneWayPackets drops the packets that the first side sends. What the second side sends on open
	// connections still arrives, until TCP runs out of acknowledgements.
	OneWayPackets PartitionKind = "one-way packets"
	// OneWayCalls breaks the connections that the first side dials. Those of the second side work.
	OneWayCalls PartitionKind = "one-way calls"
)

const (
	firewallTable = "inet certkv_test"
	healScript    = "add table " + firewallTable + "; delete table " + firewallTable
)

// RequirePartitions skips the test if it cannot have a firewall of its own.
func (c *Cluster) RequirePartitions() { requireIsolatedTools(c.t, "nft") }

// Partition adds a partition to those in place.
func (c *Cluster) Partition(kind PartitionKind, first, second []string) {
	c.addPartition("", kind, first, second)
}

// ReplacePartitions ends every partition and starts another in one step, so no packet passes in between.
func (c *Cluster) ReplacePartitions(kind PartitionKind, first, second []string) {
	c.OnEvent("heal the network")
	c.addPartition(healScript+"; ", kind, first, second)
}

// addPartition appends the partition's rules to script, which nft runs as one transaction.
func (c *Cluster) addPartition(script string, kind PartitionKind, first, second []string) {
	c.RequirePartitions()
	rules := []string{c.formatAddressMatch(first, second)}
	switch kind {
	case Symmetric:
		rules = append(rules, c.formatAddressMatch(second, first))
	case OneWayCalls:
		_, nodePort, _ := net.SplitHostPort(c.GetNode(c.ListNodes(Control)[0]).Address)
		rules[0] += " tcp dport " + nodePort
	}
	c.reportEvent(fmt.Sprintf("partition (%s) from %d nodes:", kind, len(second)), first)
	c.dropPackets(script, rules)
}

// CutOffEdge drops the packets between an edge process and the named gateways.
func (c *Cluster) CutOffEdge(edge string, gateways ...string) {
	c.RequirePartitions()
	var rules []string
	for _, gateway := range gateways {
		_, port, _ := net.SplitHostPort(c.GetNode(gateway).Address)
		address := c.GetNode(edge).SourceIP
		rules = append(rules, "ip saddr "+address+" tcp dport "+port, "ip daddr "+address+" tcp sport "+port)
	}
	c.reportEvent("partition "+edge+" from", gateways)
	c.dropPackets("", rules)
}

func (c *Cluster) dropPackets(script string, rules []string) {
	// The input hook drops silently, as a network does. The output hook would give the sender an error.
	script += fmt.Sprintf("add table %[1]s; add chain %[1]s input { type filter hook input priority 0; }", firewallTable)
	for _, rule := range rules {
		script += fmt.Sprintf("; add rule %s input %s drop", firewallTable, rule)
	}
	runCommand(c.t, "nft", script)
}

// CutOff partitions the named nodes, as the first side, from all others.
func (c *Cluster) CutOff(kind PartitionKind, names ...string) {
	c.Partition(kind, names, Subtract(c.ListNodes(), names...))
}

// HealNetwork ends every partition.
func (c *Cluster) HealNetwork() {
	c.RequirePartitions()
	c.OnEvent("heal the network")
	runCommand(c.t, "nft", healScript)
}

func (c *Cluster) formatAddressMatch(senders, receivers []string) string {
	formatSet := func(names []string) string {
		var addresses []string
		for _, name := range names {
			addresses = append(addresses, c.GetNode(name).SourceIP)
		}
		return "{ " + strings.Join(addresses, ", ") + " }"
	}
	return fmt.Sprintf("ip saddr %s ip daddr %s", formatSet(senders), formatSet(receivers))
}
