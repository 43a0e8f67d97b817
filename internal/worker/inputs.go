package worker

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/routing"
	"outstep/internal/world"
)

// maxInputsBytes bounds what the external inputs add to computeBytes.
const maxInputsBytes = world.MaxDueInputCount * (agentOverheadBytes + world.MaxInputBodyBytes)

// buildInputsRequest returns nil unless an input may be due.
func buildInputsRequest(message *pb.Task, agentID string) *pb.ReadInputsRequest {
	if message.GetInputCursor() == nil {
		return nil
	}
	uid := world.RunUID(message.GetRunUid())
	return pb.NewDueInputsRequest(uid, message.GetGeneration(), message.GetMinInputCount(),
		&pb.DueInputSelection{Agent: agentID, Step: message.GetStep(), Cursor: message.GetInputCursor()})
}

// fetchInputs asks the coordinator's server, which every worker with a session reaches.
func (task *task) fetchInputs(ctx context.Context, request *request) error {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for backoff := routing.NewRequestBackoff(); ; {
		list := new(pb.ExternalInputList)
		err := invokeLargeRead(ctx, task.session.worker.router.GetLeaderConnection(0), timer,
			rpc.ShardService_ReadInputs_FullMethodName, task.inputsRequest, list)
		switch code := status.Code(err); {
		case code == codes.OK:
			request.Inputs, request.receipt = list.SplitDueInputs(task.inputsRequest.GetDue().GetCursor())
			return nil
		case code == codes.NotFound || code == codes.FailedPrecondition || code == codes.InvalidArgument:
			return fmt.Errorf("cannot read the inputs: %w", err)
		case !backoff.Wait(ctx):
			return fmt.Errorf("cannot read the inputs: %w: %w", errFetchTimeout, err)
		}
	}
}

func computeInputsBytes(inputs []world.ExternalInput) (size int) {
	for index := range inputs {
		size += agentOverheadBytes + len(inputs[index].Body)
	}
	return size
}

// computeRecheckDigest takes the digest of the request's body.
func (request *request) computeRecheckDigest(digest uint64) uint64 {
	return request.receipt.ExtendDigest(world.ComputeRecheckDigest(digest, request.inboxBacklog))
}
