package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/corvane/certkv/internal/cluster/body"
)

// README.md describes the layouts that this file encodes.
const (
	// formatVersion is that of the data files, and of the marker until a record has a prefix.
	formatVersion       = 2
	prefixFormatVersion = 4
	formatMagic         = "certkvbd"

	identitySize      = 40
	recordHeaderSize  = 12
	footerTrailerSize = identitySize + 8
	largeTrailerSize  = identitySize + 4
	// recordOverhead is the header plus the footer entry of a body of 128 bytes to 16 KiB.
	recordOverhead = recordHeaderSize + body.StorageIDSize + 3

	markerName      = "IDENTITY"
	lockName        = "LOCK"
	segmentSuffix   = ".segment"
	largeSuffix     = ".body"
	temporarySuffix = ".tmp"
	unsealedSuffix  = ".unsealed"

	// With prefixFlag, the first word of a record holds the prefix of the storage id above a size of prefixShift bits.
	prefixFlag  = 1 << 31
	prefixShift = 14

	// largeOffset is the location.offset of a body that has its own file.
	largeOffset = math.MaxUint32
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("checksum or structure is invalid")
)

// location says where a copy is. Segments and large bodies share one sequence of file ids from 1,
// and no record is written twice at a location, so equal locations mean the same copy.
type location struct {
	fileID uint32
	offset uint32 // of the record header, or largeOffset
	size   uint32 // of the body
}

func (l location) isLarge() bool { return l.offset == largeOffset }

// getExtent returns the byte range of the file that holds the body and its checksum.
func (l location) getExtent() (start, end int64) {
	if l.isLarge() {
		return 0, int64(l.size) + largeTrailerSize
	}
	return int64(l.offset), int64(l.offset) + recordHeaderSize + int64(l.size)
}

func (l location) getDataOffset() int64 {
	if l.isLarge() {
		return 0
	}
	return int64(l.offset) + recordHeaderSize
}

// getTreeExtent returns the byte range of the file that holds the body's tree. It is empty in a segment.
func (l location) getTreeExtent() (start, end int64) {
	if !l.isLarge() {
		return 0, 0
	}
	start = alignUp(int64(l.size) + largeTrailerSize)
	return start, start + int64(body.GetTreeSize(int(l.size)))
}

func getLargeFileSize(bodySize int) int64 {
	_, end := location{offset: largeOffset, size: uint32(bodySize)}.getTreeExtent()
	return alignUp(end)
}

// entry is one stored copy.
type entry struct {
	id body.StorageID
	location
}

// identity names a file. The marker file has fileID 0.
type identity struct {
	clusterID [16]byte
	nodeID    uint32
	fileID    uint32
}

func (i identity) withFileID(fileID uint32) identity {
	i.fileID = fileID
	return i
}

func (i identity) appendTo(output []byte) []byte { return i.appendWithVersion(output, formatVersion) }

func (i identity) appendWithVersion(output []byte, version uint32) []byte {
	start := len(output)
	output = append(output, formatMagic...)
	output = binary.LittleEndian.AppendUint32(output, version)
	output = append(output, i.clusterID[:]...)
	output = binary.LittleEndian.AppendUint32(output, i.nodeID)
	output = binary.LittleEndian.AppendUint32(output, i.fileID)
	return binary.LittleEndian.AppendUint32(output, crc32.Checksum(output[start:], castagnoli))
}

// verify returns errDamaged unless encoded starts with an intact identity, and ErrWrongDirectory
// if that identity is not i.
func (i identity) verify(encoded []byte) error {
	if len(encoded) < identitySize || string(encoded[:8]) != formatMagic ||
		binary.LittleEndian.Uint32(encoded[36:]) != crc32.Checksum(encoded[:36], castagnoli) {
		return errDamaged
	}
	if version := binary.LittleEndian.Uint32(encoded[8:]); version > prefixFormatVersion {
		return fmt.Errorf("%w: format version is %d, this program supports up to %d", ErrWrongDirectory, version, prefixFormatVersion)
	}
	actual := identity{[16]byte(encoded[12:28]), binary.LittleEndian.Uint32(encoded[28:]), binary.LittleEndian.Uint32(encoded[32:])}
	if actual.clusterID != i.clusterID || actual.nodeID != i.nodeID {
		return fmt.Errorf("%w: written by node %d of cluster %x, expected node %d of cluster %x",
			ErrWrongDirectory, actual.nodeID, actual.clusterID, i.nodeID, i.clusterID)
	}
	if actual.fileID != i.fileID {
		return errDamaged
	}
	return nil
}

