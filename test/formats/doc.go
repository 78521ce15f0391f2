// Package formats tests that this release opens the data directories of every frozen format version,
// and refuses those of a newer one.
package formats
