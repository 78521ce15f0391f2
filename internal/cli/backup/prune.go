package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// minNeededPercent of a pack must be needed, or its bodies move to a new one.
const minNeededPercent = 75

// ErrBusy means that a prune has deleted nothing, because of a backup or another prune, or that a prune has disturbed a verification.
var ErrBusy = errors.New("the repository is in use")

var errValuesDamaged = errors.New("missing or damaged values")

// PruneSummary is the result of a prune.
type PruneSummary struct {
	DeletedBackupIDs []string `json:"deleted_backup_ids"`
	FreedBytes       int64    `json:"freed_bytes"`
}

type pruneRun struct {
	*Repository
	kept, expired []*Backup
	// isNeeded has the names of the objects that the kept backups need, and neededPackCount counts the packs in it.
	isNeeded        map[string]bool
	neededPackCount int
	summary         PruneSummary
	// replacedRetirements is set if one of them is damaged. It may name any pack, so the prune keeps only those that it writes.
	replacedRetirements []string
	// copyBudget bounds the bytes that move out of sparse packs. minSkippedBytes, or 0, is the least that would compact another.
	copyBudget, minSkippedBytes int64
	isSkipped                   map[int]bool // by pack index
	// isFull is set if the compaction has filled the repository, and the run has deleted nothing.
	isFull bool
}

// Prune keeps the newest keepCount complete backups of each cluster, and deletes all that they do not need.
// It deletes nothing if a kept backup lacks a value.
func (r *Repository) Prune(ctx context.Context, keepCount int) (*PruneSummary, error) {
	if keepCount < 1 {
		return nil, fmt.Errorf("keep is %d; expected at least 1", keepCount)
	}
	run := r.newPruneRun(math.MaxInt64)
	err := run.prune(ctx, keepCount)
	if run.isFull {
		return r.pruneInSteps(ctx, keepCount, run.summary)
	}
	if err != nil {
		return nil, err
	}
	return &run.summary, nil
}

func (r *Repository) newPruneRun(copyBudget int64) *pruneRun {
	return &pruneRun{Repository: r, isNeeded: map[string]bool{}, isSkipped: map[int]bool{}, summary: PruneSummary{DeletedBackupIDs: []string{}}, copyBudget: copyBudget}
}

func (p *pruneRun) prune(ctx context.Context, keepCount int) (err error) {
	// A backup's record precedes its data, so the later listing of the records has the owner of each of these objects.
	data, dataErr := p.listDocuments(ctx, dataDirectory)
	temporary, temporaryErr := p.listDocuments(ctx, objectstore.TemporaryDirectory)
	if err := cmp.Or(dataErr, temporaryErr, p.selectBackups(ctx, keepCount)); err != nil {
		return err
	}
	meter := p.startMeter()
	defer meter.stop()
	index, err := p.buildIndex(ctx)
	if err != nil {
		return err
	}
	defer index.close()
	defer func() {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errBackupAbsent) || errors.Is(err, errValuesDamaged) {
			err = cmp.Or(p.checkOverlap(ctx, index), err)
		}
	}()
	if index.retirementErr != nil {
		p.replacedRetirements = index.retirements
	}
	index.printDamage(meter)
	for _, backup := range p.kept {
		p.markData(backup)
		if err := cmp.Or(index.markBodies(ctx, backup, meter), index.markDocuments(backup)); err != nil {
			return err
		}
	}
	if err := p.compactPacks(ctx, index, meter); err != nil {
		return err
	}
	if err := p.verifySkippedPacks(ctx, index, meter); err != nil {
		return err
	}
	if err := index.verifyBodies(ctx, p.listRemainingCopies(ctx, index), meter, discardBody); err != nil {
		return err
	}
	if count := meter.failureCount.Load(); count > 0 {
		return fmt.Errorf("nothing was deleted, because the backups to keep have %d %w; "+
			"run `certkv backup verify` on each, make a new backup, and delete those that stay damaged", count, errValuesDamaged)
	}
	return p.deleteUnneeded(ctx, index, slices.Concat(data, temporary))
}

