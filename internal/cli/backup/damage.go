package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"

	"github.com/corvane/certkv/client/admin"
)

// A failed read is no longer split once the consecutive failed reads of its pack exceed both limits.
const (
	maxFailedReadCount    = 64
	maxFailedReadDuration = 20 * time.Second
)

var errUnreadable = errors.New("unreadable")

func isDamage(err error) bool { return errors.Is(err, errUndecodable) || errors.Is(err, errUnreadable) }

// classifyRead calls read, and fails with errUnreadable if it keeps failing while the repository serves another object.
func (r *Repository) classifyRead(ctx context.Context, name string, read func() error) (err error) {
	for range 2 {
		if err = read(); err == nil || errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
			return err
		}
		if _, probeErr := r.store.Read(ctx, formatName); probeErr != nil {
			return err
		}
	}
	return fmt.Errorf("object %s is %w: %w", name, errUnreadable, err)
}

func (p *pack) exceedsFailureLimits() bool {
	return p.failedReadCount.Load() > maxFailedReadCount && time.Duration(p.failedReadNanoseconds.Load()) > maxFailedReadDuration
}

func (r *Repository) readPackRange(ctx context.Context, source *pack, offset int64, destination []byte) error {
	startedAt := time.Now()
	err := r.classifyRead(ctx, source.Name, func() error { return r.store.ReadRange(ctx, source.Name, offset, destination) })
	if errors.Is(err, errUnreadable) {
		source.failedReadCount.Add(1)
		source.failedReadNanoseconds.Add(int64(time.Since(startedAt)))
	} else if err == nil {
		source.failedReadCount.Store(0)
		source.failedReadNanoseconds.Store(0)
	}
	return err
}

// inferRecord stands in for a damaged record. It cannot tell whether the backup had further, unfinished parts.
func (r *Repository) inferRecord(ctx context.Context, backup *Backup) (record, error) {
	inferred := record{PartCount: 1}
	if catalog, _, err := r.readCatalog(ctx, backup); err == nil {
		inferred.ClusterID = catalog.ClusterID
	} else if !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return inferred, err
	}
	objects, err := r.listDocuments(ctx, path.Join(dataDirectory, backup.ID))
	for _, object := range objects {
		var part int
		if _, err := fmt.Sscanf(path.Base(object.Name), "manifest-%d", &part); err == nil {
			inferred.PartCount = max(inferred.PartCount, min(part, maxPartCount))
		}
	}
	return inferred, err
}

func (b *Backup) reportDamage(meter *meter) {
	for _, description := range b.Damage {
		meter.reportFailure("keys of backup %s may be lost, and `certkv backup list` shows the intact backups: %s", b.ID, description)
	}
}

// printCatalogDamage reads both copies, because readCatalog hides the loss of one. Backups of 77eb4b2 lack the second.
func (r *Repository) printCatalogDamage(ctx context.Context, backup *Backup, meter *meter) error {
	for _, name := range []string{backup.getCatalogName(), backup.getSecondCatalogName()} {
		_, err := readDocument[*admin.Catalog](ctx, r, name)
		isAbsent := errors.Is(err, fs.ErrNotExist)
		if isDamage(err) || isAbsent && name == backup.getCatalogName() {
			meter.printMessage("backup %s has lost a copy of its catalog, so create a new backup: %v", backup.ID, err)
		} else if err != nil && !isAbsent {
			return err
		}
	}
	return nil
}

// checkListing fails if packs have disappeared, or others than knownNames have appeared. A listing is no snapshot, so
// it can miss both the old and the new pack of a body that a prune moves.
func (x *bodyIndex) checkListing(ctx context.Context, knownNames map[string]bool) error {
	objects, err := x.repository.listDocuments(ctx, packsDirectory)
	if err != nil {
		return err
	}
	isIndexed := make(map[string]bool, len(x.packs))
	for _, indexed := range x.packs {
		isIndexed[indexed.Name] = true
	}
	for _, object := range objects {
		if !isIndexed[object.Name] && !knownNames[object.Name] {
			return fmt.Errorf("object %s was created during the run", object.Name)
		}
	}
	return x.repository.checkPacks(ctx, x.listObjects(true))
}

// printDamage names the objects that an operation continues without.
func (x *bodyIndex) printDamage(meter *meter) {
	if x.retirementErr != nil {
		meter.printMessage("%v", x.retirementErr)
	}
	for _, listed := range x.packs {
		if listed.tableErr != nil {
			meter.printMessage("%v; delete it if that lasts and `certkv backup verify` passes", listed.tableErr)
		}
	}
}
