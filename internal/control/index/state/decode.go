package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// decodedEntry is a log entry of any feature level. Its Commands and Writes are read only through commands.
type decodedEntry struct {
	*wire.IndexEntry
	commands []command
	// hasDamagedTimes reports a checksum mismatch. The entry is then empty.
	hasDamagedTimes bool
}

func (e decodedEntry) iterateMutations(yield func(*wire.Mutation) bool) {
	for index := range e.commands {
		for _, mutation := range e.commands[index].Mutations {
			if !yield(mutation) {
				return
			}
		}
	}
}

// command is a wire.LoggedCommand or a wire.LoggedWrite, as apply takes it.
type command struct {
	wire.CommandBuffer
	// isDamaged reports a checksum mismatch. The command is then empty.
	isDamaged bool
	// position is that of the command in its entry, and keyPosition that of its first key among the entry's keys.
	position, keyPosition int
	// requestIndex selects the increment whose identity and deadline the command has at the moment.
	requestIndex  int
	receiptChecks []*wire.ReceiptCheck // one for each put
	versionRule   versionRule
	legacy        legacyPut
}

// versionRule says when a command takes the group's next version.
type versionRule uint8

const (
	versionNever versionRule = iota
	// If the counter depended on an outcome, one wrong head would change the versions of all later commands.
	versionAlways
	// versionIfCommitted is the rule of format 1.
	versionIfCommitted
)

// entryDecoder reuses the messages of commands, which would be the largest allocation of a follower.
type entryDecoder struct {
	logged   []*wire.LoggedCommand
	writes   []*wire.LoggedWrite
	heads    [][]byte
	commands []command
}

// decodeEntry fails on anything that a later release has added. The entry refers to data, and its commands and
// previous heads are valid until the next call.
func (d *entryDecoder) decodeEntry(data []byte) (decodedEntry, error) {
	clear(d.heads)
	for _, logged := range d.logged {
		logged.ResetVT()
	}
	for _, write := range d.writes {
		*write = wire.LoggedWrite{}
	}
	entry := decodedEntry{IndexEntry: &wire.IndexEntry{Commands: d.logged[:0], Writes: d.writes[:0], PreviousHeads: d.heads[:0]}}
	err := entry.UnmarshalVTUnsafe(data)
	d.logged, d.writes, d.heads = entry.Commands, entry.Writes, entry.PreviousHeads
	if err != nil {
		return entry, err
	}
	if entry.HasDamagedTimes() {
		return decodedEntry{IndexEntry: &wire.IndexEntry{}, hasDamagedTimes: true}, nil
	}
	err = cmp.Or(wire.CheckKnown(entry.IndexEntry), release.CheckEntryFeatureLevel(entry.FeatureLevel),
		wire.CheckKnownHeads(entry.MoveStep.GetChunk().GetHeads()...))
	for _, record := range entry.MoveStep.GetChunk().GetHistoryRecords() {
		err = cmp.Or(err, wire.CheckKnownHeads(record.ReplacedHead))
	}
	count := len(entry.Commands) + len(entry.Writes)
	d.commands = slices.Grow(d.commands[:0], count)[:count]
	for position, keyPosition := 0, 0; position < count && err == nil; position++ {
		next := &d.commands[position]
		next.position, next.keyPosition, next.requestIndex = position, keyPosition, 0
		if position < len(entry.Commands) {
			err = next.decodeLogged(entry.Commands[position])
		} else {
			err = next.convertLoggedWrite(entry.Writes[position-len(entry.Commands)], entry.ReservesVersions)
		}
		if keyPosition += max(len(next.Mutations), 1); next.isDamaged {
			entry.BasisIndex = 0 // Its number of keys is unknown, and so are the positions of the later previous heads.
		}
	}
	entry.commands = d.commands
	return entry, err
}

func (c *command) decodeLogged(logged *wire.LoggedCommand) error {
	err := c.Decode(logged.Command, logged.Checksum)
	c.isDamaged = errors.Is(err, wire.ErrChecksumMismatch)
	c.receiptChecks, c.versionRule, c.legacy = logged.ReceiptChecks, versionNever, legacyPut{}
	if c.isDamaged {
		return nil
	}
	if err == nil && len(c.receiptChecks) < c.CountPuts() {
		return errors.New("a put has no receipt check")
	}
	if len(c.Mutations) > 0 {
		c.versionRule = versionAlways
	}
	if logged.IsDeadlineForeign {
		*c.Deadline = wire.CommandDeadline{} // It has passed.
		for _, request := range c.Increment.GetRequests() {
			request.Deadline = c.Deadline
		}
	}
	return err
}

// EncodeEntry returns the data of a log entry.
func EncodeEntry(entry *wire.IndexEntry) []byte {
	encoded, err := entry.MarshalVT()
	if err != nil {
		panic(err) // The generated encoder has no failing path for this schema.
	}
	return encoded
}
