package fault

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

const salvageKeyCount = 6000

func (s *scenario) flushStores(controlNodes []string) {
	time.Sleep(time.Second) // Followers apply once per tick. Only equal tables have the same keys at one offset.
	s.StopNodes(controlNodes...)
	s.StartNodes(controlNodes...)
	s.waitForRecovery()
}

// zeroFilePart overwrites byteCount bytes from the offset that getOffset computes from the file's size.
func (s *scenario) zeroFilePart(path string, byteCount int, getOffset func(size int) int) {
	data, err := os.ReadFile(path)
	require.NoError(s.t, err)
	offset := getOffset(len(data))
	clear(data[offset:min(offset+byteCount, len(data))])
	require.NoError(s.t, os.WriteFile(path, data, 0o600))
}

// damageNewestFlush damages the tables of a stopped voter's last flush at percent of their total size. An index group
// writes three: the records before the heads, the heads, and the rest.
func (s *scenario) damageNewestFlush(name string, group admin.Group, percent, byteCount int) {
	paths, tableCount := s.listReplicaFiles(name, fmt.Sprintf("state/%d-*/*.sst", group.ID)), 1
	if group.Kind == admin.GroupIndex {
		tableCount = min(3, len(paths))
	}
	paths = paths[len(paths)-tableCount:]
	sizes, totalSize := make([]int, tableCount), 0
	for index, path := range paths {
		info, err := os.Stat(path)
		require.NoError(s.t, err)
		sizes[index], totalSize = int(info.Size()), totalSize+int(info.Size())
	}
	index, offset := 0, totalSize*percent/100
	for ; offset >= sizes[index]; index++ {
		offset -= sizes[index]
	}
	s.zeroFilePart(paths[index], byteCount, func(int) int { return offset })
}

// damageLogStart keeps a salvage from replaying the whole history of a young cluster.
func (s *scenario) damageLogStart(name string) {
	s.zeroFilePart(s.listReplicaFiles(name, "log/*.log")[0], 8<<10, func(int) int { return 64 })
}

// salvageGroup follows docs/recovery.md for stopped voters.
func (s *scenario) salvageGroup(group admin.Group, flags ...string) (report string, lostKeys map[string]bool) {
	outputDirectory := filepath.Join(s.t.TempDir(), "salvaged")
	arguments := append([]string{"control", "salvage", "--group", fmt.Sprint(group.ID), "--output", outputDirectory}, flags...)
	for _, name := range group.Voters {
		arguments = append(arguments, s.GetNode(name).DataDirectory)
	}
	report, err := testcluster.RunBinary(s.t, append(arguments, "--credentials", s.GetNode(group.Voters[0]).CredentialsFile)...)
	s.t.Log(report)
	require.NoError(s.t, err)
	for _, name := range group.Voters {
		node := s.GetNode(name)
		arguments = []string{"control", "install-salvage", "--data-dir", node.DataDirectory, "--credentials", node.CredentialsFile, outputDirectory}
		output, err := testcluster.RunBinary(s.t, arguments...)
		if strings.Contains(report, "loss:") {
			require.Contains(s.t, output, "pass --accept-loss")
			output, err = testcluster.RunBinary(s.t, append(arguments, "--accept-loss")...)
		}
		require.NoError(s.t, err, output)
	}
	lines, err := os.ReadFile(filepath.Join(outputDirectory, "lost-keys.jsonl"))
	require.NoError(s.t, err)
	lostKeys = map[string]bool{}
	for line := range bytes.Lines(lines) {
		var lost struct{ Key string }
		require.NoError(s.t, json.Unmarshal(line, &lost))
		lostKeys[lost.Key] = true
	}
	return report, lostKeys
}

// unnamedLoss is what the report of a salvage says about the keys of one tenant that it cannot name.
type unnamedLoss struct {
	count  int
	ranges [][2]string
}

func parseUnnamedLoss(t *testing.T, report string) (loss unnamedLoss) {
	for _, match := range regexp.MustCompile(`(?:has lost about|references suggest at least) (\d+)`).FindAllStringSubmatch(report, -1) {
		count, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		loss.count += count
	}
	for _, match := range regexp.MustCompile(`read the keys from (".*") of tenant id \w+ up to (".*") of`).FindAllStringSubmatch(report, -1) {
		start, startErr := strconv.Unquote(match[1])
		end, endErr := strconv.Unquote(match[2])
		require.NoError(t, errors.Join(startErr, endErr))
		loss.ranges = append(loss.ranges, [2]string{start, end})
	}
	return loss
}

func (l unnamedLoss) hasKey(key string) bool {
	return slices.ContainsFunc(l.ranges, func(bounds [2]string) bool { return bounds[0] <= key && key < bounds[1] })
}

