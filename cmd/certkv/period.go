package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// period is the value of a flag that takes a duration, also in days.
type period time.Duration

func (p *period) Type() string { return "duration" }

func (p *period) String() string {
	if *p == 0 {
		return "0"
	}
	return time.Duration(*p).String()
}

func (p *period) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if dayText, hasDays := strings.CutSuffix(text, "d"); hasDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(dayText, 10, 16)
		duration = time.Duration(dayCount) * 24 * time.Hour
	}
	if err != nil || duration < 0 {
		return fmt.Errorf("%q is no duration; expected a value such as 90s, 10m, 24h or 7d", text)
	}
	*p = period(duration)
	return nil
}
