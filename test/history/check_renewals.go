package history

import (
	"time"
)

// groupRenewedKeys returns the operations of each key that has a renewal. Such a key has one acknowledged put,
// followed by renewals and gets that do not overlap.
func groupRenewedKeys(history *History) map[tenantKey][]*Operation {
	groups := map[tenantKey][]*Operation{}
	for _, operation := range history.Operations {
		if operation.Kind == KindRenew {
			groups[tenantKey{operation.Tenant, operation.Key}] = []*Operation{}
		}
	}
	for _, operation := range history.Operations {
		if key := (tenantKey{operation.Tenant, operation.Key}); groups[key] != nil && operation.Kind != KindLocate && operation.BackupID == "" {
			groups[key] = append(groups[key], operation)
		}
	}
	return groups
}

// expiryWindow bounds the time at which a version is due to expire.
type expiryWindow struct{ earliest, latest time.Duration }

// computeExpiryWindow returns the window of a version that one of writes had created by committedBy.
func computeExpiryWindow(committedBy time.Duration, writes ...*Operation) expiryWindow {
	window := expiryWindow{earliest: never}
	for _, write := range writes {
		ttl := time.Duration(write.TTLSeconds) * time.Second
		window = expiryWindow{min(window.earliest, write.Attempts[0].Call+ttl), max(window.latest, committedBy+ttl)}
	}
	return window
}

// checkRenewals replays the operations of one key of groupRenewedKeys.
func checkRenewals(verdict *Verdict, operations []*Operation, earlyTolerance, lateTolerance time.Duration) {
	put := operations[0]
	version, window := put.GetResult().Version, computeExpiryWindow(put.GetResult().Return, put)
	// Each renewal of unknown outcome may take effect once, at any later time.
	var unresolved []*Operation
	appliedCount, isAbsent := 0, false
	for i, operation := range operations[1:] {
		expect := func(condition bool, violation string) {
			verdict.expect(condition, "the last operation %s: %v", violation, operations[:i+2])
		}
		result := operation.GetResult()
		unresolvedWindow := computeExpiryWindow(result.Return, unresolved...)
		switch {
		case result.Outcome == OutcomeUnknown && operation.Kind == KindRenew:
			unresolved = append(unresolved, operation)
		case result.Outcome == OutcomeNotFound:
			expect(result.Return >= min(window.earliest, unresolvedWindow.earliest)-earlyTolerance, "finds no key before its expiry")
			isAbsent = true
		case result.Outcome == OutcomeOK:
			mayBeRenewed := appliedCount < len(unresolved)
			expect(!isAbsent, "finds a key that was absent")
			expect(result.Call <= window.latest+lateTolerance || (mayBeRenewed && result.Version > version), "finds the key after its expiry")
			if operation.Kind == KindRenew {
				expect(result.Version > version, "does not increase the version")
				window = computeExpiryWindow(result.Return, operation)
			} else {
				expect(result.ValueHash == put.Hash, "returns another value")
				if result.Version != version {
					expect(result.Version > version && mayBeRenewed, "returns a replaced version, or one that no renewal can have created")
					window, appliedCount = unresolvedWindow, appliedCount+1
				}
			}
			version = result.Version
		}
	}
}
