package history

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

func (a *analysis) checkHashes(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		for _, attempt := range operation.Attempts {
			if attempt.ExpectedRangeHash != (Hash{}) {
				verdict.expect(attempt.RangeHash == attempt.ExpectedRangeHash, "stream has hash %s, expected %s: %s", attempt.RangeHash, attempt.ExpectedRangeHash, operation)
			}
			expected := attempt.ValueHash
			if operation.Kind == KindPut {
				expected = operation.Hash
			}
			if attempt.ReportedHash != (Hash{}) && expected != (Hash{}) && operation.Form == "" {
				verdict.expect(attempt.ReportedHash == expected, "reported hash %s, expected %s: %s", attempt.ReportedHash, expected, operation)
			}
		}
	}
	for observed := range a.iterateObservations {
		if observed.hash != (Hash{}) {
			put := observed.key.puts[observed.hash]
			verdict.expect(put != nil && put.call <= observed.end,
				"key %q has hash %s, which no earlier put sent: %s", observed.key.key, observed.hash, observed.operation)
			if put != nil && observed.operation.Form == FormSuffix {
				rangeHash := observed.operation.GetResult().RangeHash
				verdict.expect(rangeHash == put.operation.SuffixHash, "range has hash %s, expected %s: %s", rangeHash, put.operation.SuffixHash, observed.operation)
			}
		}
	}
}

func (a *analysis) checkDurability(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		if operation.SourceKey != "" {
			a.checkCopySource(verdict, operation)
		}
		if operation.Kind != KindGet && operation.Kind != KindLocate {
			continue
		}
		result := operation.GetResult()
		if !result.Outcome.isDefinite() && !operation.IsFinal {
			continue
		}
		if put := a.findSurvivingPut(a.getKey(operation.Tenant, operation.Key), result.Call, result.Return); put != nil {
			verdict.expect(result.Outcome == OutcomeOK, "%s\nafter %s", operation, put.operation)
		}
	}
}

func (a *analysis) checkCopySource(verdict *Verdict, operation *Operation) {
	for _, attempt := range operation.Attempts {
		if put := a.findSurvivingPut(a.getKey(operation.Tenant, operation.SourceKey), attempt.Call, attempt.Return); put != nil {
			verdict.expect(attempt.Status != http.StatusNotFound, "%s\nfound no source after %s", operation, put.operation)
		}
	}
}

// checkCopies judges final locates only: locate omits the copies on nodes that are down.
func (a *analysis) checkCopies(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		if result := operation.GetResult(); operation.Kind == KindLocate && operation.IsFinal && result.Outcome != OutcomeNotFound {
			domainCount := CountDomains(result.Copies)
			verdict.expect(domainCount >= a.options.DomainCount, "copies in %d domains, expected %d: %s", domainCount, a.options.DomainCount, operation)
		}
	}
}

func (a *analysis) checkRevivals(verdict *Verdict) {
	for observed := range a.iterateObservations {
		if observed.hash == (Hash{}) {
			verdict.expect(observed.key.mayBePresent(observed.call, observed.end),
				"key %q is listed, but every put of it was refused or removed before: %s", observed.key.key, observed.operation)
		} else if put := observed.key.puts[observed.hash]; put != nil {
			verdict.expect(put.absentBy >= observed.call, "%s\nwas absent by %s, and returned in\n%s", put.operation, put.absentBy, observed.operation)
		}
	}
}

func (k *keyHistory) mayBePresent(start, end time.Duration) bool {
	for _, put := range k.puts {
		if put.mayHaveEffect() && put.call <= end && put.absentBy >= start {
			return true
		}
	}
	return false
}

