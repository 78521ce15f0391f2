//go:build race

package buffer

// With the race detector, Put erases a buffer, so that a test notices any later use.
const erasesOnPut = true
