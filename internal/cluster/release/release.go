// Package release identifies this program among the releases that may share a cluster.
package release

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// MaxFeatureLevel is the highest feature level that this release supports. A release that adds a log command, a record
// kind, or a field or enum value of a replicated message or an index request increments it, and uses the addition only
// once the map's Settings.FeatureLevel has reached the new value.
const MaxFeatureLevel = 1

// version is set by the Makefile.
var version string

// GetVersion returns the name of this release.
func GetVersion() string {
	if information, ok := debug.ReadBuildInfo(); ok && version == "" {
		return information.Main.Version
	}
	return version
}

// NewUnknownError reports data of a later release. It matches errors.ErrUnsupported.
func NewUnknownError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s, which this release does not know; upgrade this node",
		errors.ErrUnsupported, fmt.Sprintf(format, arguments...))
}
