package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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

// ListReportedProblems returns the Problems of the cluster and of each node.
func (s *Status) ListReportedProblems() []string {
	problems := slices.Clone(s.Problems)
	for _, node := range s.Nodes {
		for _, problem := range node.Problems {
			problems = append(problems, fmt.Sprintf("node %s: %s", node.Name, problem))
		}
	}
	return problems
}

// ListProblems returns the reasons why the cluster lacks its full redundancy, or nothing if it is healthy.
func (s *Status) ListProblems() []string {
	problems := s.ListReportedProblems()
	addProblem := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	addProblem(s.IsStale, "the root group has no leader")
	addProblem(s.PlacementGroups.Total == 0, "the first placement waits for storage nodes")
	addProblem(s.PlacementGroups.Degraded > 0, "%d placement groups are degraded", s.PlacementGroups.Degraded)
	addProblem(s.PlacementGroups.Unwritable > 0, "%d placement groups are unwritable", s.PlacementGroups.Unwritable)
	addProblem(s.PlacementGroups.Moving > 0, "%d placement groups are moving", s.PlacementGroups.Moving)
	addProblem(s.MissingBodyCount > 0, "%d bodies are missing", s.MissingBodyCount)
	addProblem(s.PlacementGroups.Unconfirmed > 0, "%d placement groups have no confirmed copy of some bodies", s.PlacementGroups.Unconfirmed)
	for _, group := range s.Groups {
		addProblem(group.Leader == "", "group %d has no leader", group.ID)
	}
	for _, node := range s.Nodes {
		addProblem(node.State != NodeUp, "node %s is %s", node.Name, node.State)
		addProblem(node.IsDiskFailed, "the disk of node %s has failed", node.Name)
	}
	return problems
}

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
	if omittedCount := len(problems) - maxListedProblems; omittedCount > 0 {
		problems = append(problems[:maxListedProblems], fmt.Sprintf("and %d more", omittedCount))
	}
	return errors.New(strings.Join(problems, "; "))
}
