package index

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

var clockSeedCount = flag.Uint64("clock-seed-count", 8, "seeds per fault class of TestExpiryFollowsTrueTime")

// clockFaultClass limits the wrong clocks of one phase. Outside these classes, half of the voters and half of the
// gateways are wrong at once, which no leader can distinguish from the opposite case.
type clockFaultClass string

const (
	// Any voters, and fewer than half of the running gateways.
	wrongVoters clockFaultClass = "wrong_voters"
	// Any gateways, and one voter of 3.
	wrongGateways clockFaultClass = "wrong_gateways"
	// No voter, and fewer than half of the running gateways. No request is refused, except for 30 s after downtime.
	wrongGatewayMinority clockFaultClass = "wrong_gateway_minority"
	// Any gateways, but each error starts under a synchronized leader. No request is refused, except after downtime.
	observedGatewayErrors clockFaultClass = "observed_gateway_errors"
)

var (
	clockFaultClasses = []clockFaultClass{wrongVoters, wrongGateways, wrongGatewayMinority, observedGatewayErrors}
	modelOffsets      = []time.Duration{4 * time.Second, 25 * time.Second, 40 * time.Second, 85 * time.Second, time.Hour}
	modelOutages      = []time.Duration{0, 3 * time.Second, 25 * time.Second, 40 * time.Second, 95 * time.Second, 2 * time.Hour}
	modelLifetimes    = []time.Duration{2 * time.Second, 10 * time.Second, 30 * time.Second, 70 * time.Second, 150 * time.Second, 50 * time.Minute}
)

type modelNode struct {
	offset    time.Duration
	isStopped bool
}

// modelReplica computes the medians from the clock of each voter.
type modelReplica struct {
	*testReplica
	voters *[3]modelNode
}

func (r modelReplica) ReadVoterClocks() map[uint32]int64 {
	timesMs := map[uint32]int64{}
	for index, voter := range r.voters {
		if !voter.isStopped {
			timesMs[uint32(index+1)] = r.runtime.now.Add(voter.offset).UnixMilli()
		}
	}
	return timesMs
}

func (r modelReplica) MedianTime() (lowerMs, upperMs int64, ok bool) {
	var timesMs []int64
	for _, timeMs := range r.ReadVoterClocks() {
		timesMs = append(timesMs, timeMs)
	}
	slices.Sort(timesMs)
	return timesMs[(len(timesMs)-1)/2], timesMs[len(timesMs)/2], true
}

// modelKey expires at trueExpiryMs. If its TTL started at an uncertain time, reportedExpiryMs may be later, and the key
// may be refused from earliestExpiryMs on.
type modelKey struct {
	name                                             string
	trueExpiryMs, reportedExpiryMs, earliestExpiryMs int64
}

// clockModel drives firstGroup. The harness's clock is the true time.
type clockModel struct {
	*harness
	random   *rand.Rand
	class    clockFaultClass
	voters   [3]modelNode
	gateways []modelNode
	keys     []modelKey
	// Refusals are failures from refusalDeadline on, unless it is zero.
	refusalDeadline time.Time
	// drift is the sum of the voters' small steps, which the group follows. It widens the tolerance of the checks.
	drift  time.Duration
	events []string
	// offsetAtStart is localOffset at the start of the leader's process.
	offsetAtStart time.Duration
	// suspendsLeader replaces each restart with a suspension of the machines, through which the term continues.
	suspendsLeader bool
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func newClockModel(t *testing.T, seed uint64) *clockModel {
	m := &clockModel{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0))}
	m.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel3} })
	m.gateways = make([]modelNode, chooseElement(m.random, []int{1, 1, 2, 3, 5}))
	m.service.getGroup(firstGroup).replica = modelReplica{m.replicas[firstGroup], &m.voters}
	m.replicas[secondGroup].status.IsServingLeader = false
	t.Cleanup(func() {
		if t.Failed() {
			m.recordEvent("failure")
			t.Log(strings.Join(m.events, "\n"))
		}
	})
	return m
}

