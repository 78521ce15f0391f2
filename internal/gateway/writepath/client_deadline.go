package writepath

import (
	"bytes"
	"math"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/limits"
)

// A client sends one deadline with all attempts of a write, and the index keeps the result until then. So an attempt
// that was delayed for any time either gets that result or is refused.
//
// The client does not know its key's group, so it gets a deadline for all of its tenant's keys: DIGEST;GROUP=TIME;...
// Each TIME is that group's elapsed time at issue, and the write may take effect for getRetention from then. Gateways
// must therefore agree on getRetention. DIGEST identifies the tenant's routes, so one group at most accepts a key.
// It is followed by ;issued=EPOCH,UNIX_SECONDS. A group that has imported the key since the routes of EPOCH refuses the
// write. Only gateways of 33871786 read the time.

const (
	// noGroupID as a write's deadline group permits only a stored result.
	noGroupID = math.MaxUint32
	// maxIssueLead bounds how long a client can make the index keep a result. A gateway's estimate of an elapsed
	// time is ahead by at most its sample's age plus what a change of leader loses.
	maxIssueLead = 30 * time.Second
	// maxCallDuration is the longest retry timeout of the clients, plus their last attempt without its upload.
	maxCallDuration = 65 * time.Second
	issueLabel      = ";issued="
)

// The refusals after which a client needs a new deadline.
var (
	ErrDeadlineRequired = &apierror.Error{Kind: apierror.KindConflict, Code: "deadline_required",
		Message: "X-Write-Deadline does not cover this key, so no attempt with it takes effect; use the one in this response"}
	ErrDeadlineExpired = &apierror.Error{Kind: apierror.KindConflict, Code: "deadline_expired",
		Message: "X-Write-Deadline has passed, or the tenant's ranges have moved; this attempt had no effect, but earlier ones may have had"}
)

// deadlineState says what a client's deadline permits.
type deadlineState uint8

const (
	deadlineAbsent deadlineState = iota
	// deadlineUncovered is a deadline without the key's group, or the request for a first one.
	deadlineUncovered
	// deadlineIssued permits the write in groupID. That is 0 if the tenant's routes have changed since.
	deadlineIssued
)

// clientDeadline is the part of a client's deadline that applies to one key.
type clientDeadline struct {
	state       deadlineState
	groupID     uint32
	issuedAtMs  int64
	routesEpoch uint64 // at least 1 if groupID is set
	// Both count from issuedAtMs. retentionMs covers the lifetime of every attempt that has this deadline.
	lifetimeMs, retentionMs int64
	isBinding               bool // it is the limit of the current attempt, because the gateway's own is later
}

func (d *clientDeadline) isPresent() bool { return d.state != deadlineAbsent }

// getError returns the answer to a write that the deadline does not permit.
func (d *clientDeadline) getError() error {
	if d.state == deadlineUncovered {
		return ErrDeadlineRequired
	}
	return ErrDeadlineExpired
}

// IssueDeadline returns a deadline for the tenant's next writes. It omits groups whose time is unknown, and does not block.
func (s *Service) IssueDeadline(tenantID uint64) []byte {
	clusterMap, now := s.Maps.Get(), time.Now()
	routes := s.tenantRoutes.findRoutes(clusterMap, tenantID)
	text := strconv.AppendUint(nil, routes.digest, 16)
	text = strconv.AppendUint(append(text, issueLabel...), clusterMap.RoutesEpoch, 10)
	text = strconv.AppendInt(append(text, ','), now.Unix(), 10)
	for _, groupID := range routes.groupIDs {
		if elapsedMs, ok := s.index.ConvertTime(groupID, now); ok {
			text = strconv.AppendInt(appendGroupLabel(text, groupID), elapsedMs, 10)
		}
	}
	return text
}

