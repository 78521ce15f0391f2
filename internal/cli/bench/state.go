package bench

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const stateFormatVersion = 1

// stateHeader starts a state file. One savedTenant per tenant follows.
// The tenants' tokens bind the file to one cluster.
type stateHeader struct {
	FormatVersion int
	Dataset       string
	ScheduleCount uint64
}

type savedTenant struct {
	Token string
	Keys  []savedKey
}

type savedKey struct {
	Index, Ordinal int
	Writes         []write
	LastSequence   uint32
	HighestVersion uint64
	FirstPresentAt int64
}

// describeDataset lists the parameters that determine tenants, key names and values.
// The others may change between runs that share a state file.
func (s *session) describeDataset() string {
	w := s.workload
	description := fmt.Sprintf("seed=%d tenant_count=%d tenant_zipf=%g key_count=%d key_pattern=%s value_sizes=%v shard=%s",
		w.Seed, w.TenantCount, w.TenantZipf, w.KeyCount, w.KeyPattern, w.ValueSizes, s.options.Shard)
	if w.HasDerivedValues {
		return description + " derived_values=true"
	}
	return description
}

// saveState replaces the state file atomically. No request may be in flight.
func (s *session) saveState() error {
	path := s.options.StatePath
	if path == "" {
		return nil
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err == nil {
		defer func() { _ = file.Cleanup() }()
		if err = s.encodeState(file); err == nil {
			err = file.CloseAtomicallyReplace()
		}
	}
	if err != nil {
		return fmt.Errorf("save state %s: %w", path, err)
	}
	return nil
}

func (s *session) encodeState(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := gob.NewEncoder(buffered)
	err := encoder.Encode(stateHeader{FormatVersion: stateFormatVersion, Dataset: s.describeDataset(), ScheduleCount: s.scheduleCount})
	for i := 0; i < len(s.data.tenants) && err == nil; i++ {
		saved := savedTenant{Token: s.data.tenants[i].token}
		for key, h := range s.data.tenants[i].listRememberedKeys() {
			saved.Keys = append(saved.Keys, savedKey{
				Index: key.index, Ordinal: key.ordinal, Writes: h.writes[h.supersededCount:],
				LastSequence: h.lastSequence, HighestVersion: h.highestVersion, FirstPresentAt: h.firstPresentAt,
			})
		}
		err = encoder.Encode(saved)
	}
	return errors.Join(err, buffered.Flush())
}

// loadState reads the state file if it exists, and removes it: after a crash it would lack this run's writes,
// and the next run would report them as wrong answers.
func (s *session) loadState(ctx context.Context) (isLoaded bool, err error) {
	path := s.options.StatePath
	if path == "" {
		return false, nil
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		// A missing directory is reported now, and not after the preload.
		if _, err = os.Stat(filepath.Dir(path)); err == nil {
			return false, nil
		}
	}
	if err == nil {
		err = errors.Join(s.decodeState(file), file.Close())
	}
	if err == nil {
		err = s.checkCluster(ctx)
	}
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil {
		return false, fmt.Errorf("state file %s: %w", path, err)
	}
	s.printProgress(true, "loaded %d tenants from %s", len(s.data.tenants), path)
	return true, nil
}

func (s *session) checkCluster(ctx context.Context) error {
	err := retryRequest(ctx, func() error { return s.workers[0].getKey(s.data.getPreloadedKey(0)).err })
	if err != nil {
		return fmt.Errorf("the cluster does not serve its first tenant: %w", err)
	}
	return nil
}

func (s *session) decodeState(input io.Reader) error {
	decoder := gob.NewDecoder(input)
	var header stateHeader
	switch err := decoder.Decode(&header); {
	case err != nil:
		return fmt.Errorf("decode header: %w", err)
	case header.FormatVersion != stateFormatVersion:
		return fmt.Errorf("format version is %d; expected %d", header.FormatVersion, stateFormatVersion)
	case header.Dataset != s.describeDataset():
		return fmt.Errorf("data set is %q; expected %q", header.Dataset, s.describeDataset())
	}
	s.scheduleCount = header.ScheduleCount
	for i := range s.data.tenants {
		var saved savedTenant
		err := decoder.Decode(&saved)
		if err == nil {
			err = s.restoreTenant(&s.data.tenants[i], &saved)
		}
		if err != nil {
			return fmt.Errorf("decode tenant %d: %w", s.data.tenants[i].number, err)
		}
	}
	return nil
}

func (s *session) restoreTenant(restored *tenant, saved *savedTenant) error {
	restored.token = saved.Token
	for _, key := range saved.Keys {
		if err := checkRange("key index", key.Index, 0, restored.keyCount-1); err != nil {
			return err
		}
		predecessor := restored.rememberKey(key.Index)
		h := &predecessor.history
		if key.Ordinal > 0 {
			h = &keyHistory{}
			predecessor.inserted = append(predecessor.inserted, h)
		}
		h.writes, h.lastSequence, h.highestVersion, h.firstPresentAt = key.Writes, key.LastSequence, key.HighestVersion, key.FirstPresentAt
		if len(h.writes) > 0 && !h.writes[0].IsDelete {
			s.values.rememberValue(h.writes[0].Value)
		}
	}
	return nil
}
