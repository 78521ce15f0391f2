package localcluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control"
)

const (
	defaultPort = 7400
	// Control and storage nodes all use the port at this offset, each on its own IP address.
	nodePortOffset = 100
	// Clusters whose ports differ by this much share no port and no node IP address.
	portsPerCluster = 1000
	maxPort         = 65535
	maxNodesPerRole = 4000
	maxDomainCount  = 16
)

var rolesInStartOrder = [...]credentials.Role{credentials.RoleControl, credentials.RoleStorage, credentials.RoleGateway}

// Options describe a new cluster. Start from DefaultOptions.
type Options struct {
	DomainCount      int
	ControlNodeCount int
	StorageNodeCount int
	GatewayCount     int
	EdgeCount        int
	// Port is the port of the first gateway.
	Port              int
	RepairDelay       time.Duration
	ReconcileInterval time.Duration
	// The following are defaults if 0.
	IndexGroupCount      int
	PlacementGroupCount  int
	StorageCapacityBytes int64
	// Arguments are appended to the command line of every node of a role.
	Arguments map[credentials.Role][]string
}

// DefaultOptions returns the options of the cluster that `make up` starts, without its edge process.
func DefaultOptions() Options {
	return Options{
		DomainCount: 6, ControlNodeCount: 6, StorageNodeCount: 6, GatewayCount: 1, Port: defaultPort,
		RepairDelay: 30 * time.Second, ReconcileInterval: time.Hour,
	}
}

func (o Options) validate() error {
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"domains", o.DomainCount, body.Replication.MemberCount, maxDomainCount},
		{"control-nodes", o.ControlNodeCount, clustermap.MinControlDomainCount, maxNodesPerRole},
		{"storage-nodes", o.StorageNodeCount, body.Replication.MemberCount, maxNodesPerRole},
		{"gateways", o.GatewayCount, 1, portsPerCluster},
		{"port", o.Port, 1, maxPort - max(nodePortOffset, o.GatewayCount)},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d; expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	if o.RepairDelay <= 0 || o.ReconcileInterval <= 0 {
		return fmt.Errorf("repair-delay is %s and reconcile-interval is %s; expected positive durations", o.RepairDelay, o.ReconcileInterval)
	}
	return nil
}

func (o Options) buildGenesisOptions() control.GenesisOptions {
	return control.GenesisOptions{
		IndexGroupCount: o.IndexGroupCount, PlacementGroupCount: o.PlacementGroupCount, StorageNodeCount: o.StorageNodeCount,
		RepairDelay: o.RepairDelay, ReconcileInterval: o.ReconcileInterval,
	}
}

// planCluster lays out a new cluster, with each role's nodes spread evenly over the domains.
func planCluster(directory string, options Options) *Description {
	description := &Description{FormatVersion: formatVersion, Port: options.Port}
	nodeCounts := map[credentials.Role]int{
		credentials.RoleControl: options.ControlNodeCount, credentials.RoleStorage: options.StorageNodeCount, credentials.RoleGateway: options.GatewayCount,
	}
	for _, role := range rolesInStartOrder {
		arguments := slices.Clone(options.Arguments[role])
		if role == credentials.RoleStorage && options.StorageCapacityBytes != 0 {
			arguments = append(arguments, "--capacity", strconv.FormatInt(options.StorageCapacityBytes, 10))
		}
		for index := range nodeCounts[role] {
			description.appendNode(directory, role, index, fmt.Sprintf("domain-%d", index%options.DomainCount)).Arguments = arguments
		}
	}
	return description
}

// appendNode adds the node with the given index among those of its role.
func (d *Description) appendNode(directory string, role credentials.Role, index int, domain string) *Node {
	sourceIP := computeNodeIP(d.Port, role, index)
	node := Node{
		Name: fmt.Sprintf("%s-%d", role, index), Role: role, Domain: domain, SourceIP: sourceIP.String(),
		Address: netip.AddrPortFrom(sourceIP, uint16(d.Port+nodePortOffset)).String(),
	}
	if role == credentials.RoleGateway {
		node.Address = "127.0.0.1:" + strconv.Itoa(d.Port+index)
		d.Gateways = append(d.Gateways, "http://"+node.Address)
	}
	node.setPaths(directory)
	d.Nodes = append(d.Nodes, node)
	return &d.Nodes[len(d.Nodes)-1]
}

// computeNodeIP returns 127.C.R.N. C depends on the port, so that a firewall rule for one cluster misses the others.
func computeNodeIP(port int, role credentials.Role, index int) netip.Addr {
	const hostsPerBlock, clusterCount = 250, maxPort/portsPerCluster + 1
	clusterOctet := 1 + (port/portsPerCluster-defaultPort/portsPerCluster+clusterCount)%clusterCount
	firstBlock := map[credentials.Role]int{credentials.RoleStorage: 0, credentials.RoleControl: 100, credentials.RoleGateway: 200, RoleEdge: 220}[role]
	return netip.AddrFrom4([4]byte{127, byte(clusterOctet), byte(firstBlock + index/hostsPerBlock), byte(1 + index%hostsPerBlock)})
}

func (n *Node) setPaths(directory string) {
	n.DataDirectory = filepath.Join(directory, "data", n.Name)
	n.LogFile = filepath.Join(directory, "logs", n.Name+".log")
	n.CredentialsFile = deployment.Directory(directory).GetCredentialsPath(n.Name)
	if n.Role == RoleEdge {
		n.CredentialsFile = filepath.Join(directory, edgeTokenName)
	}
}

func convertToNodeSpecs(nodes []Node) (specs []deployment.NodeSpec) {
	for _, node := range nodes {
		specs = append(specs, deployment.NodeSpec{Name: node.Name, Role: node.Role, Domain: node.Domain, Address: node.Address})
	}
	return specs
}

// findSmallestDomain returns the domain with the fewest nodes of role.
func (d *Description) findSmallestDomain(role credentials.Role) string {
	nodeCounts := map[string]int{}
	for _, node := range d.SelectRole(role) {
		nodeCounts[node.Domain]++
	}
	return slices.MinFunc(d.Nodes, func(left, right Node) int { return cmp.Compare(nodeCounts[left.Domain], nodeCounts[right.Domain]) }).Domain
}

// chooseMaxProcs returns GOMAXPROCS for one of nodeCount processes of role that share this machine. Idle Go schedulers
// spin, and each has its own allocator caches and garbage collection workers, so a role's processes divide the cores.
func chooseMaxProcs(role credentials.Role, nodeCount int) int {
	coreCount := runtime.GOMAXPROCS(0)
	if role == credentials.RoleGateway {
		return min(max(coreCount*3/4/nodeCount, 2), coreCount)
	}
	if role == credentials.RoleStorage && nodeCount > 4*coreCount {
		return 1 // lowers the CPU use of an idle node by about 30%
	}
	return min(max(coreCount/nodeCount, 2), 4, coreCount)
}
