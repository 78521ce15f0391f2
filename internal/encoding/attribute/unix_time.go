package attribute

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatUnixMs returns a time that is not negative as Unix seconds, with three decimals unless it is whole.
func FormatUnixMs(unixMs int64) string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%03d", unixMs/1000, unixMs%1000), ".000")
}

// ParseUnixMs takes Unix seconds with an optional fraction, which it rounds down to milliseconds.
func ParseUnixMs(text string) (unixMs int64, ok bool) {
	secondText, fraction, hasFraction := strings.Cut(text, ".")
	seconds, err := strconv.ParseUint(secondText, 10, 52)
	if err != nil || hasFraction && (fraction == "" || strings.Trim(fraction, "0123456789") != "") {
		return 0, false
	}
	milliseconds, _ := strconv.Atoi((fraction + "000")[:3])
	return int64(seconds)*1000 + int64(milliseconds), true
}
