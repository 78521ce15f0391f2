package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestResumedLeaderReportsNoElapsedTimeBeforeItCommits(t *testing.T) {
	h := newHarness(t)
	h.advanceClock(time.Minute)
	require.Equal(t, h.getElapsedMs(), h.startCommit(firstGroup).waitForResponse().ElapsedMs)

	h.replicas[firstGroup].isApplyPaused = true
	h.runtime.now = h.runtime.now.Add(2 * time.Minute)
	require.Zero(t, h.startCommit(firstGroup).waitForResponse().ElapsedMs)
	require.Zero(t, h.startLookup(firstGroup, "key").waitForResponse().ElapsedMs)

	h.replicas[firstGroup].isApplyPaused = false
	h.runUntilIdle()
	require.Equal(t, h.getElapsedMs(), h.startCommit(firstGroup).waitForResponse().ElapsedMs)
}

func TestAbsentSourceIsTheResultOfEveryAttemptOfACopy(t *testing.T) {
	const sourceAbsent = wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT
	h := newHarness(t)
	newAttempts := func() (withSource, withoutSource *wire.Write) {
		withSource = h.newPut("key", "copied")
		withSource.IsCopy, withSource.Fingerprint = true, 1
		withoutSource = withSource.CloneVT()
		withoutSource.Hash, withoutSource.Receipts = nil, nil
		return withSource, withoutSource
	}
	withSource, withoutSource := newAttempts()
	version := h.requireStatus(committed, firstGroup, withSource).Version
	require.Equal(t, version, h.requireStatus(committed, firstGroup, withoutSource).Version)

	withSource, withoutSource = newAttempts()
	h.requireStatus(sourceAbsent, firstGroup, withoutSource)
	h.restart(firstGroup)
	h.requireStatus(sourceAbsent, firstGroup, withSource)
	require.Equal(t, version, h.getHead(firstGroup, "key").Version)

	upload := h.newPut("key", "uploaded")
	upload.RequestId, upload.Fingerprint = withSource.RequestId, 3
	version = h.requireStatus(committed, firstGroup, upload).Version
	h.requireStatus(sourceAbsent, firstGroup, withSource)
	require.Equal(t, version, h.requireStatus(committed, firstGroup, upload).Version)
}
