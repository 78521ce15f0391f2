package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/checkpoint"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
)

const (
	// A put waits for two group commits, so its throughput needs more concurrency than that of a get.
	putConcurrency   = 4096
	maxBatchBytes    = 8 << 20
	maxBatchKeyCount = 1024
)

// RestoreOptions select what to restore, and how.
type RestoreOptions struct {
	// BackupID is empty for the newest complete backup.
	BackupID string
	// Tenant is empty for all tenants. Prefix and TargetTenant, its name in the cluster, require it.
	Tenant, Prefix, TargetTenant string
	// IsOverwrite replaces keys that exist with other content.
	IsOverwrite bool
	// IsMerge permits writing to a tenant that has only the name of the saved one.
	IsMerge                             bool
	RestoresTokens, RestoresAdminTokens bool
	// IsRestart discards the progress of an incomplete run, and PutsUnknown repeats its puts with an unknown outcome.
	IsRestart, PutsUnknown bool
	// Part, from 1 to PartCount, selects this process's share of the keys.
	Part, PartCount int
}

func (o *RestoreOptions) validate() error {
	if o.Tenant == "" && o.Prefix+o.TargetTenant != "" {
		return errors.New("--prefix and --into require --tenant")
	}
	if o.Part < 1 || o.Part > o.PartCount {
		return fmt.Errorf("part is %d; expected 1 to parts, which is %d", o.Part, o.PartCount)
	}
	if (o.PartCount > 1 || o.Prefix != "") && (o.RestoresTokens || o.RestoresAdminTokens) {
		return errors.New("with --parts or --prefix, a restored token could find keys absent; " +
			"restore tokens in a last run without --parts and --prefix")
	}
	if o.PartCount > 1 && o.BackupID == "" {
		return errors.New("--parts requires the backup's id, so that all parts restore the same backup")
	}
	return nil
}

// RestoreSummary also counts the keys that were not written.
type RestoreSummary struct {
	Summary
	// UnchangedCount keys already had the saved content, and KeptCount keys have other content.
	UnchangedCount int64 `json:"unchanged_count"`
	KeptCount      int64 `json:"kept_count"`
	ExpiredCount   int64 `json:"expired_count"`
}

type restoreRun struct {
	RestoreOptions
	repository       *Repository
	cluster          Cluster
	targetIDs        map[uint64]uint64
	index            *bodyIndex
	tenantNames      map[uint64]string // in the cluster, by saved id
	lost             lostBodies
	meter            *meter
	summary          RestoreSummary
	clusterID        string
	checkpoint       *checkpoint.Checkpoint
	hasCreatedTenant bool
	// changedCount and unknownCount count the keys that were not put because of an earlier run.
	changedCount, unknownCount int64
}

type plannedPut struct {
	head
	tenant *client.Client
	// replacedVersion is nil if the key is absent.
	replacedVersion *uint64
	// isRepair means that the key has the saved content, whose copies may be lost. Such a put undoes no write.
	isRepair bool
	// index is that in the checkpoint. skippedRanges are the indexes since the previous put that need none.
	index         int64
	skippedRanges []indexRange

	isExpired bool
	value     []byte
	hasValue  bool
	isEqual   bool
	err       error
}

// Restore writes the keys of a backup to cluster with conditional puts. It deletes nothing, and a call that
// continues an incomplete one repeats no put that may have taken effect.
func (r *Repository) Restore(ctx context.Context, cluster Cluster, options RestoreOptions) (*RestoreSummary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	backup, err := r.findComplete(ctx, options.BackupID)
	if err != nil {
		return nil, err
	}
	run := &restoreRun{RestoreOptions: options, repository: r, cluster: cluster, meter: r.startMeter()}
	defer run.meter.stop()
	if run.targetIDs, err = run.restoreCatalog(ctx, backup); err != nil {
		return nil, err
	}
	if run.index, err = r.buildIndex(ctx); err != nil {
		return nil, err
	}
	defer run.index.close()
	run.index.printDamage(run.meter)
	backup.reportDamage(run.meter)
	if err := run.findLostBodies(ctx); err != nil {
		return nil, err
	}
	if err := run.openCheckpoint(backup); err != nil {
		return nil, err
	}
	if err := run.restoreAndCheck(ctx, backup); err != nil {
		return nil, errors.Join(err, run.checkpoint.Close())
	}
	run.summary.Summary = run.meter.buildSummary(backup.ID)
	return &run.summary, errors.Join(run.checkpoint.Remove(), run.checkSelection(ctx, backup))
}

