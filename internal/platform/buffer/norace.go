//go:build !race

package buffer

const erasesOnPut = false
