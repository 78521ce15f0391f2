// Package conformance tests that a cluster of real processes conforms to the tenant and admin API. It writes
// requests to the socket itself, because HTTP clients normalize paths and headers.
package conformance
