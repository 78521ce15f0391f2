// Command placementgroups compares placement group counts by balance, repair time and probability of loss.
// It prints a Markdown table; docs/capacity.md interprets it.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	copyCount = 3
	year      = 365 * 24 * time.Hour
)

var (
	nodeCount         = flag.Int("nodes", 600, "storage nodes; a multiple of -domains")
	domainCount       = flag.Int("domains", 6, "failure domains, at least 4")
	nodeBytes         = flag.Float64("node-bytes", 900e9, "mean bytes on a node")
	repairRate        = flag.Float64("repair-rate", 32<<20, "bytes per second for each node and direction")
	repairDelay       = flag.Duration("repair-delay", 33*time.Second, "time from a failure to the start of repair")
	annualFailureRate = flag.Float64("annual-failure-rate", 0.04, "independent permanent failures per node and year")
	trialCount        = flag.Int("trials", 200_000, "trials per kind of correlated failure")
	seed              = flag.Uint64("seed", 1, "random seed")
)

// placement assigns groups to nodes. Node i is in domain i % domainCount.
type placement struct {
	random       *rand.Rand
	groups       [][copyCount]int
	groupsByNode [][]int
}

// buildPlacement gives each copy to the least loaded eligible node, with random ties, as the scheduler does.
func buildPlacement(groupCount int, random *rand.Rand) *placement {
	p := &placement{random: random, groups: make([][copyCount]int, groupCount), groupsByNode: make([][]int, *nodeCount)}
	for index := range p.groups {
		for slot := range copyCount {
			node := p.selectNode(p.groups[index][:slot], func(node int) int { return len(p.groupsByNode[node]) })
			p.groups[index][slot] = node
			p.groupsByNode[node] = append(p.groupsByNode[node], index)
		}
	}
	return p
}

// selectNode returns a node with the lowest load outside the domains of excluded.
func (p *placement) selectNode(excluded []int, getLoad func(node int) int) int {
	bestNode, bestScore := -1, 0.0
	for node := range *nodeCount {
		if slices.ContainsFunc(excluded, func(other int) bool { return other%*domainCount == node%*domainCount }) {
			continue
		}
		if score := float64(getLoad(node)) + p.random.Float64(); bestNode < 0 || score < bestScore {
			bestNode, bestScore = node, score
		}
	}
	return bestNode
}

// measureImbalance returns the excess of the fullest node over the mean, as a fraction.
func (p *placement) measureImbalance() float64 {
	fullest := slices.MaxFunc(p.groupsByNode, func(a, b []int) int { return len(a) - len(b) })
	return float64(len(fullest)**nodeCount)/float64(copyCount*len(p.groups)) - 1
}

// measureRepairTime returns the mean time to rebuild one node. Each group is pulled by one destination, in equal parts
// from its two survivors, and the busiest node decides.
func (p *placement) measureRepairTime() time.Duration {
	const sampleCount = 50
	groupBytes := *nodeBytes * float64(*nodeCount) / float64(copyCount*len(p.groups))
	totalSeconds := 0.0
	for range sampleCount {
		failed := p.random.IntN(*nodeCount)
		receivedHalves, sentHalves := make([]int, *nodeCount), make([]int, *nodeCount)
		for _, index := range p.groupsByNode[failed] {
			members := p.groups[index][:]
			receivedHalves[p.selectNode(members, func(node int) int { return receivedHalves[node] })] += 2
			for _, member := range members {
				sentHalves[member]++
			}
		}
		sentHalves[failed] = 0
		totalSeconds += float64(max(slices.Max(receivedHalves), slices.Max(sentHalves))) / 2 * groupBytes / *repairRate
	}
	return time.Duration(totalSeconds / sampleCount * float64(time.Second))
}

// measureLossProbability destroys failureCount random nodes at once, and with isDomainLost all of domain 0 besides.
// It returns the fraction of trials in which some group lost every copy.
func (p *placement) measureLossProbability(failureCount int, isDomainLost bool) float64 {
	lossCount := 0
	var failed []int
	isFailed := func(node int) bool { return isDomainLost && node%*domainCount == 0 || slices.Contains(failed, node) }
	isGroupLost := func(index int) bool {
		members := p.groups[index]
		return isFailed(members[0]) && isFailed(members[1]) && isFailed(members[2])
	}
	for range *trialCount {
		for failed = failed[:0]; len(failed) < failureCount; {
			if node := p.random.IntN(*nodeCount); !isFailed(node) {
				failed = append(failed, node)
			}
		}
		if slices.ContainsFunc(failed, func(node int) bool { return slices.ContainsFunc(p.groupsByNode[node], isGroupLost) }) {
			lossCount++
		}
	}
	return float64(lossCount) / float64(*trialCount)
}

// computeAnnualLossRate is the expected number of groups per year whose other two members fail within exposure of the first.
func computeAnnualLossRate(groupCount int, exposure time.Duration) float64 {
	failureProbability := *annualFailureRate * float64(exposure) / float64(year)
	return float64(groupCount*copyCount) * *annualFailureRate * failureProbability * failureProbability
}

func main() {
	flag.Parse()
	fmt.Println("| groups | per node | fullest node | node repair | independent failures, losses per year | 3 nodes at once | 6 nodes at once | a domain and 2 nodes |")
	fmt.Println("|--:|--:|--:|--:|--:|--:|--:|--:|")
	for groupCount := 1 << 10; groupCount <= 1<<17; groupCount *= 2 {
		p := buildPlacement(groupCount, rand.New(rand.NewPCG(*seed, uint64(groupCount))))
		repairTime := p.measureRepairTime()
		fmt.Printf("| %d | %.0f | +%.1f%% | %.1f min | %.1e | %.3f%% | %.2f%% | %.1f%% |\n",
			groupCount, float64(groupCount*copyCount)/float64(*nodeCount), 100*p.measureImbalance(), repairTime.Minutes(),
			computeAnnualLossRate(groupCount, *repairDelay+repairTime),
			100*p.measureLossProbability(3, false), 100*p.measureLossProbability(6, false), 100*p.measureLossProbability(2, true))
	}
}