// parseRoutesEpoch returns 0 for a deadline without one.
func parseRoutesEpoch(text []byte) uint64 {
	_, issueText, _ := bytes.Cut(text, []byte(issueLabel))
	issueText, _, _ = bytes.Cut(issueText, []byte(";"))
	epochText, _, _ := bytes.Cut(issueText, []byte(","))
	routesEpoch, err := strconv.ParseUint(string(epochText), 10, 64)
	if err != nil {
		return 0
	}
	return routesEpoch
}

// getRepeatedCallRetention covers a caller that repeats a client's call within idempotencyWindow of its failure.
// The second call takes a new deadline, possibly in its last attempt.
func getRepeatedCallRetention(valueSize int) time.Duration {
	firstCallDuration := maxCallDuration + limits.GetUploadTimeout(valueSize) - limits.GetUploadTimeout(0)
	return firstCallDuration + idempotencyWindow + maxCallDuration + getRetention(valueSize)
}

// setLifetime extends the deadline of a repeated call to the time until which the first call's result is retained.
// Gateways of 33871786 retain it for getRepeatedCallRetention from its commit, which may precede the time of issue.
func (d *clientDeadline) setLifetime(text []byte, valueSize int, isRepeatable bool) {
	d.lifetimeMs = getRetention(valueSize).Milliseconds()
	if d.retentionMs = d.lifetimeMs; !isRepeatable {
		return
	}
	d.retentionMs = (getRepeatedCallRetention(valueSize) - 2*maxIssueLead).Milliseconds()
	if bytes.HasSuffix(text, []byte(attribute.RepeatedCallSuffix)) {
		d.lifetimeMs = d.retentionMs
	}
}

func appendGroupLabel(text []byte, groupID uint32) []byte {
	return append(strconv.AppendUint(append(text, ';'), uint64(groupID), 10), '=')
}

// parseClientDeadline takes a result of IssueDeadline, "none", or an empty text.
func (s *Service) parseClientDeadline(text, indexKey []byte) (clientDeadline, error) {
	switch string(text) {
	case "":
		return clientDeadline{}, nil
	case "none":
		return clientDeadline{state: deadlineUncovered}, nil
	}
	clusterMap := s.Maps.Get()
	groupID := clusterMap.FindIndexGroup(indexKey)
	digestText, _, _ := bytes.Cut(text, []byte(";"))
	_, timeText, hasGroup := bytes.Cut(text, appendGroupLabel(make([]byte, 0, 16), groupID))
	timeText, _, _ = bytes.Cut(timeText, []byte(";"))
	digest, digestErr := strconv.ParseUint(string(digestText), 16, 64)
	issuedAtMs, timeErr := strconv.ParseUint(string(timeText), 10, 62)
	switch tenantID, _ := wire.SplitIndexKey(indexKey); {
	case digestErr != nil || hasGroup && timeErr != nil:
		return clientDeadline{}, apierror.Invalidf("deadline_invalid", "X-Write-Deadline is %.100q; expected none, or the value from a response", text)
	case digest != s.tenantRoutes.findRoutes(clusterMap, tenantID).digest:
		return clientDeadline{state: deadlineIssued}, nil
	case !hasGroup:
		return clientDeadline{state: deadlineUncovered}, nil
	}
	routesEpoch := parseRoutesEpoch(text) // Without one, the deadline precedes every recorded import.
	return clientDeadline{state: deadlineIssued, groupID: groupID, issuedAtMs: int64(issuedAtMs), routesEpoch: max(routesEpoch, 1)}, nil
}

// limitAttempt restricts command, which has the gateway's own deadline.
func (d *clientDeadline) limitAttempt(command *wire.Command) {
	if !d.isPresent() {
		return
	}
	deadline := command.Deadline
	if deadline.GroupId != d.groupID || d.issuedAtMs > deadline.ElapsedMs+maxIssueLead.Milliseconds() {
		deadline.GroupId, d.isBinding = noGroupID, true
		return
	}
	endMs := d.issuedAtMs + d.lifetimeMs
	command.Identity.KeepUntilMs = d.issuedAtMs + d.retentionMs
	deadline.ElapsedMs, d.isBinding = min(deadline.ElapsedMs, endMs), endMs <= deadline.ElapsedMs
}
