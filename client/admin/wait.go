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
	// A node takes a few seconds to notice some faults, such as removed files. So reports from just after one prove nothing.
	minHealthyDuration = 4 * time.Second
	// A gateway's report is complete only when its writes have ended, which can take 9 s.
	maxReportDelay    = 12 * time.Second
	maxListedProblems = 10
)

// WaitUntilHealthy returns a status once ListProblems has found nothing for 4 s, and every node has reported after that
// time. If it finds a problem after timeout, the error names it. Use it between the steps of a rolling restart.
func (c *Client) WaitUntilHealthy(ctx context.Context, timeout time.Duration) (*Status, error) {
	deadline := time.Now().Add(timeout)
	for healthySince := time.Now(); ; {
		maxReportAge := time.Since(healthySince) - minHealthyDuration // The response may be delayed, so its arrival does not count.
		status, err := c.GetStatus(ctx)
		if err == nil {
			err = joinProblems(status.ListProblems())
		} else if !errors.Is(err, client.ErrUnavailable) {
			return nil, err
		}
		if err != nil {
			healthySince = time.Now()
		} else if overdue := status.listOverdueReports(maxReportAge); len(overdue) == 0 && maxReportAge >= 0 {
			return status, nil
		} else if maxReportAge > maxReportDelay {
			err = joinProblems(overdue)
		}
		if err != nil && time.Now().After(deadline) {
			return nil, fmt.Errorf("the cluster is not healthy after %s: %w", timeout, err)
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Status) listOverdueReports(maxAge time.Duration) (reasons reasonList) {
	reasons.addNodes(s.Nodes, "not confirmed by a recent heartbeat", func(node Node) bool {
		return node.ReportAge == nil || time.Duration(*node.ReportAge) > maxAge
	})
	return reasons
}

func joinProblems(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(joinFirst(problems, maxListedProblems, "; "))
}
