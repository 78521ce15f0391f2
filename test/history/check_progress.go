package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

func (a *analysis) checkProgress(verdict *Verdict) {
	successCounts := map[Kind]int{}
	finalReadCount := 0
	for _, operation := range a.history.Operations {
		outcome := operation.GetResult().Outcome
		if operation.IsFinal {
			finalReadCount++
			verdict.expect(outcome.isDefinite(), "no answer after the faults ended: %s", operation)
		} else if outcome == OutcomeOK {
			successCounts[operation.Kind]++
		}
	}
	verdict.expect(finalReadCount > 0, "the history has no final reads")
	for _, kind := range []Kind{KindPut, KindGet, KindDelete, KindList} {
		verdict.expect(successCounts[kind] > 0, "no %s succeeded", kind)
	}
	for _, kind := range []Kind{KindPut, KindGet} {
		for tenant, times := range a.history.listSuccessTimes(kind) {
			gap := findLongestGap(times, 0, a.history.LoadDuration)
			verdict.expect(gap <= a.options.MaxOutage, "tenant %s had no successful %s for %s, expected at most %s", tenant, kind, gap, a.options.MaxOutage)
		}
	}
}

// listSuccessTimes returns, per tenant, the sorted times of the definite replies to requests of kind,
// between the start and the end of the load.
func (h *History) listSuccessTimes(kind Kind) map[string][]time.Duration {
	times := map[string][]time.Duration{}
	for _, operation := range h.Operations {
		if times[operation.Tenant] == nil {
			times[operation.Tenant] = []time.Duration{0, h.LoadDuration}
		}
		if result := operation.GetResult(); operation.Kind == kind && result.Outcome.isDefinite() && result.Return < h.LoadDuration {
			times[operation.Tenant] = append(times[operation.Tenant], result.Return)
		}
	}
	for _, tenantTimes := range times {
		slices.Sort(tenantTimes)
	}
	return times
}

// findLongestGap returns the longest interval between consecutive times that ends in (start, end].
func findLongestGap(times []time.Duration, start, end time.Duration) time.Duration {
	var longest time.Duration
	for i := 1; i < len(times); i++ {
		if times[i] > start && times[i] <= end {
			longest = max(longest, times[i]-times[i-1])
		}
	}
	return longest
}

// getVariantName names the kind of request in a summary, which shows what a run has covered.
func (r *Request) getVariantName() string {
	switch {
	case r.BackupID != "":
		return "restored"
	case r.Denial != "":
		return fmt.Sprintf("%s-%s", r.Kind, r.Denial)
	case r.AsOf != 0:
		return fmt.Sprintf("%s-as-of", r.Kind)
	case r.IsAtomic:
		return fmt.Sprintf("%s-atomic", r.Kind)
	case r.IsReverse:
		return "list-reverse"
	case r.IsByHash:
		return "put-by-hash"
	case r.SourceKey != "":
		return "copy"
	case r.Form != "":
		return fmt.Sprintf("%s-%s", r.Kind, r.Form)
	}
	return string(r.Kind)
}

// Summarize returns the counts of attempts by kind and outcome. For each event it adds the longest
// time that any tenant waited between two answered gets, and puts, ending before the next event.
func (h *History) Summarize() string {
	counts := map[string]int{}
	for _, operation := range h.Operations {
		for _, attempt := range operation.Attempts {
			counts[fmt.Sprintf("%s/%s", operation.getVariantName(), attempt.Outcome)]++
		}
	}
	for _, feed := range h.Feeds {
		counts["changes/cursor"]++
		counts["changes/page"] += len(feed.Pages)
	}
	var text strings.Builder
	text.WriteString("attempts:")
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, " %s=%d", name, counts[name])
	}
	events := append([]Event{{0, "start"}}, h.Events...)
	successTimes := map[Kind]map[string][]time.Duration{KindGet: h.listSuccessTimes(KindGet), KindPut: h.listSuccessTimes(KindPut)}
	for i, event := range events {
		end := h.LoadDuration - 1 // The wait for the last requests is not a gap.
		if i+1 < len(events) {
			end = min(end, events[i+1].Time)
		}
		gaps := map[Kind]time.Duration{}
		for kind, timesByTenant := range successTimes {
			for _, times := range timesByTenant {
				gaps[kind] = max(gaps[kind], findLongestGap(times, event.Time, end))
			}
		}
		fmt.Fprintf(&text, "\n%8.3fs  get gap %6.3fs  put gap %6.3fs  %s", event.Time.Seconds(), gaps[KindGet].Seconds(), gaps[KindPut].Seconds(), event.Description)
	}
	return text.String()
}
