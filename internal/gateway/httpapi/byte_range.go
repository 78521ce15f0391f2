package httpapi

import (
	"strconv"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
)

// clampRange replaces the positions of a Range that exceed every value's size, because HTTP allows any number of digits.
func clampRange(text string) []byte {
	positions := strings.SplitN(strings.TrimPrefix(text, "bytes="), "-", 2)
	for index, digits := range positions {
		// ParseUint returns its maximum for an overflow.
		if position, _ := strconv.ParseUint(digits, 10, 64); position > body.MaxSize && strings.Trim(digits, "0123456789") == "" {
			positions[index] = strconv.Itoa(body.MaxSize)
		}
	}
	return []byte("bytes=" + strings.Join(positions, "-"))
}
