package socket

// DiscardInput precedes Close after a complete response. Closing with unread input resets the connection, and the
// kernel then discards the unsent output. Unlike Drain, it does not wait, so later input still causes a reset.
func (c *PolledConn) DiscardInput() {
	unreadCount := countUnreadBytes(c.descriptor)
	for discarded := make([]byte, min(unreadCount, maxRecordBytes)); unreadCount > 0; {
		count, err := c.tryReadSocket(discarded)
		if count == 0 || err != nil {
			return
		}
		unreadCount -= count
	}
}