// checksumHeader covers the position too, so a record that is embedded in a value does not match.
func (i identity) checksumHeader(offset uint32, header []byte) uint32 {
	var input [36]byte
	copy(input[:], i.clusterID[:])
	binary.LittleEndian.PutUint32(input[16:], i.nodeID)
	binary.LittleEndian.PutUint32(input[20:], i.fileID)
	binary.LittleEndian.PutUint32(input[24:], offset)
	copy(input[28:], header[:8])
	return uint32(xxhash.Sum64(input[:]))
}

// appendRecord takes hasPrefixes, which needs a marker of prefixFormatVersion.
func (i identity) appendRecord(output []byte, offset uint32, value Body, hasPrefixes bool) []byte {
	sizeWord := uint32(len(value.Data))
	if hasPrefixes && sizeWord <= body.MaxChosenSize {
		sizeWord |= prefixFlag | uint32(value.StorageID.GetPlacement().GetPrefix())<<prefixShift
	}
	output = binary.LittleEndian.AppendUint32(output, sizeWord)
	output = binary.LittleEndian.AppendUint32(output, value.getChecksum())
	output = binary.LittleEndian.AppendUint32(output, i.checksumHeader(offset, output[len(output)-8:]))
	return append(output, value.Data...)
}

// decodeSizeWord takes the start of a record.
func decodeSizeWord(header []byte) (size int64, placement body.Placement) {
	word := binary.LittleEndian.Uint32(header)
	if word&prefixFlag == 0 {
		return int64(word), body.PlacedByHash
	}
	return int64(word % (1 << prefixShift)), body.ChoosePlacement(uint16(word >> prefixShift))
}

// decodeRecord parses the record at the start of input, which was read at offset. It verifies the
// header only.
func (i identity) decodeRecord(input []byte, offset uint32) (data []byte, checksum uint32, valid bool) {
	if len(input) < recordHeaderSize {
		return nil, 0, false
	}
	size, _ := decodeSizeWord(input)
	if size > int64(len(input)-recordHeaderSize) || binary.LittleEndian.Uint32(input[8:]) != i.checksumHeader(offset, input) {
		return nil, 0, false
	}
	return input[recordHeaderSize:][:size], binary.LittleEndian.Uint32(input[4:]), true
}

// decodeCopy returns the body in extent, the bytes of stored.getExtent(), if it is intact.
func (i identity) decodeCopy(stored entry, extent []byte) (data []byte, valid bool) {
	i.fileID = stored.fileID
	var checksum uint32
	if stored.isLarge() {
		data, checksum = extent[:stored.size], binary.LittleEndian.Uint32(extent[stored.size+identitySize:])
		valid = i.verify(extent[stored.size:]) == nil
	} else {
		data, checksum, valid = i.decodeRecord(extent, stored.offset)
	}
	return data, valid && len(data) == int(stored.size) && checksum == checksumBody(stored.id, data)
}

// scanRecords returns the intact records of a whole segment, searching byte by byte after damage.
// All but the prefix of each id is computed from the data, so no file content can give a name to the wrong bytes.
func (i identity) scanRecords(content []byte) (entries []entry) {
	var zeros [256]byte
	for offset := identitySize; offset < len(content); {
		// No header is all zeros, because the checksum of the empty body is not 0.
		if bytes.HasPrefix(content[offset:], zeros[:]) {
			offset += len(zeros) - recordHeaderSize + 1
			continue
		}
		if data, checksum, valid := i.decodeRecord(content[offset:], uint32(offset)); valid {
			_, placement := decodeSizeWord(content[offset:])
			if id := body.Sum(data).GetStorageID(placement); checksum == checksumBody(id, data) {
				entries = append(entries, entry{id, location{i.fileID, uint32(offset), uint32(len(data))}})
				offset += recordHeaderSize + len(data)
				continue
			}
		}
		offset++
	}
	return entries
}

