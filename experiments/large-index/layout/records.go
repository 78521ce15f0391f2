package main

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const keysPerTenant = 50_000 // 2 billion keys of 40,000 tenants

// recordFormat encodes one kind of record for the key with index, whose value has been replaced generation times.
type recordFormat func(key, value []byte, index uint64, generation uint8) (encodedKey, encodedValue []byte)

var headFormats = map[string]recordFormat{"protobuf": encodeProtobufHead, "compact": encodeCompactHead, "minimal": encodeMinimalHead}

var referenceFormats = map[string]recordFormat{
	"none": nil, "keyed": encodeKeyedReference, "keyless": encodeKeylessReference, "fingerprint": encodeFingerprintReference,
	"product": encodeProductReference, "tenant-fingerprint": encodeTenantFingerprintReference, "keyed-fingerprint": encodeKeyedFingerprintReference,
}

func mixBits(x uint64) uint64 {
	x = (x ^ x>>31 + 0x9e3779b97f4a7c15) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

func appendHex(buffer []byte, number uint64, digitCount int) []byte {
	for shift := 4 * (digitCount - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[number>>shift&15])
	}
	return buffer
}

// appendIndexKey follows the pattern "path" of certkv bench: 38 bytes with 112 random bits. Keys ascend with index.
func appendIndexKey(buffer []byte, index uint64) []byte {
	const stride = math.MaxUint64 / keysPerTenant
	noise := mixBits(index)
	position := index%keysPerTenant*stride + noise%stride
	buffer = binary.BigEndian.AppendUint64(buffer, wire.MakeTenantID((index/keysPerTenant+1)<<40, index/keysPerTenant+1))
	buffer = appendHex(append(buffer, "assets/"...), position>>56, 2)
	buffer = appendHex(append(buffer, '/'), position>>48, 2)
	buffer = appendHex(append(buffer, '/'), position, 12)
	return appendHex(append(buffer, '-'), mixBits(noise), 12)
}

// The hashes of generation 0 ascend with index * rankMultiplier modulo the key count, if that is a power of 2.
const rankMultiplier, rankInverse = 0x9e3779b97f4a7c15, 0xf1de83e19937733d

func computeHash(index uint64, generation uint8) (hash [32]byte) {
	seed := mixBits(index<<8 | uint64(generation))
	for offset := 0; offset < len(hash); offset += 8 {
		binary.BigEndian.PutUint64(hash[offset:], mixBits(seed+uint64(offset)))
	}
	if stride := math.MaxUint64 / *keyCount; generation == 0 {
		binary.BigEndian.PutUint64(hash[:], index*rankMultiplier%*keyCount*stride+seed%stride)
	}
	return hash
}

// computeSize is log-uniform from 200 bytes to about 800 KB, or with -chosen to 6 KB.
func computeSize(index uint64) uint64 {
	noise := mixBits(^index)
	if *isChosen {
		return (200 + noise%200) << (noise >> 32 % 5)
	}
	return (200 + noise%200) << (noise >> 32 % 12)
}

func computeVersion(index uint64) uint64 { return mixBits(index^0xabcdef<<32) % (1 << 33) }

func encodeProtobufHead(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	key = appendIndexKey(append(key, store.HeadPrefix), index)
	hash, noise := computeHash(index, generation), uint32(mixBits(index+1))
	put := wire.Put{Body: &wire.BodyRef{Hash: hash[:], Size: uint32(computeSize(index)), Placement: uint32(getPlacement(index))}}
	value = store.AppendHead(value, computeVersion(index), store.Expiry{}, nil)
	return key, store.AppendHeadContent(value, key[1:], &put, []uint32{31 + noise%600, 31 + noise>>16%600})
}

var (
	codecs   = sync.Pool{New: func() any { return new(store.HeadCodec) }}
	encoders = sync.Pool{New: func() any { return new(store.SecondaryEncoder) }}
)

func encodeCompactHead(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	codec := codecs.Get().(*store.HeadCodec)
	defer codecs.Put(codec)
	key, value = encodeProtobufHead(key, value, index, generation)
	return key, append(value[:0], codec.Encode(key[1:], value)...)
}

// encodeMinimalHead has no flags, and omits the nodes that signed the receipts.
func encodeMinimalHead(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	hash := computeHash(index, generation)
	value = binary.AppendUvarint(binary.AppendUvarint(append(value, hash[:]...), computeVersion(index)), computeSize(index))
	return appendIndexKey(append(key, store.HeadPrefix), index), value
}

func encodeKeyedReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	key = appendIndexKey(store.AppendReferenceKey(key, summarizeHead(index, generation).GetBodyRef().StorageID, nil), index)
	return key, binary.BigEndian.AppendUint32(value, uint32(computeSize(index)))
}

// encodeKeylessReference has the storage id, the tenant's serial number, 64 bits for the key and the version, and the size.
func encodeKeylessReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	key = store.AppendReferenceKey(key, body.StorageID(computeHash(index, generation)), nil)
	return appendHeadFingerprint(appendTenant(key, index), index, generation), binary.AppendUvarint(value, computeSize(index))
}

// encodeFingerprintReference has the placement prefix, 64 bits of the storage id, and 64 bits for the key and the version.
func encodeFingerprintReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	return appendHeadFingerprint(appendBodyFingerprint(key, index, generation), index, generation), value
}

// encodeTenantFingerprintReference adds the tenant's serial number and the size.
func encodeTenantFingerprintReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	key = appendTenant(appendBodyFingerprint(key, index, generation), index)
	return appendHeadFingerprint(key, index, generation), binary.AppendUvarint(value, computeSize(index))
}

// encodeKeyedFingerprintReference shortens only the storage id, which the key's head still has.
func encodeKeyedFingerprintReference(key, value []byte, index uint64, generation uint8) ([]byte, []byte) {
	return appendIndexKey(appendBodyFingerprint(key, index, generation), index), value
}

// appendBodyFingerprint takes bits of the hash, which are as random as keyed ones, and cost no time.
func appendBodyFingerprint(key []byte, index uint64, generation uint8) []byte {
	hash := computeHash(index, generation)
	return append(append(key, store.ReferencePrefix), hash[:10]...)
}

func appendHeadFingerprint(key []byte, index uint64, generation uint8) []byte {
	return binary.BigEndian.AppendUint64(key, mixBits(^(index<<8 | uint64(generation))))
}

func appendTenant(key []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint32(key, uint32(index/keysPerTenant+1))
}
