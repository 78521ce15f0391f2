// Package release identifies this program among the releases that may share a cluster.
package release

import (
	"errors"
	"fmt"
)

// NewUnknownError reports data of a later release. It matches errors.ErrUnsupported.
func NewUnknownError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s, which this release does not know; upgrade this node",
		errors.ErrUnsupported, fmt.Sprintf(format, arguments...))
}
