// Package fault tests the promises on clusters of real processes, under load and through the public
// HTTP API only. `go test` runs a short subset, and `make fault-test` every scenario.
package fault