func (i identity) appendLargeTrailer(output []byte, value Body) []byte {
	return binary.LittleEndian.AppendUint32(i.appendTo(output), value.getChecksum())
}

// footerBuilder accumulates the footer of a segment, in offset order.
type footerBuilder struct {
	encoded     []byte
	recordCount int
	recordsEnd  int64
}

func (f *footerBuilder) addEntry(stored entry) {
	start, end := stored.getExtent()
	f.encoded = append(f.encoded, stored.id[:]...)
	f.encoded = binary.AppendUvarint(f.encoded, uint64(start-f.recordsEnd))
	f.encoded = binary.AppendUvarint(f.encoded, uint64(stored.size))
	f.recordCount++
	f.recordsEnd = end
}

func (f *footerBuilder) encodeFooter(file identity) []byte {
	output := binary.LittleEndian.AppendUint32(file.appendTo(f.encoded), uint32(len(f.encoded)))
	return binary.LittleEndian.AppendUint32(output, crc32.Checksum(output, castagnoli))
}

// decodeFooterSize returns the size of the footer that ends with the footerTrailerSize bytes of trailer.
func (i identity) decodeFooterSize(trailer []byte) (int64, error) {
	return int64(binary.LittleEndian.Uint32(trailer[identitySize:])) + footerTrailerSize, i.verify(trailer)
}

// decodeFooter appends to entries the records of a footer that was read at footerOffset.
func (i identity) decodeFooter(entries []entry, footer []byte, footerOffset int64) ([]entry, error) {
	if len(footer) < footerTrailerSize || footerOffset > largeOffset ||
		binary.LittleEndian.Uint32(footer[len(footer)-4:]) != crc32.Checksum(footer[:len(footer)-4], castagnoli) {
		return nil, errDamaged
	}
	var recordsEnd uint64
	for input := footer[:len(footer)-footerTrailerSize]; len(input) > 0; {
		if len(input) < body.StorageIDSize {
			return nil, errDamaged
		}
		gap, gapLength := binary.Uvarint(input[body.StorageIDSize:])
		if gapLength <= 0 || gap > largeOffset {
			return nil, errDamaged
		}
		size, sizeLength := binary.Uvarint(input[body.StorageIDSize+gapLength:])
		offset := recordsEnd + gap
		recordsEnd = offset + recordHeaderSize + size
		if sizeLength <= 0 || size > body.MaxSize || recordsEnd > uint64(footerOffset) {
			return nil, errDamaged
		}
		entries = append(entries, entry{body.StorageID(input), location{i.fileID, uint32(offset), uint32(size)}})
		input = input[body.StorageIDSize+gapLength+sizeLength:]
	}
	return entries, nil
}

func formatSegmentName(fileID uint32) string { return fmt.Sprintf("%010d%s", fileID, segmentSuffix) }

// formatLargeName puts the whole index entry in the name, so recovery does not open the file.
func formatLargeName(stored entry) string {
	return fmt.Sprintf("%010d-%s-%d%s", stored.fileID, stored.id, stored.size, largeSuffix)
}

func parseSegmentName(name string) (fileID uint32, valid bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return uint32(number), err == nil && number != 0 && name == formatSegmentName(uint32(number))
}

func parseLargeName(name string) (stored entry, valid bool) {
	fields := strings.Split(strings.TrimSuffix(name, largeSuffix), "-")
	if len(fields) != 3 {
		return entry{}, false
	}
	fileID, fileIDErr := strconv.ParseUint(fields[0], 10, 32)
	id, idErr := body.ParseStorageID(fields[1])
	size, sizeErr := strconv.ParseUint(fields[2], 10, 32)
	stored = entry{id, location{uint32(fileID), largeOffset, uint32(size)}}
	return stored, errors.Join(fileIDErr, idErr, sizeErr) == nil && fileID != 0 && size <= body.MaxSize && name == formatLargeName(stored)
}