func (m *clockModel) recordEvent(format string, arguments ...any) {
	m.events = append(m.events, fmt.Sprintf("%ds %s voters=%v gateways=%v accepted={%v}",
		m.getElapsedMs()/1000, fmt.Sprintf(format, arguments...), m.voters, m.gateways, m.getAcceptedClock()))
}

func (m *clockModel) getAcceptedClock() *wire.AcceptedClock {
	return m.service.getGroup(firstGroup).clock.leader.GetAcceptedClock()
}

func (m *clockModel) reportGatewayClocks() {
	for index, gateway := range m.gateways {
		if !gateway.isStopped {
			sample := &wire.GatewayClock{NodeId: firstGatewayID + uint32(index), UnixMs: m.runtime.now.Add(gateway.offset).UnixMilli()}
			m.service.Commit(&wire.CommitRequest{GatewayClock: sample}, func(*wire.CommitResponse, error) {})
		}
	}
}

func (m *clockModel) checkRefusal(name string) {
	require.True(m.t, m.refusalDeadline.IsZero() || m.runtime.now.Before(m.refusalDeadline), "at %ds, key=%s is refused", m.getElapsedMs()/1000, name)
}

func (m *clockModel) getToleranceMs() int64 { return clocks.MaxErrorMs + m.drift.Abs().Milliseconds() }

func (m *clockModel) checkLiveness(key modelKey, isLive bool) {
	nowMs := m.runtime.now.UnixMilli()
	if isLive {
		require.Less(m.t, nowMs, key.trueExpiryMs+m.getToleranceMs(), "at %ds, key=%s is live after its expiry", m.getElapsedMs()/1000, key.name)
	} else {
		require.GreaterOrEqual(m.t, nowMs, key.trueExpiryMs-m.getToleranceMs(), "at %ds, key=%s is absent before its expiry", m.getElapsedMs()/1000, key.name)
	}
}

// commitExpiry gives write a TTL or an expires_at.
func (m *clockModel) commitExpiry(name string, write *wire.Write) (modelKey, wire.WriteStatus) {
	lifetime := chooseElement(m.random, modelLifetimes) + m.drift.Abs() // A put with a past expires_at is invalid.
	expiryMs := m.runtime.now.Add(lifetime).UnixMilli()
	if m.random.IntN(2) == 0 {
		write.TtlMs = lifetime.Milliseconds()
	} else {
		write.ExpiresAtMs = expiryMs
	}
	result := m.startCommit(firstGroup, write).waitForResponse().Results[0]
	if result.Status == notOwned {
		m.checkRefusal(name)
	} else if result.Status != preconditionFailed {
		require.Equal(m.t, committed, result.Status, "key=%s", name)
		require.GreaterOrEqual(m.t, result.ExpiresAtMs, expiryMs-m.getToleranceMs(), "at %ds, key=%s got an early expires_at", m.getElapsedMs()/1000, name)
	}
	key := modelKey{name: name, trueExpiryMs: expiryMs, reportedExpiryMs: result.ExpiresAtMs}
	if result.Status == committed {
		heads, _, err := m.replicas[firstGroup].machine.ReadHeads([][]byte{write.Key}, false)
		require.NoError(m.t, err)
		key.earliestExpiryMs = store.ParseExpiry(heads[0]).EarliestExpiryMs
	}
	if key.earliestExpiryMs != 0 && key.reportedExpiryMs-key.earliestExpiryMs > m.getToleranceMs() {
		m.checkRefusal(name) // Only a state that permits refusals may cause later ones.
		require.False(m.t, m.areClocksCorrect(), "at %ds, key=%s got an earliest expiry", m.getElapsedMs()/1000, name)
	}
	return key, result.Status
}

// areClocksCorrect is false with a stopped node, whose last sample may be wrong.
func (m *clockModel) areClocksCorrect() bool {
	return !slices.ContainsFunc(slices.Concat(m.voters[:], m.gateways), func(node modelNode) bool { return node != modelNode{} })
}

func (m *clockModel) mayBeUndecided(key modelKey) bool {
	nowMs := m.runtime.now.UnixMilli()
	return nowMs >= key.trueExpiryMs && key.reportedExpiryMs != key.trueExpiryMs || store.IsExpired(key.earliestExpiryMs, nowMs+m.getToleranceMs())
}

