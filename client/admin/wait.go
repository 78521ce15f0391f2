package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane/certkv/client"
)

const (
	statusPollInterval = 500 * time.Millisecond
	// A stopped node is listed as up for 2.5 s, and a restarted one reports its recovery with its next
	// heartbeat. So one healthy status proves nothing about a restart just before it.
	minHealthyDuration = 4 * time.Second
	maxListedProblems  = 10
)

// WaitUntilHealthy returns a status once ListProblems has found nothing for 4 s. If it finds a problem
// after timeout, the error names it. Use it between the steps of a rolling restart.
func (c *Client) WaitUntilHealthy(ctx context.Context, timeout time.Duration) (*Status, error) {
	deadline := time.Now().Add(timeout)
	for healthySince := time.Now(); ; {
		status, err := c.GetStatus(ctx)
		if err == nil {
			err = joinProblems(status.ListProblems())
		} else if !errors.Is(err, client.ErrUnavailable) {
			return nil, err
		}
		switch now := time.Now(); {
		case err == nil && now.Sub(healthySince) >= minHealthyDuration:
			return status, nil
		case err != nil && now.After(deadline):
			return nil, fmt.Errorf("the cluster is not healthy after %s: %w", timeout, err)
		case err != nil:
			healthySince = now
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func joinProblems(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(joinFirst(problems, maxListedProblems, "; "))
}
