package testcluster

import (
	"os/exec"
	"testing"
)

// RunBinary runs a certkv command that needs no cluster, and returns its standard output and error.
func RunBinary(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), getBinary(t), arguments...).CombinedOutput()
	return string(output), err
}
