// Package release identifies this program among the releases that may share a cluster.
package release

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// MaxFeatureLevel is the highest feature level that this release supports. A release that adds a log command, a record
// kind, or a field or enum value of a replicated message or an index request increments it, and uses the addition only
// once the map's Settings.FeatureLevel has reached the new value. So does a release that changes what an entry does.
const MaxFeatureLevel = FeatureLevel3

// FeatureLevel2 is the first level that each group records in its own log. A state machine selects its behavior by
// that recorded level, so an entry has one effect in every release that accepts it. Every running node has it,
// so only the replay of stored entries tests for it.
const FeatureLevel2 = 2

// FeatureLevel3 starts once no node of release 33871786 remains, and belongs to format version 4. Below it, requests,
// log entries and records have exactly the form and the effect that they have in that release.
const FeatureLevel3 = 3

// GetFormatVersion returns the format version of a directory that may hold the data of a feature level from 2 on.
func GetFormatVersion(featureLevel uint32) int { return int(featureLevel) + 1 }

// version is set by the Makefile.
var version string

// GetVersion returns the name of this release.
func GetVersion() string {
	if information, ok := debug.ReadBuildInfo(); ok && version == "" {
		return information.Main.Version
	}
	return version
}

// CheckPeer refuses a node whose release precedes 33871786. This one uses level 2 whatever the map's level is.
func CheckPeer(nodeName, version string, maxFeatureLevel uint32) error {
	if maxFeatureLevel < FeatureLevel2 {
		return fmt.Errorf("node %s has release %q of feature level %d, which cannot share a cluster with release %q; "+
			"upgrade every node to release 33871786 first, and remove those that will not return, until `certkv status` "+
			"shows feature level 2; or stop every node, and start all with the newer release",
			nodeName, version, maxFeatureLevel, GetVersion())
	}
	return nil
}

// CheckEntryFeatureLevel refuses an entry that a later release applies differently.
func CheckEntryFeatureLevel(level uint32) error {
	if level > MaxFeatureLevel {
		return NewUnknownError("the entry has feature_level %d", level)
	}
	return nil
}

// NewUnknownError reports data of a later release. It matches errors.ErrUnsupported.
func NewUnknownError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s, which this release does not know; upgrade this node",
		errors.ErrUnsupported, fmt.Sprintf(format, arguments...))
}
