package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/listedkey"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	getConcurrency    = 1024
	lookupBatchSize   = 256
	codeTenantDeleted = "tenant_deleted"
)

// partRun copies one part of a backup.
type partRun struct {
	backup   *Backup
	part     int
	cluster  Cluster
	index    *bodyIndex
	recent   *recentHashes
	uploader *uploader
	meter    *meter
	window   pipeline.Window

	// isRequested has the listed hashes whose get is in progress.
	isRequested map[body.Hash]bool
	chunks      *chunkWriter
	manifest    manifest
}

// scannedKey is a key on its way from the listing to the repository.
type scannedKey struct {
	head
	tenant     *client.Client
	listed     client.Entry
	listedHash body.Hash

	value                               []byte
	hasValue, isAbsent, isTenantDeleted bool
	// isStored means that the repository had the value at the listing.
	isStored bool
}

// Run copies one part of the backup that Start returned. After an interruption, another call lists the keys again
// and copies only the values that the repository lacks.
func (r *Repository) Run(ctx context.Context, cluster Cluster, id string, part int) (*Summary, error) {
	backup, err := r.readResumableBackup(ctx, id)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(backup.UnfinishedParts, part) {
		return nil, fmt.Errorf("part is %d, but the unfinished parts of backup %s are %v", part, id, backup.UnfinishedParts)
	}
	tenants, err := r.saveCatalog(ctx, cluster, backup)
	if err != nil {
		return nil, err
	}
	run := &partRun{backup: backup, part: part, cluster: cluster, meter: r.startMeter(), isRequested: map[body.Hash]bool{}}
	defer run.meter.stop()
	if run.index, err = r.buildIndex(ctx); err != nil {
		return nil, err
	}
	defer run.index.close()
	run.index.printDamage(run.meter)
	for _, listed := range run.index.packs {
		listed.isRetired = listed.isRetired || run.index.retirementErr != nil
	}
	run.recent = newRecentHashes(run.index)
	run.uploader = r.newUploader(ctx)
	run.chunks = &chunkWriter{index: run.index, uploader: r.newUploader(ctx)}
	if run.chunks.earlierChunks, err = r.findEarlierChunks(ctx, backup, part); err != nil {
		return nil, err
	}
	if err := cmp.Or(run.copyKeys(ctx, tenants), run.uploader.finish(), run.chunks.uploader.finish()); err != nil {
		return nil, err
	}
	omittedTenants, err := run.confirmOmissions(ctx, tenants)
	if err != nil {
		return nil, err
	}
	if err := r.checkPacks(ctx, slices.Concat(run.index.listObjects(false), run.uploader.packs, run.chunks.uploader.packs)); err != nil {
		return nil, err
	}
	run.manifest.Chunks, run.manifest.Catalog = run.chunks.chunks, backup.newerCatalog
	if err := r.createDocument(ctx, backup.getManifestName(part), run.manifest); err != nil {
		return nil, err
	}
	// Only a record that still exists has kept every prune from deleting what the manifest needs.
	if backup, err = r.readResumableBackup(ctx, id); err != nil {
		return nil, err
	}
	if slices.Contains(backup.UnfinishedParts, part) {
		return nil, fmt.Errorf("object %s was written, but the repository lacks it", backup.getManifestName(part))
	}
	summary := run.meter.buildSummary(id)
	summary.OmittedTenants = omittedTenants
	return &summary, nil
}

func (p *partRun) copyKeys(ctx context.Context, tenants []*wire.Tenant) error {
	keys := pipeline.ReadAhead(ctx, 2*client.MaxListLimit, func(ctx context.Context) iter.Seq2[*scannedKey, error] {
		return func(yield func(*scannedKey, error) bool) {
			for _, tenant := range tenants {
				if !p.scanTenant(ctx, tenant, yield) {
					return
				}
			}
		}
	})
	prepare := func(key *scannedKey) pipeline.Job[*scannedKey] { return p.prepareFetch(ctx, key) }
	for key, err := range pipeline.MapInOrder(ctx, p.markStored(ctx, keys), getConcurrency, prepare) {
		if err == nil {
			err = p.saveKey(ctx, key)
		}
		if err != nil {
			return err
		}
	}
	return p.chunks.finish(ctx)
}

