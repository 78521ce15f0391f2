package clocks

// reference is the accepted clock without the small steps that it has followed against the gateways. Their errors are
// measured from it, so that those steps cannot make right gateways count as wrong, and add up over elections.
// Like the anchor, it follows the accepted clock at the rate of drift.
type reference struct {
	referenceOffsetMs int64
	// referenceStartMs is what the accepted clock showed when the reference was set.
	referenceStartMs int64
}

// resetReference makes the accepted clock the reference.
func (l *Leader) resetReference() { l.reference = reference{l.accepted.OffsetMs, l.getAcceptedMs()} }

// startReference follows the measurement of an outage. The gateways that agree show which part of it was a step.
func (l *Leader) startReference() {
	l.resetReference()
	var leadsMs []int64
	for _, timesMs := range l.interpretSamples(l.readGatewayTimes()) {
		leadMs := timesMs[0] - l.getAcceptedMs()
		if otherMs := timesMs[len(timesMs)-1] - l.getAcceptedMs(); abs(otherMs) < abs(leadMs) {
			leadMs = otherMs
		}
		if isWithin(leadMs, MaxErrorMs) {
			leadsMs = append(leadsMs, leadMs)
		}
	}
	if len(leadsMs) > 0 {
		lowerMs, upperMs := findMedians(leadsMs)
		l.referenceOffsetMs += min(max(0, lowerMs), upperMs)
	}
}

// getReferenceLeadMs returns how far the reference is ahead of the accepted clock.
func (l *Leader) getReferenceLeadMs() int64 { return l.referenceOffsetMs - l.accepted.OffsetMs }

// measureGatewayError omits the part of a gateway's lead over the accepted clock that the group's own steps explain,
// unless that clock has stepped too.
func (l *Leader) measureGatewayError(nodeID uint32, leadMs int64) (errorMs int64, isSteady bool) {
	if !l.node.isSteadySince(nodeID, l.referenceStartMs+leadMs+MaxErrorMs) {
		return leadMs, false
	}
	referenceLeadMs := l.getReferenceLeadMs()
	return leadMs - min(max(leadMs, min(0, referenceLeadMs)), max(0, referenceLeadMs)), true
}

// addsToSmallSteps reports that a step would take the accepted clock too far from a reference that most gateways confirm.
func (l *Leader) addsToSmallSteps(stepMs int64) bool {
	leadMs := l.getReferenceLeadMs()
	return l.isSynchronized && !isWithin(stepMs-leadMs, MaxErrorMs) &&
		l.readGatewayTimes().countNearExcess(l.getAcceptedMs()+leadMs, MaxSkewMs) > 0
}
