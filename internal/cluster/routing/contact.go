package routing

import (
	"log/slog"
	"time"
)

const (
	firstWarningDelay = 10 * time.Second
	warningInterval   = time.Minute
)

// LeaderlessRemedy tells an operator what to do if control nodes answer but the root group has no leader.
const LeaderlessRemedy = "start every control node on its data directory, and check that they reach each other; " +
	"voters that log \"cannot rejoin\" are empty, and only if their data is gone permanently, run `certkv group declare-lost`"

// contactLog reports a lasting loss of contact with the root leader. Single failures are normal, but
// a wrong address, an expired certificate or a removal would otherwise leave no trace in the log.
type contactLog struct {
	logger               *slog.Logger
	contactAt, warningAt time.Time
	hasWarned            bool
	hasAnswer            bool // from any control node, since the last warning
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
	c.hasAnswer = c.hasAnswer || err == nil
	if now.Before(c.warningAt) {
		return
	}
	message := "no control node answers; check that they run, their addresses, " +
		"and that this node's certificate has not expired and the node was not removed"
	if c.hasAnswer {
		message = "control nodes answer, but know no leader of the root group; " + LeaderlessRemedy
	}
	c.logger.Warn(message, "duration", now.Sub(c.contactAt).Round(time.Second).String(), "last_error", c.lastErr)
	c.warningAt, c.hasWarned, c.hasAnswer = now.Add(warningInterval), true, false
}
