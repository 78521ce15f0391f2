package metering

// slotKind says what a slot counts. The further keys of bulk requests have slots of their own, because two more counters
// in every slot would cost each get another cache line.
type slotKind uint32

const (
	requestSlot slotKind = iota
	furtherKeySlot
)

// slotCounts are the first fields of Counts. A furtherKeySlot uses only ReadCount and WriteCount.
type slotCounts struct{ ReadCount, WriteCount, ListCount, ReceivedBytes, SentBytes uint64 }

func (c *slotCounts) add(other slotCounts) {
	c.ReadCount += other.ReadCount
	c.WriteCount += other.WriteCount
	c.ListCount += other.ListCount
	c.ReceivedBytes += other.ReceivedBytes
	c.SentBytes += other.SentBytes
}

func (c *slotCounts) subtract(other slotCounts) {
	c.add(slotCounts{-other.ReadCount, -other.WriteCount, -other.ListCount, -other.ReceivedBytes, -other.SentBytes})
}

func (c slotCounts) isZero() bool { return c == slotCounts{} }

func (c slotCounts) expandCounts(kind slotKind) Counts {
	if kind == furtherKeySlot {
		return Counts{FurtherReadKeyCount: c.ReadCount, FurtherWrittenKeyCount: c.WriteCount}
	}
	return Counts{ReadCount: c.ReadCount, WriteCount: c.WriteCount, ListCount: c.ListCount, ReceivedBytes: c.ReceivedBytes, SentBytes: c.SentBytes}
}
