package main

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type memoryStore map[string][]byte

func (s memoryStore) getValue(_ context.Context, key string, _ *bytes.Buffer) ([]byte, error) {
	if value, exists := s[key]; exists {
		return value, nil
	}
	return nil, errNotFound
}

func (s memoryStore) putValue(_ context.Context, key string, value []byte) error {
	s[key] = bytes.Clone(value)
	return nil
}

func (s memoryStore) deleteKey(_ context.Context, key string) error {
	delete(s, key)
	return nil
}

func (s memoryStore) listKeys(_ context.Context, startKey, _ string) ([]string, error) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(key string) bool { return key <= startKey })
	return keys[:min(len(keys), listLimit)], nil
}

func TestChecksRejectWrongAnswers(t *testing.T) {
	const keyCount, overwrittenIndex, deletedIndex = 150, 5, deletePeriod - 1
	overwrittenKey, deletedKey := formatKey(overwrittenIndex), formatKey(deletedIndex)
	for name, test := range map[string]struct {
		index       int
		affectsList bool
		injectFault func(current, preloaded memoryStore)
	}{
		"stale value": {overwrittenIndex, false, func(s, preloaded memoryStore) { s[overwrittenKey] = preloaded[overwrittenKey] }},
		"flipped bit": {overwrittenIndex, false, func(s, _ memoryStore) { s[overwrittenKey][100] ^= 1 }},
		"lost put":    {overwrittenIndex, true, func(s, _ memoryStore) { delete(s, overwrittenKey) }},
		"lost delete": {deletedIndex, true, func(s, preloaded memoryStore) { s[deletedKey] = preloaded[deletedKey] }},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, data, s := t.Context(), newDataSet(workload{kind: mixedKind, keyCount: keyCount}), memoryStore{}
			_, err := runWorkers(ctx, []store{s}, data.newInserter(keyCount))
			require.NoError(t, err)
			preloaded, w := maps.Clone(s), &worker{store: s}
			require.NoError(t, data.writeKey(ctx, w, test.index))
			for index := range keyCount {
				require.NoError(t, data.readKey(ctx, w, index))
				require.NoError(t, data.readPage(ctx, w, index))
			}

			test.injectFault(s, preloaded)
			require.ErrorContains(t, data.readKey(ctx, w, test.index), "wrong answer")
			require.Equal(t, test.affectsList, data.readPage(ctx, w, 0) != nil)
		})
	}
}
