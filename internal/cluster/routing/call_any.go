package routing

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
)

// CallAny returns the response of one of nodeIDs, and that node. It asks the next one after a failure, and also,
// without abandoning the earlier ones, after each third of timeout. rpc.CodeInvalid is final. So is rpc.CodeBusy
// unless another call is outstanding, because the other nodes are probably as busy. While a response is arriving, it neither
// times out nor asks another node.
func CallAny[Q, R any, PQ rpc.Message[Q], PR rpc.Message[R]](ctx context.Context, client *rpc.Client, current *clustermap.Map,
	nodeIDs []uint32, method rpc.Method[Q, R, PQ, PR], request PQ, timeout time.Duration,
) (PR, uint32, error) {
	type outcome struct {
		response PR
		nodeID   uint32
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.Now().Add(timeout)
	outcomes := make(chan outcome, len(nodeIDs))
	last := outcome{err: rpc.Errorf(rpc.CodeUnavailable, "the map of epoch %d lists no replica to call", current.Epoch)}
	for startedCount, failedCount := 0, 0; failedCount < len(nodeIDs); {
		isOverdue := make(chan struct{})
		if remaining := time.Until(deadline); startedCount < len(nodeIDs) && remaining > 0 {
			nodeID := nodeIDs[startedCount]
			target := current.GetTarget(nodeID)
			go func() {
				response, _, err := method.Transfer(ctx, client, target, request, remaining)
				outcomes <- outcome{response, nodeID, err}
			}()
			go func() {
				method.WaitForTimeout(ctx, client, target, timeout/3)
				close(isOverdue)
			}()
			startedCount++
		} else if failedCount == startedCount {
			break
		}
		select {
		case last = <-outcomes:
			if last.err == nil || ctx.Err() != nil {
				return last.response, last.nodeID, last.err
			}
			failedCount++
			if code := rpc.Classify(last.err).Code; code == rpc.CodeInvalid || code == rpc.CodeBusy && failedCount == startedCount {
				return nil, last.nodeID, last.err
			}
		case <-isOverdue:
		}
	}
	return nil, last.nodeID, last.err
}
