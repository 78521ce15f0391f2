package index

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

// entryBatch is the requests that share one log entry.
type entryBatch struct {
	committer *committer
	requests  []*pendingCommit
	byteCount int
}

func (b *entryBatch) proposeEntry() {
	g, count := b.committer.group, 0
	startedAt := g.service.options.Runtime.Now()
	for _, pending := range b.requests {
		count += len(pending.commands)
	}
	commands, keys := make([]*pendingCommand, 0, count), make([][]byte, 0, count)
	for _, pending := range b.requests {
		commands = append(commands, pending.commands...)
	}
	for _, command := range commands {
		for key := range command.IterateKeys {
			keys = append(keys, key)
		}
	}
	entry := g.buildCommandEntry(commands)
	g.load.recordWrites(keys)
	g.attachPreviousHeads(entry, keys, true)
	g.service.metrics.writeEntries.Inc()
	g.proposeCommands(entry, slices.ContainsFunc(commands, (*pendingCommand).hasTTL), func(result any, err error) {
		b.committer.finishProposal()
		if err != nil || count == 0 {
			b.finish(commitResult{}, err)
			return
		}
		g.service.options.Budget.RecordWrite(g.service.options.Runtime.Now().Sub(startedAt))
		outcomes, position := result.([]state.Outcome), g.getAppliedPosition()
		g.recordCommit(position, func() { b.finish(commitResult{outcomes, position}, nil) })
	})
	for _, command := range commands {
		pendingCommands.Put(command)
	}
}

// buildCommandEntry returns an entry in the form that the map's feature level permits.
func (g *group) buildCommandEntry(commands []*pendingCommand) *wire.IndexEntry {
	checker := certifier{groupID: g.id, clusterMap: g.service.options.Maps.Get(), verifier: g.service.options.Verifier}
	logged := make([]*wire.LoggedCommand, len(commands))
	for index, command := range commands {
		logged[index] = checker.logCommand(command)
	}
	if checker.clusterMap.HasFeatureLevel(release.FeatureLevel3) {
		return &wire.IndexEntry{Commands: logged}
	}
	entry := &wire.IndexEntry{Writes: make([]*wire.LoggedWrite, len(commands)), ReservesVersions: len(commands) > 0}
	for index, command := range commands {
		entry.Writes[index] = state.ConvertToLoggedWrite(&command.Command, logged[index])
	}
	return entry
}

// finish does not block.
func (b *entryBatch) finish(result commitResult, err error) {
	b.committer.mutex.Lock()
	b.committer.pendingBytes -= b.byteCount
	b.committer.mutex.Unlock()
	outcomes := result.outcomes
	for _, pending := range b.requests {
		if err != nil {
			pending.done(commitResult{}, err)
			continue
		}
		pending.done(commitResult{outcomes[:len(pending.commands)], result.position}, nil)
		outcomes = outcomes[len(pending.commands):]
	}
}

// propose stamps entry with the time and appends it to the log.
func (g *group) propose(entry *wire.IndexEntry, done func(result any, err error)) {
	g.proposeCommands(entry, false, done)
}

// proposeCommands is propose for an entry that may have commands, and among them one with a TTL.
func (g *group) proposeCommands(entry *wire.IndexEntry, hasTTL bool, done func(result any, err error)) {
	if err := g.stampEntry(entry, hasTTL); err != nil && len(entry.Commands)+len(entry.Writes) > 0 {
		done(nil, err)
		return
	}
	if level := g.service.options.Maps.Get().GetEntryFeatureLevel(); level > g.machine.GetSummary().Ownership.FeatureLevel {
		if entry.FeatureLevel = level; level >= release.FeatureLevel3 {
			entry.FingerprintKey = g.service.options.Verifier.DeriveFingerprintKey()
		}
	}
	g.replica.Propose(state.EncodeEntry(entry), func(result any, err error) { done(g.convertResult(result, err)) })
}

// attachPreviousHeads reads the heads of the entry's keys once, so that the replicas need not read them
// again. After a failure it attaches nothing, which is correct too. It may wait for I/O.
func (g *group) attachPreviousHeads(entry *wire.IndexEntry, keys [][]byte, shouldFillCache bool) {
	// A head that is newer than basis was modified after basis, so apply ignores it.
	heads, basis, err := g.machine.ReadHeads(keys, shouldFillCache)
	if err != nil {
		return
	}
	for index, head := range heads {
		heads[index] = head[:store.ParseHeadSummary(head).Length]
	}
	entry.BasisIndex, entry.PreviousHeads = basis.AppliedIndex, heads
}
