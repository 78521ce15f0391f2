package main

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/control/index/store"
)

const placementGroupCount = 1 << 14

// placements has the placement of each key's current value, or is nil without -chosen.
var placements []body.Placement

func choosePlacement(round uint64) body.Placement {
	return body.ChoosePlacement(uint16(mixBits(round) % placementGroupCount * (1 << body.ChosenPrefixLength / placementGroupCount)))
}

func getPlacement(index uint64) body.Placement {
	if placements == nil {
		return body.PlacedByHash
	}
	return placements[index]
}

func summarizeHead(index uint64, generation uint8) store.HeadSummary {
	hash := computeHash(index, generation)
	return store.HeadSummary{Version: 1, Hash: hash[:], Size: uint32(computeSize(index)), Placement: getPlacement(index)}
}

// encodeProductReference is the compact reference of the product, with its keyed hashes.
func encodeProductReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	secondary := encoders.Get().(*store.SecondaryEncoder)
	defer encoders.Put(secondary)
	key = appendIndexKey(key, index)
	databaseKey, record := secondary.EncodeReference(key, summarizeHead(index, generation), true)
	return append(key[:0], databaseKey...), append(value, record...)
}

func encodeHint(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	secondary := encoders.Get().(*store.SecondaryEncoder)
	defer encoders.Put(secondary)
	key = appendIndexKey(key, index)
	return append(key[:0], secondary.EncodeHint(key, summarizeHead(index, generation))...), value
}

// listSecondaryFormats returns the formats that the flags select.
func listSecondaryFormats() (formats []recordFormat) {
	if encode := referenceFormats[*referenceFormatName]; encode != nil {
		formats = append(formats, encode)
	}
	if *isChosen && !*omitsHints {
		formats = append(formats, encodeHint)
	}
	return formats
}

// sortIndexes returns the indexes of all keys in the order of their records, whose first 14 bytes must differ.
func sortIndexes(encode recordFormat) func(rank uint64) uint64 {
	type record struct {
		start [14]byte
		index uint32
	}
	records := make([]record, *keyCount)
	var key, value []byte
	for index := range records {
		key, value = encode(key[:0], value[:0], uint64(index), 0)
		records[index] = record{[14]byte(key), uint32(index)}
	}
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a.start[:], b.start[:]) })
	return func(rank uint64) uint64 { return uint64(records[rank].index) }
}
