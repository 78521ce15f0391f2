package httpapi

import (
	"bytes"

	"github.com/valyala/fasthttp"

	"strconv"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

// parseRange returns a single byte range, which is empty if text is invalid. As HTTP permits, several ranges or another
// unit get the whole value.
func parseRange(text string) readpath.ByteRange {
	if !strings.HasPrefix(text, "bytes=") || strings.Contains(text, ",") {
		return readpath.ByteRange{}
	}
	const assumedSize = body.MaxSize + 1 // It exceeds every position of clampRange.
	first, last, err := fasthttp.ParseByteRange(clampRange(text), assumedSize)
	switch {
	case err != nil:
		return readpath.ByteRange{IsPresent: true}
	case strings.HasPrefix(text, "bytes=-"):
		return readpath.ByteRange{IsPresent: true, Start: first - assumedSize}
	}
	return readpath.ByteRange{IsPresent: true, Start: first, End: last + 1}
}

// parseIfRange matches a version only by its exact ETag. A date or a weak tag matches none.
func parseIfRange(text []byte) readpath.VersionSet {
	version, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	if err != nil || !bytes.Equal(text, appendETag(nil, version)) {
		return readpath.VersionSet{IsPresent: len(text) > 0}
	}
	return readpath.VersionSet{IsPresent: true, Versions: []uint64{version}}
}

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
