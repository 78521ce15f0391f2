package fileutil

import (
	"encoding/hex"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplacementKeepsTheACLAndInheritsNone(t *testing.T) {
	// The version, user::rw-, user:0:rw-, group::---, mask::rw- and other::---.
	acl, err := hex.DecodeString("02000000" + "01000600ffffffff" + "0200060000000000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff")
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.WriteFile("with", nil, 0o600), os.WriteFile("without", nil, 0o600)))
	err = unix.Setxattr("with", "system.posix_acl_access", acl, 0)
	if errors.Is(err, unix.ENOTSUP) {
		t.Skip("the file system has no ACLs")
	}
	require.NoError(t, errors.Join(err, ReplaceFile("with", []byte("new"))))
	actual := make([]byte, len(acl))
	_, err = unix.Getxattr("with", "system.posix_acl_access", actual)
	require.NoError(t, err)
	require.Equal(t, acl, actual)

	require.NoError(t, errors.Join(unix.Setxattr(".", "system.posix_acl_default", acl, 0), ReplaceFile("without", []byte("new"))))
	_, err = unix.Getxattr("without", "system.posix_acl_access", actual)
	require.ErrorIs(t, err, unix.ENODATA)
}
