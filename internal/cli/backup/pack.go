package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cluster/body"
)

// A pack has a table with the hash and size of each body, the table's hash, and the bodies. Its name ends with
// the number of bodies.
const (
	targetPackBytes  = 16 << 20
	maxPackBodyCount = 1 << 16
	hashBytes        = int64(len(body.Hash{}))
	tableEntryBytes  = hashBytes + 4
)

type pack struct {
	objectstore.Object
	// isRetired means that the pack is damaged or about to be deleted, so no new backup may depend on it.
	isRetired bool
	// tableErr is set if the pack's table is unreadable.
	tableErr error
	// repairedHash names the body whose size is damaged in the stored table, or is zero.
	repairedHash body.Hash
	// failedReadCount and failedReadNanoseconds cover the reads since the last successful one.
	failedReadCount, failedReadNanoseconds atomic.Int64
}

// listPacks also returns the names of the retirements, which are lists of packs. It reads those first, because a
// prune deletes them last. If one is damaged, it returns the results with that error.
func (r *Repository) listPacks(ctx context.Context, ignoredRetirements ...string) (packs []*pack, retirements []string, err error) {
	objects, err := r.listDocuments(ctx, retirementsDirectory)
	if err != nil {
		return nil, nil, err
	}
	isRetired := map[string]bool{}
	var damage error
	for _, object := range objects {
		if slices.Contains(ignoredRetirements, object.Name) {
			continue
		}
		names, err := readDocument[[]string](ctx, r, object.Name)
		if isDamage(err) {
			damage = fmt.Errorf("%w; each backup copies all values until a prune has rewritten the packs and deleted that object", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		for _, name := range names {
			isRetired[name] = true
		}
		retirements = append(retirements, object.Name)
	}
	objects, err = r.listDocuments(ctx, packsDirectory)
	for _, object := range objects {
		packs = append(packs, &pack{Object: object, isRetired: isRetired[object.Name]})
	}
	return packs, retirements, cmp.Or(err, damage)
}

// checkPacks fails if the repository has lost one of the needed packs.
func (r *Repository) checkPacks(ctx context.Context, needed []objectstore.Object) error {
	objects, err := r.store.List(ctx, packsDirectory)
	if err != nil {
		return err
	}
	sizes := make(map[string]int64, len(objects))
	for _, object := range objects {
		sizes[object.Name] = object.Size
	}
	for _, expected := range needed {
		if sizes[expected.Name] != expected.Size {
			return fmt.Errorf("object %s was deleted or truncated during the run", expected.Name)
		}
	}
	return nil
}

func (r *Repository) retirePacks(ctx context.Context, packNames []string) (retirement string, err error) {
	retirement = path.Join(retirementsDirectory, generateName())
	return retirement, r.createDocument(ctx, retirement, packNames)
}

// location is where a body is stored.
type location struct {
	hash         body.Hash
	packIndex    int
	offset, size int64
}

// readTable retires a damaged pack in memory. It still returns the entries that may be right, because every reader
// verifies the bodies.
func (r *Repository) readTable(ctx context.Context, source *pack, packIndex int) (locations []location, err error) {
	_, countText, _ := strings.Cut(source.Name, "-")
	count, err := strconv.ParseUint(countText, 10, 20)
	tableBytes := int64(count) * tableEntryBytes
	offset := tableBytes + hashBytes
	if isMalformed := err != nil || offset > source.Size; isMalformed {
		source.isRetired = true
		return nil, nil
	}
	table := make([]byte, offset)
	if err := r.readPackRange(ctx, source, 0, table); errors.Is(err, fs.ErrNotExist) {
		source.isRetired = true
		return nil, nil
	} else if errors.Is(err, errUnreadable) {
		source.isRetired, source.tableErr = true, err
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if body.Sum(table[:tableBytes]) != body.Hash(table[tableBytes:]) {
		source.isRetired = true
		if err := r.repairTable(ctx, source, table); err != nil {
			return nil, err
		}
	}
	for entries := table[:tableBytes]; len(entries) > 0; entries = entries[tableEntryBytes:] {
		size := getEntrySize(entries)
		// A zeroed entry must not enter the index, where it would match each chunk without a delta.
		if hash := body.Hash(entries); hash != (body.Hash{}) && offset+size <= source.Size {
			locations = append(locations, location{hash, packIndex, offset, size})
		}
		offset += size
	}
	if offset != source.Size {
		source.isRetired = true
	}
	return locations, nil
}

// uploader creates packs and other objects in the background. Nothing is durable before finish has succeeded.
type uploader struct {
	repository *Repository
	ctx        context.Context
	uploads    *errgroup.Group

	table, bodies []byte
	freeBuffers   chan []byte
	packs         []objectstore.Object
	packBytes     atomic.Int64 // of those that were created
}

func (r *Repository) newUploader(ctx context.Context) *uploader {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(storeConcurrency)
	return &uploader{repository: r, ctx: ctx, uploads: uploads, freeBuffers: make(chan []byte, storeConcurrency+2)}
}

// addBody copies value. It fails once an upload has failed.
func (u *uploader) addBody(hash body.Hash, value []byte) error {
	if len(u.bodies)+len(value) > targetPackBytes || int64(len(u.table)) == maxPackBodyCount*tableEntryBytes {
		u.flushPack()
	}
	if u.bodies == nil {
		select {
		case u.bodies = <-u.freeBuffers:
		default:
			u.bodies = make([]byte, 0, targetPackBytes)
		}
	}
	u.table = binary.LittleEndian.AppendUint32(append(u.table, hash[:]...), uint32(len(value)))
	u.bodies = append(u.bodies, value...)
	return context.Cause(u.ctx)
}

func (u *uploader) flushPack() {
	if len(u.table) == 0 {
		return
	}
	table, bodies, id := u.table, u.bodies, generateName()
	name := fmt.Sprintf("%s/%s/%s-%d", packsDirectory, id[:2], id[2:], int64(len(table))/tableEntryBytes)
	u.table, u.bodies = nil, nil
	size := int64(len(table)+len(bodies)) + hashBytes
	u.packs = append(u.packs, objectstore.Object{Name: name, Size: size})
	u.uploads.Go(func() error {
		tableHash := body.Sum(table)
		err := u.repository.createIfAbsent(u.ctx, name, table, tableHash[:], bodies)
		if err == nil {
			u.packBytes.Add(size)
		}
		u.freeBuffers <- bodies[:0]
		return err
	})
}

func (u *uploader) finish() error {
	u.flushPack()
	return u.uploads.Wait()
}