// scanTenant yields the tenant's keys that belong to the part, and reports whether to continue.
func (p *partRun) scanTenant(ctx context.Context, scanned *wire.Tenant, yield func(*scannedKey, error) bool) bool {
	tenant := p.cluster.selectTenant(scanned.Id)
	for entry, err := range listEntries(ctx, tenant, client.ListOptions{}, p.meter) {
		switch {
		case hasErrorCode(err, codeTenantDeleted):
			return yield(&scannedKey{head: head{TenantID: scanned.Id}, isTenantDeleted: true}, nil)
		case err != nil:
			yield(nil, fmt.Errorf("list the keys of tenant %q: %w", scanned.Name, err))
			return false
		case (xxhash.Sum64String(entry.Key)^scanned.Id)%uint64(p.backup.PartCount) != uint64(p.part-1):
			continue
		}
		listed, err := convertEntry(scanned.Id, &entry)
		if !yield(&scannedKey{head: listed, tenant: tenant, listed: entry, listedHash: listed.Hash}, err) {
			return false
		}
	}
	return true
}

// markStored sets isStored concurrently, because each lookup in a large index reads the disk.
func (p *partRun) markStored(ctx context.Context, keys iter.Seq2[*scannedKey, error]) iter.Seq2[*scannedKey, error] {
	prepare := func(batch []*scannedKey) pipeline.Job[[]*scannedKey] {
		return pipeline.Job[[]*scannedKey]{Run: func() (_ []*scannedKey, err error) {
			for index := 0; err == nil && index < len(batch); index++ {
				batch[index].isStored, err = p.index.isStored(batch[index].Hash)
			}
			return batch, err
		}}
	}
	batches := groupElements(keys, lookupBatchSize, func(*scannedKey) int64 { return 1 })
	return flattenGroups(pipeline.MapInOrder(ctx, batches, storeConcurrency, prepare))
}

func (p *partRun) prepareFetch(ctx context.Context, key *scannedKey) pipeline.Job[*scannedKey] {
	key.isStored = key.isStored || p.recent.contains(key.Hash)
	if key.isStored || key.isTenantDeleted || p.isRequested[key.Hash] {
		return pipeline.Job[*scannedKey]{Run: func() (*scannedKey, error) { return key, nil }}
	}
	p.isRequested[key.Hash] = true
	p.meter.waitForRate(ctx, 1, key.Size)
	return pipeline.Job[*scannedKey]{SizeBytes: getRequestWeight(key.Size), Run: func() (*scannedKey, error) {
		return key, p.window.SendRequest(ctx, key.Size, func() error { return key.fetchValue(ctx) })
	}}
}

// fetchValue replaces the head if the key has changed since the listing.
func (k *scannedKey) fetchValue(ctx context.Context) error {
	item, err := listedkey.GetItem(ctx, k.tenant, k.listed)
	k.isAbsent, k.isTenantDeleted = errors.Is(err, client.ErrNotFound), hasErrorCode(err, codeTenantDeleted)
	switch {
	case k.isAbsent || k.isTenantDeleted:
		return nil
	case err != nil:
		return fmt.Errorf("get key %q of tenant %016x: %w", k.Key, k.TenantID, err)
	case item.Version != k.listed.Version || item.Hash != k.Hash.String():
		k.head, err = convertEntry(k.TenantID, &item.Entry)
	}
	k.value, k.hasValue = item.Value, true
	return err
}

func (p *partRun) saveKey(ctx context.Context, key *scannedKey) error {
	if key.isStored {
		return p.addHead(ctx, key.head)
	}
	delete(p.isRequested, key.listedHash)
	if key.isTenantDeleted && !slices.Contains(p.manifest.DeletedTenantIDs, key.TenantID) {
		p.manifest.DeletedTenantIDs = append(p.manifest.DeletedTenantIDs, key.TenantID)
		p.meter.printMessage("tenant %016x was deleted during the backup, which omits it", key.TenantID)
	}
	if key.isTenantDeleted || key.isAbsent {
		return nil
	}
	var err error
	if key.Hash != key.listedHash {
		key.isStored, err = p.index.isStored(key.Hash)
	}
	switch {
	case err != nil:
		return err
	case key.isStored || p.recent.contains(key.Hash):
	case key.hasValue:
		p.meter.countValue(len(key.value))
		if err := cmp.Or(p.uploader.addBody(key.Hash, key.value), p.recent.addHash(key.Hash)); err != nil {
			return err
		}
	default: // An earlier key was listed with the same value, but changed before its get.
		p.meter.waitForRate(ctx, 1, key.Size)
		if err := key.fetchValue(ctx); err != nil {
			return err
		}
		return p.saveKey(ctx, key)
	}
	return p.addHead(ctx, key.head)
}

func (p *partRun) addHead(ctx context.Context, added head) error {
	p.meter.keyCount.Add(1)
	p.manifest.KeyCount++
	p.manifest.ValueBytes += added.Size
	return p.chunks.addHead(ctx, added)
}
