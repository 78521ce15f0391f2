//go:build !faulttest

package testcluster

// IsFullSuite is set by the build tag faulttest.
const IsFullSuite = false