func (r *restoreRun) restoreAndCheck(ctx context.Context, backup *Backup) error {
	if err := r.restoreKeys(ctx, backup); err != nil {
		return err
	}
	err := r.checkWithheldKeys()
	if count := r.meter.failureCount.Load(); count > 0 {
		err = errors.Join(fmt.Errorf("the restore is incomplete, with %d failures and %d restored keys, and restored no token; "+
			"if a prune ran meanwhile, repeat it", count, r.meter.valueCount.Load()), err)
	}
	if err != nil {
		return err
	}
	return r.restoreTokens(ctx, backup)
}

func (r *restoreRun) restoreKeys(ctx context.Context, backup *Backup) error {
	prepareRead := func(batch []*plannedPut) pipeline.Job[[]*plannedPut] {
		job := pipeline.Job[[]*plannedPut]{Run: func() ([]*plannedPut, error) { return batch, r.loadValues(ctx, batch) }}
		for _, put := range batch {
			job.SizeBytes += put.Size
		}
		return job
	}
	batches := groupElements(flattenGroups(r.planChunks(ctx, backup)), maxBatchBytes, func(put *plannedPut) int64 {
		return max(put.Size, maxBatchBytes/maxBatchKeyCount)
	})
	loaded := flattenGroups(pipeline.MapInOrder(ctx, batches, storeConcurrency, prepareRead))
	var window pipeline.Window
	preparePut := func(put *plannedPut) pipeline.Job[*plannedPut] {
		r.meter.waitForRate(ctx, 1, put.Size)
		startErr := r.startPut(put)
		return pipeline.Job[*plannedPut]{SizeBytes: getRequestWeight(put.Size), Run: func() (*plannedPut, error) {
			if startErr != nil {
				return nil, startErr
			}
			// A put that was abandoned would have an unknown outcome, so those in flight run to their end.
			put.err = window.SendRequest(ctx, put.Size, func() error { return r.sendOnce(context.WithoutCancel(ctx), put) })
			put.value = nil // The plan of the chunk outlives the put.
			return put, nil
		}}
	}
	for put, err := range pipeline.MapInOrder(ctx, loaded, putConcurrency, preparePut) {
		if err == nil {
			err = r.recordOutcome(put)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// planChunks yields the puts of each chunk of this part.
func (r *restoreRun) planChunks(ctx context.Context, backup *Backup) iter.Seq2[[]*plannedPut, error] {
	return func(yield func([]*plannedPut, error) bool) {
		var firstIndex int64
		var skipped []indexRange
		for index, source := range backup.chunks {
			if !r.isOwnChunk(index) || !r.hasSelectedTenant(source) {
				continue
			}
			heads, err := r.readSelectedHeads(ctx, source)
			if errors.Is(err, errUndecodable) {
				r.meter.reportFailure("up to %d keys were not restored: %v", maxChunkHeadCount, err)
				firstIndex += maxChunkHeadCount
				continue
			}
			var puts []*plannedPut
			if err == nil {
				puts, err = r.planChunk(ctx, source, heads)
			}
			if skipped = assignIndexes(puts, heads, firstIndex, skipped); !yield(puts, err) {
				return
			}
			firstIndex += maxChunkHeadCount
		}
	}
}

func (r *restoreRun) planChunk(ctx context.Context, source chunk, heads []head) ([]*plannedPut, error) {
	r.meter.keyCount.Add(int64(len(heads)))
	var puts []*plannedPut
	for len(heads) > 0 {
		tenantID, listing := heads[0].TenantID, client.ListOptions{Prefix: r.Prefix}
		count := slices.IndexFunc(heads, func(saved head) bool { return saved.TenantID != tenantID })
		if count < 0 {
			count = len(heads)
		}
		if tenantID == source.FirstTenantID {
			listing.StartAfter = source.StartAfter
		}
		planned, err := r.planTenant(ctx, heads[:count], listing)
		if err != nil {
			return nil, fmt.Errorf("list the keys of tenant %016x: %w", r.targetIDs[tenantID], err)
		}
		puts, heads = append(puts, planned...), heads[count:]
	}
	return puts, nil
}

// planTenant compares heads, which are of one tenant, with the cluster's.
func (r *restoreRun) planTenant(ctx context.Context, heads []head, listing client.ListOptions) (puts []*plannedPut, err error) {
	tenant := r.cluster.selectTenant(r.targetIDs[heads[0].TenantID])
	getNext, stop := iter.Pull2(listEntries(ctx, tenant, listing, r.meter))
	defer stop()
	var equal []*plannedPut
	current, err, hasCurrent := getNext()
	for _, saved := range heads {
		for err == nil && hasCurrent && current.Key < saved.Key {
			current, err, hasCurrent = getNext()
		}
		switch isEqual := current.Key == saved.Key && hasSameContent(saved, &current); {
		case err != nil:
			return nil, err
		case current.Key != saved.Key:
			puts = append(puts, &plannedPut{head: saved, tenant: tenant})
		case isEqual && !r.lost.mayContain(current.Hash):
			equal = append(equal, &plannedPut{head: saved, tenant: tenant, replacedVersion: new(current.Version), isRepair: true})
		case isEqual || r.IsOverwrite:
			puts = append(puts, &plannedPut{head: saved, tenant: tenant, replacedVersion: new(current.Version), isRepair: isEqual})
		default:
			r.summary.KeptCount++
		}
	}
	unreadable, err := r.selectUnreadable(ctx, equal)
	r.summary.UnchangedCount += int64(len(equal) - len(unreadable))
	return append(puts, unreadable...), err
}

func hasSameContent(saved head, entry *client.Entry) bool {
	current, err := convertEntry(saved.TenantID, entry)
	if err == nil && current.Metadata != saved.Metadata {
		saved.Metadata, err = client.EncodeMetadata([]byte(saved.Metadata)) // as an earlier restore has put it
	}
	return err == nil && current == saved
}

func (r *restoreRun) loadValues(ctx context.Context, batch []*plannedPut) error {
	hashes := make([]body.Hash, len(batch))
	for index, put := range batch {
		hashes[index] = put.Hash
	}
	values, err := r.index.readHashes(ctx, hashes)
	for _, put := range batch {
		put.value, put.hasValue = values[put.Hash]
	}
	return err
}

var errValueDamaged = errors.New("its value is missing or damaged in the repository")

// send takes options with only the fields for a repetition.
func (p *plannedPut) send(ctx context.Context, options client.PutOptions) error {
	if !p.hasValue {
		return errValueDamaged
	}
	options.ContentType, options.Metadata, options.ExpiresAt = p.ContentType, []byte(p.Metadata), p.ExpiresAt
	options.IfVersion, options.IfAbsent = p.replacedVersion, p.replacedVersion == nil
	_, err := p.tenant.Put(ctx, p.Key, p.value, &options)
	if errors.Is(err, client.ErrPreconditionFailed) && p.replacedVersion != nil { // The listed version may have expired or been deleted.
		p.replacedVersion, options.RetryToken = nil, ""
		return p.send(ctx, options)
	}
	if errors.Is(err, client.ErrPreconditionFailed) {
		return cmp.Or(p.compareConflict(ctx), err)
	}
	return err
}

// compareConflict sets isEqual if the put lost to an equal one, such as the last puts of an interrupted restore.
// It lists the key, because a get replaces an absent content type.
func (p *plannedPut) compareConflict(ctx context.Context) error {
	page, err := p.tenant.ListPage(ctx, client.ListOptions{Prefix: p.Key, PageSize: 1})
	p.isEqual = err == nil && len(page.Entries) > 0 && hasSameContent(p.head, &page.Entries[0])
	return err
}

func (r *restoreRun) recordOutcome(put *plannedPut) error {
	switch isUnknown := errors.Is(put.err, errEarlierPutUnknown); {
	case put.isExpired:
		r.summary.ExpiredCount++
	case isUnknown || errors.Is(put.err, errChangedAfterRestore):
		if isUnknown {
			r.unknownCount++
		} else {
			r.changedCount++
		}
		if isUnknown || r.changedCount <= maxReportedFailureCount {
			r.meter.printMessage("key %q of tenant %q was not put: %v", put.Key, r.tenantNames[put.TenantID], put.err)
		}
	case put.err == nil:
		r.meter.countValue(int(put.Size))
	case put.isEqual:
		r.summary.UnchangedCount++
	case errors.Is(put.err, client.ErrPreconditionFailed): // A client has written the key since the listing.
		r.summary.KeptCount++
	case hasErrorCode(put.err, "expires_at_invalid"): // The cluster's clock decides, not that of this machine.
		r.summary.ExpiredCount++
	case errors.Is(put.err, errValueDamaged) || errors.Is(put.err, client.ErrInvalid):
		r.meter.reportFailure("key %q of tenant %016x was not restored: %v", put.Key, r.targetIDs[put.TenantID], put.err)
	default:
		return fmt.Errorf("put key %q of tenant %016x: %w", put.Key, r.targetIDs[put.TenantID], put.err)
	}
	return nil
}