// sendRequests reads every key, renews one and puts one.
func (m *clockModel) sendRequests() {
	m.keys = slices.DeleteFunc(m.keys, func(key modelKey) bool {
		response := m.startLookup(firstGroup, key.name).waitForResponse()
		if len(response.UnownedIndexes) > 0 {
			if !m.mayBeUndecided(key) {
				m.checkRefusal(key.name)
			}
			return false
		}
		m.checkLiveness(key, len(response.Heads[0]) > 0)
		return len(response.Heads[0]) == 0
	})
	if len(m.keys) > 0 {
		key := &m.keys[m.random.IntN(len(m.keys))]
		renewal := m.newDelete(key.name)
		renewal.IsExpiryUpdate, renewal.Condition = true, &wire.Condition{MustExist: true}
		if key.reportedExpiryMs == key.trueExpiryMs && key.earliestExpiryMs == 0 {
			if renewed, status := m.commitExpiry(key.name, renewal); status != notOwned {
				if m.checkLiveness(*key, status == committed); status == committed {
					*key = renewed
				}
			}
		}
	}
	name := fmt.Sprintf("put-at-%ds-%d", m.getElapsedMs()/1000, m.requestCount)
	if key, status := m.commitExpiry(name, m.newPut(name, name)); status == committed {
		m.keys = append(m.keys, key)
	}
	m.putKeys("permanent")
}

func (m *clockModel) isAnyGatewayRunning() bool {
	return slices.ContainsFunc(m.gateways, func(gateway modelNode) bool { return !gateway.isStopped })
}

// runFor sends requests only while a gateway runs.
func (m *clockModel) runFor(duration time.Duration) {
	for end := m.runtime.now.Add(duration); m.runtime.now.Before(end); m.advanceClock(min(end.Sub(m.runtime.now), gatewayReportInterval)) {
		if m.isAnyGatewayRunning() {
			m.reportGatewayClocks()
			m.sendRequests()
		}
	}
}

func (m *clockModel) drawOffset() time.Duration {
	return chooseElement(m.random, modelOffsets) * time.Duration(m.random.IntN(3)-1)
}

// changeClocks draws a new state of the nodes within m.class.
func (m *clockModel) changeClocks(isLeaderless bool) {
	previousLeaderOffset, offset := m.voters[0].offset, m.drawOffset()
	switch m.class {
	case wrongVoters:
		for index := range m.voters {
			m.voters[index].offset = chooseElement(m.random, []time.Duration{offset, offset, offset, m.voters[index].offset, m.drawOffset()})
		}
	case wrongGateways:
		m.voters[1].offset = offset
	}
	if m.class == wrongVoters || m.class == wrongGateways {
		m.voters[2].isStopped = m.random.IntN(4) == 0
	}
	m.localOffset += m.voters[0].offset - previousLeaderOffset

	wrongCount := (len(m.gateways) - 1) / 2
	if m.class == wrongGateways || m.class == observedGatewayErrors && !isLeaderless {
		wrongCount = len(m.gateways)
	}
	for index := range wrongCount {
		if m.class != observedGatewayErrors || wrongCount == len(m.gateways) {
			m.gateways[index].offset = chooseElement(m.random, []time.Duration{offset, m.drawOffset()})
		}
	}
	areStopped := m.random.IntN(5) == 0 && (m.class == wrongVoters || m.class == wrongGateways)
	for index := range m.gateways {
		m.gateways[index].isStopped = areStopped || m.class != observedGatewayErrors && index < wrongCount && m.random.IntN(4) == 0
	}
	m.recordEvent("change")
}

