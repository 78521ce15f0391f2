package history

// counterValue is a value that an increment or a get has returned. An absent counter is 0.
type counterValue struct {
	Attempt
	operation *Operation
}

func (a *analysis) checkCounters(verdict *Verdict) {
	increments, values := map[tenantKey][]*Operation{}, map[tenantKey][]counterValue{}
	for _, operation := range a.history.Operations {
		if !isCounter(operation.Key) || operation.Kind == KindLocate {
			continue
		}
		key, result := tenantKey{operation.Tenant, operation.Key}, operation.GetResult()
		if operation.Kind == KindIncrement {
			increments[key] = append(increments[key], operation)
		}
		if result.Outcome.isDefinite() {
			values[key] = append(values[key], counterValue{result, operation})
		}
	}
	for key, returned := range values {
		for index, value := range returned {
			value.checkBits(verdict, increments[key])
			for _, other := range returned[:index] {
				verdict.expect(value.canPrecede(other) || other.canPrecede(value), "no order has both\n%s\n%s", value.operation, other.operation)
			}
		}
	}
}

// checkBits expects every increment that had succeeded, and none that was refused or had not been sent.
func (v counterValue) checkBits(verdict *Verdict, increments []*Operation) {
	var required, possible int64
	for _, increment := range increments {
		result := increment.GetResult()
		if result.Outcome == OutcomeOK && (result.Return < v.Call || increment == v.operation) {
			required |= increment.Increment
		}
		if result.Outcome != OutcomeRejected && result.Call <= v.Return {
			possible |= increment.Increment
		}
	}
	verdict.expect(required&^v.Number == 0 && v.Number&^possible == 0, "the value lacks %#x and has the unexpected %#x: %s",
		required&^v.Number, v.Number&^possible, v.operation)
}

// canPrecede reports whether later may have started from the value v, or from one that followed it.
func (v counterValue) canPrecede(later counterValue) bool {
	start := later.Number &^ later.operation.Increment
	return v.Number&^start == 0 && v.Call <= later.Return && v.Version <= later.Version && (v.Number == later.Number) == (v.Version == later.Version)
}

func (a *analysis) checkPast(verdict *Verdict) {
	type pastKey struct {
		tenantKey
		asOf int64
	}
	firstGets := map[pastKey]*Operation{}
	for _, get := range a.history.Operations {
		result := get.GetResult()
		if get.AsOf == 0 || get.Kind != KindGet || !result.Outcome.isDefinite() {
			continue
		}
		key := pastKey{tenantKey{get.Tenant, get.Key}, get.AsOf}
		if first := firstGets[key]; first == nil {
			firstGets[key] = get
		} else {
			verdict.expect(first.GetResult().Version == result.Version, "%s\ndiffers from\n%s", get, first)
		}
	}
}
