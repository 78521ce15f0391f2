package routing

import (
	"log/slog"
	"time"
)

const (
	firstWarningDelay = 10 * time.Second
	warningInterval   = time.Minute
)

// contactLog reports a lasting loss of contact with the root leader. Single failures are normal, but
// a wrong address, an expired certificate or a removal would otherwise leave no trace in the log.
type contactLog struct {
	logger               *slog.Logger
	contactAt, warningAt time.Time
	hasWarned            bool
	lastErr              error
}

func newContactLog(logger *slog.Logger, now time.Time) *contactLog {
	return &contactLog{logger: logger, contactAt: now, warningAt: now.Add(firstWarningDelay)}
}

func (c *contactLog) recordPoll(hasRootContact bool, err error, now time.Time) {
	if hasRootContact {
		if c.hasWarned {
			c.logger.Info("contact with the root leader is restored", "duration", now.Sub(c.contactAt).Round(time.Second).String())
		}
		*c = *newContactLog(c.logger, now)
		return
	}
	if err != nil {
		c.lastErr = err
	}
	if !now.Before(c.warningAt) {
		c.logger.Warn("no contact with the root leader; check the control nodes and their addresses, and that this node's certificate has not expired and the node was not removed",
			"duration", now.Sub(c.contactAt).Round(time.Second).String(), "last_error", c.lastErr)
		c.warningAt, c.hasWarned = now.Add(warningInterval), true
	}
}
