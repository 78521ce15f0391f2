package simulation

import (
	"cmp"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// flatWrite is the form in which the oracle reads one key of a command, at every feature level.
type flatWrite struct {
	*wire.Write
	placement body.Placement
	// position is that of its command and its result.
	position int
	command  *wire.Command // nil in a wire.CommitRequest
}

func flattenCommitRequest(request *wire.CommitRequest) (writes []flatWrite) {
	for position, write := range request.CloneVT().Writes {
		writes = append(writes, flatWrite{Write: write, position: position})
	}
	return writes
}

func flattenExecuteRequest(request *wire.ExecuteRequest) (writes []flatWrite) {
	for position, submission := range request.CloneVT().Submissions {
		buffer := &wire.CommandBuffer{}
		requireNoError(buffer.Decode(submission.Command, submission.Checksum))
		command, receipts, counts := &buffer.Command, submission.Receipts, submission.ReceiptCounts
		if command.Increment != nil { // No operation of the history has its put.
			writes = append(writes, flatWrite{Write: &wire.Write{Key: command.GetFirstKey()}, position: position, command: command})
			continue
		}
		for index := range max(len(command.Mutations), 1) {
			part, count := command.CloneVT(), len(receipts)
			if len(part.Mutations) > 0 {
				part.Mutations = part.Mutations[index : index+1]
			}
			if part.GetFirstPut() == nil {
				count = 0
			} else if len(counts) > 0 {
				count, counts = int(counts[0]), counts[1:]
			}
			placement := body.Placement(part.GetFirstPut().GetBody().GetPlacement())
			writes, receipts = append(writes, flatWrite{part.ConvertToWrite(receipts[:count]), placement, position, command}), receipts[count:]
		}
	}
	return writes
}

// observeCommit wraps reply, to show the oracle every result, including those that never reach the gateway.
func observeCommit(server *process, writes []flatWrite, reply func(*wire.CommitResponse, error)) func(*wire.CommitResponse, error) {
	for _, write := range writes {
		if o := server.findWriter(write); o != nil {
			o.arrivalTime = cmp.Or(o.arrivalTime, server.getElapsed())
		}
	}
	return func(response *wire.CommitResponse, err error) {
		for _, write := range writes {
			switch {
			case err != nil:
			case write.command != nil && server.findCounter(write.Key) != nil:
				server.observeIncrements(write.command, response.Results[write.position])
			default:
				server.observeWriteResult(write.Write, response.Results[write.position])
			}
		}
		if len(writes) == 0 || !server.drawChance(server.faults.commitReplyLossRate) {
			reply(response, err)
		}
	}
}