func (a *analysis) checkExpiry(verdict *Verdict) {
	lateTolerance := cmp.Or(a.options.MaxExpiryDelay, a.options.ClockTolerance+time.Second)
	for _, operations := range a.renewedKeys {
		checkRenewals(verdict, operations, a.options.getEarlyExpiryTolerance(), lateTolerance)
	}
	for observed := range a.iterateObservations {
		put := observed.key.puts[observed.hash]
		if put != nil && observed.operation.BackupID != "" {
			hasExpiry := observed.operation.GetResult().HasExpiry
			verdict.expect(hasExpiry == (put.getTTL() != 0), "%s\nis restored with HasExpiry=%t in\n%s", put.operation, hasExpiry, observed.operation)
		}
		if put != nil && put.getTTL() != 0 && put.isCommittedPut() {
			sentAt := observed.call + observed.operation.getStaleness() // No cache may prolong a value's life.
			lateness := sentAt - put.end - put.getTTL()
			verdict.recordMaximum("lateness", lateness)
			verdict.expect(lateness <= lateTolerance, "%s\nis returned after its expiry by\n%s", put.operation, observed.operation)
		}
	}
	for _, key := range a.sortedKeys {
		for _, get := range key.steps {
			if get.outcome != OutcomeNotFound {
				continue
			}
			if put := a.findSurvivingPut(key, get.call, get.end); put != nil && put.getTTL() != 0 {
				verdict.expect(false, "%s\nis absent before its expiry in\n%s", put.operation, get.operation)
			}
		}
	}
}

func (a *analysis) checkAtMostOnce(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		if !operation.isWrite() || len(operation.Attempts) == 1 {
			continue
		}
		first := operation.GetResult()
		for _, attempt := range operation.Attempts {
			if (attempt.Outcome.isDefinite() || attempt.Status == http.StatusNotFound) && attempt.Return > first.Return {
				verdict.expect(attempt.Outcome == first.Outcome && attempt.Version == first.Version && attempt.Number == first.Number, "a repeat got a different result: %s", operation)
			}
		}
	}
	for observed := range a.iterateObservations {
		if put := observed.key.puts[observed.hash]; put != nil && put.version != 0 && observed.version != 0 {
			verdict.expect(put.version == observed.version, "%s\nhas versions %d and %d in\n%s", put.operation, put.version, observed.version, observed.operation)
		}
	}
}

func (a *analysis) checkRefusals(verdict *Verdict) {
	observers := map[*step]*Operation{}
	for observed := range a.iterateObservations {
		if put := observed.key.puts[observed.hash]; put != nil && !put.mayHaveEffect() {
			observers[put] = observed.operation
		}
	}
	for _, key := range a.sortedKeys {
		for _, put := range key.puts {
			if !put.mayHaveEffect() {
				verdict.expect(observers[put] == nil, "%s\nwas refused, and its value is returned by\n%s", put.operation, observers[put])
			}
		}
	}
}

func (a *analysis) checkVersions(verdict *Verdict) {
	for _, key := range a.sortedKeys {
		var puts []*step
		for _, put := range key.steps {
			if !put.isCommittedPut() || put.version == 0 {
				continue
			}
			conflict := put
			for _, earlier := range puts {
				if earlier.version == put.version || (earlier.end < put.call && earlier.version > put.version) {
					conflict = earlier
				}
			}
			verdict.expect(conflict == put, "version %d of\n%s\ndoes not exceed version %d of\n%s", put.version, put.operation, conflict.version, conflict.operation)
			puts = append(puts, put)
		}
	}
}

func (a *analysis) checkReplies(verdict *Verdict) {
	for _, operation := range a.history.Operations {
		for _, attempt := range operation.Attempts {
			verdict.expect(!attempt.IsMalformed, "status %d, %s: %s", attempt.Status, attempt.Error, operation)
			if operation.Kind == KindLocate {
				continue
			}
			verdict.recordMaximum("duration of an attempt", attempt.Return-attempt.Call)
			if delay := attempt.getReplyDelay(); slices.Contains(a.options.StableEndpoints, attempt.Endpoint) {
				verdict.recordMaximum("reply delay of a stable endpoint", delay)
				verdict.expect(delay <= maxReplyDelay, "the attempt at %s had no reply %s after its request, expected at most %s: %s", attempt.Call, delay, maxReplyDelay, operation)
			}
			if duration := attempt.Return - attempt.Call; a.options.MaxReplyTime != 0 {
				verdict.expect(duration <= a.options.MaxReplyTime, "an attempt took %s (connected after %s, sent after %s), expected at most %s: %s",
					duration, attempt.ConnectedAfter, attempt.SentAfter, a.options.MaxReplyTime, operation)
			}
		}
	}
}