func (m *clockModel) replaceLeader() {
	outage, isRestart := chooseElement(m.random, modelOutages), m.random.IntN(2) == 0
	m.recordEvent("outage=%s is_restart=%t", outage, isRestart)
	isDowntime := outage > time.Minute || m.runtime.now.Before(m.refusalDeadline)
	isSuspension := m.suspendsLeader && isRestart && outage > 0
	m.replicas[firstGroup].status.IsServingLeader = false
	m.advanceClock(outage)
	if m.random.IntN(2) == 0 {
		m.changeClocks(true)
	}
	switch {
	case isSuspension:
		m.stoppedTime, m.suspendedTime = m.stoppedTime+outage, m.suspendedTime+outage
	case isRestart:
		m.restartNodeClocks()
		m.offsetAtStart = m.localOffset
	default:
		m.reportGatewayClocks()
	}
	m.replicas[firstGroup].status.IsServingLeader = true
	if !isSuspension {
		m.startTerm(firstGroup)
	}
	m.service.getGroup(firstGroup).maintainer.task.Schedule(0)
	m.advanceClock(0)

	deadline := m.refusalDeadline
	if isRestart && m.isAnyGatewayRunning() { // These requests precede the gateways' reports.
		m.refusalDeadline = time.Time{}
		m.sendRequests()
	}
	if m.refusalDeadline = deadline; isDowntime && m.class == observedGatewayErrors {
		m.refusalDeadline = time.Time{}
	} else if isDowntime && !deadline.IsZero() {
		m.refusalDeadline = m.runtime.now.Add(clocks.DowntimeDelayMs*time.Millisecond + 2*maintenanceInterval)
	}
}

// runPhase injects faults of class, corrects all clocks, and requires the refusals to end.
func (m *clockModel) runPhase(class clockFaultClass) {
	m.class, m.refusalDeadline = class, time.Time{}
	if class == wrongGatewayMinority || class == observedGatewayErrors {
		m.refusalDeadline = m.runtime.now
	}
	m.localOffset = m.offsetAtStart // After a local step, downtime is accepted later.
	m.recordEvent("class=%s", class)
	m.runFor(2 * gatewayReportInterval)
	for range 6 {
		if m.random.IntN(2) == 0 {
			m.changeClocks(false)
		} else {
			m.replaceLeader()
		}
		m.runFor(chooseElement(m.random, []time.Duration{2 * time.Second, 12 * time.Second, 45 * time.Second}))
	}
	m.correctClocks()
}

// correctClocks requires the refusals to end.
func (m *clockModel) correctClocks() {
	m.localOffset -= m.voters[0].offset
	clear(m.voters[:])
	clear(m.gateways)
	m.recordEvent("correction")
	m.refusalDeadline = time.Time{}
	for end := m.runtime.now.Add(stepDelay + gatewayReportInterval); m.runtime.now.Before(end); {
		if m.runFor(gatewayReportInterval); m.getAcceptedClock().PendingStep == nil {
			break
		}
	}
	m.refusalDeadline = m.runtime.now
	m.runFor(2 * gatewayReportInterval)
	require.Equal(m.t, &wire.ClockReport{}, m.getClockReport())
}

// setSharedOffset sets the clocks of all voters, and of the first gatewayCount gateways.
func (m *clockModel) setSharedOffset(offset time.Duration, gatewayCount int) {
	m.voters = [3]modelNode{{offset: offset}, {offset: offset}, {offset: offset}}
	for index := range gatewayCount {
		m.gateways[index].offset = offset
	}
	m.recordEvent("change")
}

func (m *clockModel) restartVoters(outage time.Duration) {
	m.recordEvent("outage=%s is_restart=true", outage)
	m.stopLeader(outage)
	m.restartNodeClocks()
	m.offsetAtStart = m.localOffset
}

// accumulateDrift moves the group's time 3 s from the right gateways. It returns how many gateways, a minority, share
// the voters' clock.
func (m *clockModel) accumulateDrift() int {
	step, sharingCount := chooseElement(m.random, []time.Duration{time.Second, -time.Second}), m.random.IntN((len(m.gateways)+1)/2)
	for range 3 {
		m.restartVoters(0)
		m.runFor(gatewayReportInterval)
		m.drift += step
		m.setSharedOffset(m.drift, sharingCount)
		m.runFor(2 * gatewayReportInterval)
	}
	return sharingCount
}