// checkOverlap fails with ErrBusy if another process has changed the backups or packs, which explains an absent object.
func (p *pruneRun) checkOverlap(ctx context.Context, index *bodyIndex) error {
	ids, err := p.listIDs(ctx)
	if err != nil {
		return err
	}
	for _, backup := range slices.Concat(p.kept, p.expired) {
		if !slices.Contains(ids, backup.ID) {
			return fmt.Errorf("%w, probably by another prune: backup %s was deleted during the run", ErrBusy, backup.ID)
		}
	}
	if err := index.checkListing(ctx, p.isNeeded); err != nil {
		return fmt.Errorf("%w, probably by another prune: %w", ErrBusy, err)
	}
	return nil
}

// selectBackups lets an unfinished backup expire once its cluster has a newer complete one.
func (p *pruneRun) selectBackups(ctx context.Context, keepCount int) error {
	backups, err := p.List(ctx)
	if err != nil {
		return err
	}
	keptCounts := map[string]int{}
	for _, backup := range slices.Backward(backups) {
		switch keptCount := keptCounts[backup.ClusterID]; {
		case len(backup.Damage) > 0 && keptCount < keepCount:
			return fmt.Errorf("nothing was deleted: %s; to continue, delete backup %s", backup.Damage[0], backup.ID)
		case backup.isComplete() && keptCount < keepCount:
			keptCounts[backup.ClusterID]++
			p.kept = append(p.kept, backup)
		case keptCount == 0 && !backup.isCanceled:
			return fmt.Errorf("%w: backup %s is unfinished; wait for it, resume it or delete it", ErrBusy, backup.ID)
		default:
			p.expired = append(p.expired, backup)
		}
	}
	return nil
}

func (p *pruneRun) markData(backup *Backup) {
	p.isNeeded[backup.getCatalogName()], p.isNeeded[backup.getSecondCatalogName()] = true, true
	for part := 1; part <= backup.PartCount; part++ {
		p.isNeeded[backup.getManifestName(part)] = true
	}
}

func (p *pruneRun) markPack(name string) {
	p.isNeeded[name] = true
	p.neededPackCount++
}

// compactPacks copies the marked bodies out of sparse and retired packs, and marks the packs that remain.
func (p *pruneRun) compactPacks(ctx context.Context, index *bodyIndex, meter *meter) error {
	moved := func(yield func([]location, error) bool) {
		for locations, err := range index.listMarked {
			if err == nil {
				source := index.packs[locations[0].packIndex]
				neededBytes := sumSizes(locations) + int64(len(locations))*tableEntryBytes + hashBytes
				if !source.isRetired && len(p.replacedRetirements) == 0 && (neededBytes*100 >= source.Size*minNeededPercent || !p.tryChargeCopy(locations[0].packIndex, neededBytes)) {
					p.markPack(source.Name)
					continue
				}
			}
			if !yield(locations, err) {
				return
			}
		}
	}
	uploader := p.newUploader(ctx)
	err := index.verifyBodies(ctx, moved, meter, uploader.addBody)
	err = cmp.Or(err, uploader.finish())
	var createdNames []string
	for _, created := range uploader.packs {
		p.markPack(created.Name)
		createdNames = append(createdNames, created.Name)
	}
	p.summary.FreedBytes -= uploader.packBytes.Load()
	if p.isFull = errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT); p.isFull {
		_, retirementErr := p.retirePacks(ctx, createdNames) // The next step then deletes them, and regains their space.
		return errors.Join(err, retirementErr)
	}
	return err
}

