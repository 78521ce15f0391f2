package fileutil

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// maxAttributeBytes is the limit of Linux for an extended attribute's value, and for the list of names.
const maxAttributeBytes = 64 << 10

// copyExtendedAttributes includes the ACL, and removes one that the destination has inherited from its directory.
func copyExtendedAttributes(sourcePath string, destinationDescriptor int) error {
	err := unix.Fremovexattr(destinationDescriptor, "system.posix_acl_access")
	if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.ENOTSUP) {
		return fmt.Errorf("remove the inherited ACL: %w", err)
	}
	buffer := make([]byte, maxAttributeBytes)
	size, err := unix.Listxattr(sourcePath, buffer)
	if errors.Is(err, unix.ENOTSUP) {
		return nil
	} else if err != nil {
		return fmt.Errorf("list extended attributes: %w", err)
	}
	for name := range strings.FieldsFuncSeq(string(buffer[:size]), func(character rune) bool { return character == 0 }) {
		if size, err = unix.Getxattr(sourcePath, name, buffer); err == nil {
			err = unix.Fsetxattr(destinationDescriptor, name, buffer[:size], 0)
		}
		if err != nil {
			return fmt.Errorf("copy extended attribute %s: %w", name, err)
		}
	}
	return nil
}