// runSmallSteps starts the voters with any common clock after a drift.
func (m *clockModel) runSmallSteps() {
	sharingCount := m.accumulateDrift()
	m.setSharedOffset(m.drift+m.drawOffset(), sharingCount)
	m.restartVoters(chooseElement(m.random, modelOutages))
	m.runFor(45 * time.Second)
	m.correctClocks()
}

// runCorrectedGateways corrects half or more of the gateways during an outage, after which all other clocks are a day ahead.
func (m *clockModel) runCorrectedGateways() {
	sharingCount := len(m.gateways) / 2
	for index := sharingCount; index < len(m.gateways); index++ {
		m.gateways[index].offset = m.drawOffset()
	}
	m.runFor(2 * gatewayReportInterval)
	clear(m.gateways)
	m.setSharedOffset(day, sharingCount)
	m.restartVoters(chooseElement(m.random, modelOutages))
	m.runFor(45 * time.Second)
	m.correctClocks()
}

func TestExpiryFollowsTrueTime(t *testing.T) {
	for name, runFirstPhase := range map[string]func(*clockModel){
		"small_steps": (*clockModel).runSmallSteps, "corrected_gateways": (*clockModel).runCorrectedGateways,
		"wrong_voters_after_drift": func(m *clockModel) {
			m.accumulateDrift()
			m.runPhase(wrongVoters)
		},
		"suspensions": func(m *clockModel) {
			m.suspendsLeader = true
			m.runPhase(chooseElement(m.random, clockFaultClasses))
		},
	} {
		for seed := range *clockSeedCount {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				m := newClockModel(t, seed)
				runFirstPhase(m)
				m.runPhase(chooseElement(m.random, clockFaultClasses))
			})
		}
	}
	for _, class := range clockFaultClasses {
		for seed := range *clockSeedCount {
			t.Run(fmt.Sprintf("%s/%d", class, seed), func(t *testing.T) {
				t.Parallel()
				m := newClockModel(t, seed)
				m.runPhase(class)
				m.runPhase(chooseElement(m.random, clockFaultClasses))
			})
		}
	}
}

// With these seeds, the one gateway that matched the group's small steps goes wrong, and the right ones must outvote it.
func TestRightGatewaysOutvoteOneThatSharedTheSmallSteps(t *testing.T) {
	for _, seed := range []uint64{93, 352, 529, 532, 660} {
		m := newClockModel(t, seed)
		m.accumulateDrift()
		m.runPhase(wrongVoters)
	}
}

// A slow drift, unlike steps, makes the right gateways count as wrong. The one that drifted along then goes wrong.
func TestGatewaysThatSeemWrongAfterADriftStillDissent(t *testing.T) {
	m := newClockModel(t, 0)
	m.gateways = make([]modelNode, 3)
	for range 6 {
		m.runFor(2 * gatewayReportInterval)
		m.advanceClock(10 * time.Minute)
		m.drift += 500 * time.Millisecond
		m.setSharedOffset(m.drift, 1)
	}
	m.runFor(time.Minute)
	require.Equal(t, []uint32{firstGatewayID + 1, firstGatewayID + 2}, m.getAcceptedClock().WrongNodeIds)

	m.setSharedOffset(time.Hour, 0)
	m.gateways[0].offset = 40 * time.Second
	m.restartVoters(3 * time.Second)
	m.runFor(45 * time.Second)
	m.correctClocks()
}

// After the small steps, the right gateway's time precedes the start of a short outage.
func TestRightGatewayDisputesAJumpAfterSmallSteps(t *testing.T) {
	for _, outage := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second} {
		m := newClockModel(t, 0)
		m.gateways = make([]modelNode, 1)
		for range 3 {
			m.restartVoters(0)
			m.runFor(gatewayReportInterval)
			m.drift += time.Second
			m.setSharedOffset(m.drift, 0)
			m.runFor(2 * gatewayReportInterval)
		}
		m.setSharedOffset(-40*time.Second, 0) // The log gets the last small step only with another change.
		m.runFor(2 * gatewayReportInterval)
		m.sendRequests() // The next leader loses no elapsed time.
		m.setSharedOffset(40*time.Second, 0)
		m.restartVoters(outage)
		m.runFor(45 * time.Second)
		m.correctClocks()
	}
}