func (s *scenario) resumeCollectionAfterSalvage() {
	s.waitForService()
	status := s.WaitForStatus("the status has no problem", func(status *admin.Status) error {
		if problems := status.ListProblems(); len(problems) > 0 {
			return errors.New(problems[0])
		}
		return nil
	})
	require.True(s.t, status.Settings.IsCollectionPaused)
	s.WaitUntil("collection resumes", func(ctx context.Context) error {
		return s.Admin.Call(ctx, http.MethodPatch, "/v1/admin/settings", map[string]any{"is_collection_paused": false}, nil)
	})
	s.requireFullRepair()
}

func TestSalvageOfEveryGroupAfterCrashLosesNothing(t *testing.T) {
	runLosslessSalvage(t, func(groups []admin.Group) []admin.Group { return groups })
}

func TestSalvageOfOneIndexGroupPausesCollection(t *testing.T) {
	runLosslessSalvage(t, func(groups []admin.Group) []admin.Group { return groups[1:2] })
}

func runLosslessSalvage(t *testing.T, selectDamaged func([]admin.Group) []admin.Group) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		groups, controlNodes := s.WaitUntilHealthy().Groups, s.ListNodes(testcluster.Control)
		s.startLoad()
		s.flushStores(controlNodes)
		s.KillNodes(controlNodes...)
		for _, group := range selectDamaged(groups) {
			for index, name := range group.Voters {
				s.damageNewestFlush(name, group, 15*index, 16)
			}
			report, _ := s.salvageGroup(group)
			require.Contains(t, report, "Nothing is lost.")
		}
		s.StartNodes(controlNodes...)
		s.resumeCollectionAfterSalvage()
	})
}

func TestSalvageLosesOnlyKeysThatNoReplicaHolds(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		tenant, err := client.New(client.Config{Endpoints: s.listEndpoints(nil), Token: s.Token})
		require.NoError(t, err)
		defer tenant.Close()
		visitKeys := func(visit func(number int, key string) error) {
			var calls errgroup.Group
			calls.SetLimit(64)
			for number := range salvageKeyCount {
				calls.Go(func() error { return visit(number, fmt.Sprintf("key-%05d", number)) })
			}
			require.NoError(t, calls.Wait())
		}
		entries := make([]*client.Entry, salvageKeyCount)
		visitKeys(func(number int, key string) (err error) {
			entries[number], err = tenant.Put(t.Context(), key, []byte(key), nil)
			return err
		})
		groups, controlNodes := s.WaitUntilHealthy().Groups, s.ListNodes(testcluster.Control)
		group := slices.MaxFunc(groups, func(a, b admin.Group) int { return cmp.Compare(a.KeyCount, b.KeyCount) })
		s.flushStores(controlNodes)
		visitKeys(func(number int, key string) (err error) {
			if number%2 == 0 {
				entries[number], err = tenant.Put(t.Context(), key, []byte(key), &client.PutOptions{IfVersion: &entries[number].Version})
			}
			return err
		})
		s.KillNodes(controlNodes...)
		for index, name := range group.Voters {
			s.damageLogStart(name)
			s.damageNewestFlush(name, group, 8+3*index, 16)
			s.damageNewestFlush(name, group, 4, 2000)    // journal records
			s.damageNewestFlush(name, group, 24, 16<<10) // heads
		}
		// A start sets aside each damaged log, and with it the stores of all groups.
		s.StartNodes(controlNodes...)
		s.StopNodes(controlNodes...)
		require.NotEmpty(t, s.listReplicaFiles(group.Voters[0], fmt.Sprintf("damaged/group-%d", group.ID)))
		var lostKeys map[string]bool
		var unnamed unnamedLoss
		for _, salvaged := range groups {
			if report, keys := s.salvageGroup(salvaged, "--accept-rollback"); salvaged.ID == group.ID {
				lostKeys, unnamed = keys, parseUnnamedLoss(t, report)
			}
		}
		lostCount := len(lostKeys) + unnamed.count
		require.Positive(t, lostCount)
		require.Less(t, lostCount, 400, "16 KiB hold fewer than 800 heads")
		s.StartNodes(controlNodes...)
		s.waitForService()
		s.startLoad()
		s.resumeCollectionAfterSalvage()
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.waitForService()
		usage, err := tenant.GetUsage(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, salvageKeyCount-lostCount, usage.KeyCount)
		visitKeys(func(number int, key string) error {
			item, err := tenant.Get(t.Context(), key, nil)
			switch {
			case (lostKeys[key] || unnamed.hasKey(key)) && number%2 != 0 && errors.Is(err, client.ErrNotFound): // The logs have the even keys.
				return nil
			case lostKeys[key] || err != nil || string(item.Value) != key || item.Version != entries[number].Version:
				return errors.Join(err, fmt.Errorf("key %s has is_lost=%t and item %+v", key, lostKeys[key], item))
			}
			return nil
		})
	})
}
