package testcluster

import (
	"fmt"
	"strings"
)

// LimitBandwidth limits each named node to megabitsPerSecond in each direction, until removeLimit is called.
func (c *Cluster) LimitBandwidth(megabitsPerSecond int, names ...string) (removeLimit func()) {
	requireIsolatedTools(c.t, "tc")
	runTrafficControl := func(format string, arguments ...any) {
		runCommand(c.t, "tc", strings.Fields(fmt.Sprintf(format, arguments...))...)
	}
	c.reportEvent(fmt.Sprintf("limit to %d Mbit/s:", megabitsPerSecond), names)
	runTrafficControl("qdisc add dev lo root handle 1: htb")
	classID := 0
	for _, name := range names {
		for _, direction := range []string{"src", "dst"} {
			classID++
			runTrafficControl("class add dev lo parent 1: classid 1:%x htb rate %dmbit", classID, megabitsPerSecond)
			runTrafficControl("filter add dev lo parent 1: protocol ip u32 match ip %s %s flowid 1:%x", direction, c.GetNode(name).SourceIP, classID)
		}
	}
	return func() {
		c.OnEvent("remove the bandwidth limit")
		runTrafficControl("qdisc del dev lo root")
	}
}