// listRemainingCopies yields, for each pack to delete, the copies of its bodies in packs that remain.
func (p *pruneRun) listRemainingCopies(ctx context.Context, index *bodyIndex) iter.Seq2[[]location, error] {
	return func(yield func([]location, error) bool) {
		for packIndex, source := range index.packs {
			if !p.isNeeded[source.Name] && !yield(p.findRemainingCopies(ctx, index, packIndex)) {
				return
			}
		}
	}
}

func (p *pruneRun) findRemainingCopies(ctx context.Context, index *bodyIndex, packIndex int) (copies []location, err error) {
	locations, err := p.readTable(ctx, index.packs[packIndex], packIndex)
	for _, deleted := range locations {
		found, isFound, err := index.findBody(deleted.hash)
		if err != nil {
			return nil, err
		}
		if isFound && p.isNeeded[index.packs[found.packIndex].Name] {
			copies = append(copies, found)
		}
	}
	return copies, err
}

func (p *pruneRun) appendIfUnneeded(names []string, object objectstore.Object) []string {
	if p.isNeeded[object.Name] {
		return names
	}
	p.summary.FreedBytes += object.Size
	return append(names, object.Name)
}

func (p *pruneRun) deleteUnneeded(ctx context.Context, index *bodyIndex, data []objectstore.Object) error {
	var recordNames, packNames, dataNames, unreadableNames []string
	for _, backup := range p.expired {
		recordNames = append(recordNames, backup.getRecordName())
		p.summary.DeletedBackupIDs = append(p.summary.DeletedBackupIDs, backup.ID)
	}
	for _, listed := range index.packs {
		if listed.tableErr != nil { // It may have the only intact copy of a value.
			unreadableNames = append(unreadableNames, listed.Name)
		} else {
			packNames = p.appendIfUnneeded(packNames, listed.Object)
		}
	}
	if len(unreadableNames) > 0 { // They may be in a retirement that is deleted below.
		if _, err := p.retirePacks(ctx, unreadableNames); err != nil {
			return err
		}
	}
	for _, listed := range data {
		dataNames = p.appendIfUnneeded(dataNames, listed)
	}
	retirement, err := p.retirePacks(ctx, packNames)
	if err != nil {
		return err
	}
	if err := p.checkExclusion(ctx, retirement); err != nil {
		return errors.Join(err, p.store.Delete(ctx, retirement))
	}
	cancellations, err := p.cancelUnfinished(ctx, p.expired)
	if err != nil {
		return errors.Join(err, p.store.Delete(ctx, retirement))
	}
	// In this order, an interruption leaves no record without its data, and no pack without its retirement.
	for _, names := range [][]string{recordNames, dataNames, cancellations, packNames, index.retirements, {retirement}} {
		deletions, ctx := errgroup.WithContext(ctx)
		deletions.SetLimit(storeConcurrency)
		for _, name := range names {
			deletions.Go(func() error { return p.store.Delete(ctx, name) })
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// checkExclusion follows the retirement. A backup or a prune that it does not see will see the retirement.
func (p *pruneRun) checkExclusion(ctx context.Context, retirement string) error {
	ids, err := p.listIDs(ctx)
	if err != nil {
		return err
	}
	known := slices.Concat(p.kept, p.expired)
	for _, id := range ids {
		if !slices.ContainsFunc(known, func(backup *Backup) bool { return backup.ID == id }) {
			return fmt.Errorf("%w: backup %s started during the prune", ErrBusy, id)
		}
	}
	packs, retirements, err := p.listPacks(ctx, p.replacedRetirements...)
	if err != nil {
		return err
	}
	if !slices.Contains(retirements, retirement) {
		return fmt.Errorf("%w: object %s was written, but the repository lacks it", ErrBusy, retirement)
	}
	usable := slices.DeleteFunc(packs, func(listed *pack) bool { return listed.isRetired || !p.isNeeded[listed.Name] })
	if len(usable) != p.neededPackCount {
		return fmt.Errorf("%w: another process retired %d packs during the prune", ErrBusy, p.neededPackCount-len(usable))
	}
	return nil
}
