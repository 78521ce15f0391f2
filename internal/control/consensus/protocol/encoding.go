package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/release"
)

// The Raft library's messages have no generated marshalling code, and reflection would double the
// CPU cost of replication. Messages and log records are therefore sequences of varints.

// ErrMalformed reports bytes that no encoder of this package produced.
var ErrMalformed = errors.New("malformed encoding")

// AppendUints appends each value as a varint.
func AppendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends data with its length.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AppendMembership appends m.
func AppendMembership(buffer []byte, m Membership) []byte {
	return AppendIDs(AppendIDs(AppendIDs(AppendUints(buffer, m.Index), m.Voters), m.Outgoing), m.Learners)
}

// AppendLog appends log.
func AppendLog(buffer []byte, log Log) []byte {
	state := log.HardState
	return appendEntries(AppendUints(buffer, state.Term, state.Vote, state.Commit, log.Base.Term, log.Base.Index), log.Entries)
}

// AppendIDs appends a count and that many replica ids.
func AppendIDs(buffer []byte, ids []uint64) []byte {
	return AppendUints(AppendUints(buffer, uint64(len(ids))), ids...)
}

// appendEntries appends entries, whose indexes are consecutive.
func appendEntries(buffer []byte, entries []*pb.Entry) []byte {
	buffer = AppendUints(buffer, uint64(len(entries)))
	if len(entries) > 0 {
		buffer = AppendUints(buffer, entries[0].GetIndex())
	}
	for _, entry := range entries {
		buffer = AppendBytes(AppendUints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
	}
	return buffer
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Decoder reads what the Append functions wrote. After an error it returns zero values.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Err returns the first failure: ErrMalformed, or errors.ErrUnsupported for an unknown entry type.
func (d *Decoder) Err() error { return d.err }

// HasMore reports whether unread bytes remain and no read has failed.
func (d *Decoder) HasMore() bool { return len(d.data) > 0 }

func (d *Decoder) require(condition bool) bool {
	if !condition {
		d.data, d.err = nil, cmp.Or(d.err, ErrMalformed)
	}
	return condition
}

// ReadUint reads a varint.
func (d *Decoder) ReadUint() uint64 {
	value, size := binary.Uvarint(d.data)
	if !d.require(size > 0) {
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readCount reads the number of following items, each of which takes at least one byte.
func (d *Decoder) readCount() int {
	if count := d.ReadUint(); d.require(count <= uint64(len(d.data))) {
		return int(count)
	}
	return 0
}

// ReadBytes returns a slice of the decoder's input.
func (d *Decoder) ReadBytes() []byte {
	length := d.readCount()
	if length == 0 {
		return nil
	}
	data := d.data[:length:length]
	d.data = d.data[length:]
	return data
}

// ReadPosition reads a term and an index.
func (d *Decoder) ReadPosition() Position { return Position{d.ReadUint(), d.ReadUint()} }

// ReadMembership reads a membership.
func (d *Decoder) ReadMembership() Membership {
	return Membership{Index: d.ReadUint(), Voters: d.ReadIDs(), Outgoing: d.ReadIDs(), Learners: d.ReadIDs()}
}

// ReadLog reads a log, copying its entries.
func (d *Decoder) ReadLog() Log {
	return Log{HardState{d.ReadUint(), d.ReadUint(), d.ReadUint()}, d.ReadPosition(), d.readEntries()}
}

// ReadIDs reads what AppendIDs wrote.
func (d *Decoder) ReadIDs() (ids []uint64) {
	for range d.readCount() {
		ids = append(ids, d.ReadUint())
	}
	return ids
}

// entryFields holds an entry and the targets of its pointers in one allocation.
type entryFields struct {
	entry       pb.Entry
	term, index uint64
	entryType   pb.EntryType
}

func (d *Decoder) readEntries() (entries []*pb.Entry) {
	count := d.readCount()
	if count == 0 {
		return nil
	}
	firstIndex := d.ReadUint()
	for i := 0; i < count && d.err == nil; i++ {
		f := &entryFields{index: firstIndex + uint64(i), term: d.ReadUint(), entryType: pb.EntryType(d.ReadUint())}
		f.entry.Term, f.entry.Index, f.entry.Type, f.entry.Data = &f.term, &f.index, &f.entryType, bytes.Clone(d.ReadBytes())
		if d.err == nil && hasUnknownType(&f.entry) {
			d.data, d.err = nil, release.NewUnknownError("log entry %d has type %d", f.index, f.entryType)
		}
		entries = append(entries, &f.entry)
	}
	return entries
}
