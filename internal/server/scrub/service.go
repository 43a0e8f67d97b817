package scrub

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

const (
	pollInterval = 2 * time.Second
	pollTimeout  = 2 * time.Second
)

// GetStates returns the last known state of each server, by node id. This server's has the latest comparisons.
func (scrubber *Scrubber) GetStates() map[uint64]*pb.ScrubState { return scrubber.states.getStates() }

// PollServers passes request to every server, and returns the states of those that answer, by node id.
func (scrubber *Scrubber) PollServers(ctx context.Context, request *pb.ScrubRequest) map[uint64]*pb.ScrubState {
	return scrubber.pollUntil(ctx, request, func(uint64) bool { return false })
}

// pollUntil is PollServers, but ends once isLastAnswer, which gets the nodes that answer concurrently, returns true.
func (scrubber *Scrubber) pollUntil(
	ctx context.Context, request *pb.ScrubRequest, isLastAnswer func(nodeID uint64) bool,
) map[uint64]*pb.ScrubState {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	nodeIDs := slices.Collect(maps.Keys(scrubber.config.GetAddresses()))
	states, _ := callNodes(nodeIDs, func(nodeID uint64) (*pb.ScrubState, error) {
		state, err := scrubber.config.GetClient(nodeID).PollScrub(ctx, request)
		if err == nil && isLastAnswer(nodeID) {
			cancel()
		}
		return state, err
	})
	for nodeID, state := range states {
		scrubber.states.storePeerState(nodeID, state)
	}
	return states
}

// MayBeDisputed is IsDisputed after a poll, since a server that returns knows nothing of a conflict in its absence. The
// poll ends once a majority of the shard's other voters has answered. If no other server answers, the result is true.
func (scrubber *Scrubber) MayBeDisputed(shard int) bool {
	ownID := scrubber.config.NodeID
	var voterIDs []uint64
	if routes := scrubber.config.GetRouting().GetShards(); shard < len(routes) {
		voterIDs = slices.Clone(routes[shard].GetVoters())
	}
	voterIDs = slices.DeleteFunc(voterIDs, func(nodeID uint64) bool { return nodeID == ownID })
	var answerCount atomic.Int64
	states := scrubber.pollUntil(context.Background(), &pb.ScrubRequest{}, func(nodeID uint64) bool {
		return slices.Contains(voterIDs, nodeID) && int(answerCount.Add(1)) > len(voterIDs)/2
	})
	delete(states, ownID)
	return len(states) == 0 || scrubber.IsDisputed(shard)
}

// callNodes calls call concurrently. Each node gets an entry in one of the results.
func callNodes[Response any](
	nodeIDs []uint64, call func(nodeID uint64) (Response, error),
) (responses map[uint64]Response, failures map[uint64]error) {
	responses, failures = map[uint64]Response{}, map[uint64]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, nodeID := range nodeIDs {
		calls.Go(func() {
			response, err := call(nodeID)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				responses[nodeID] = response
			} else {
				failures[nodeID] = err
			}
		})
	}
	calls.Wait()
	return responses, failures
}

// PollScrub implements rpc.ScrubService.
func (scrubber *Scrubber) PollScrub(_ context.Context, request *pb.ScrubRequest) (*pb.ScrubState, error) {
	if request.GetId() != 0 {
		if err := scrubber.requests.addRequest(request); err != nil {
			return nil, err
		}
	}
	return scrubber.states.getOwnState(), nil
}

// ComputeChecksum implements rpc.ScrubService.
func (scrubber *Scrubber) ComputeChecksum(
	ctx context.Context, request *pb.ChecksumRequest,
) (*pb.ChecksumResponse, error) {
	response, err := scrubber.config.Storage.ComputeChecksum(ctx, request)
	switch {
	case errors.Is(err, datadir.ErrCorrupt):
		return nil, status.Error(codes.DataLoss, pb.FormatError(err))
	case err != nil:
		return nil, status.Error(codes.Unavailable, pb.FormatError(err))
	}
	return response, nil
}

// ReportDivergence implements rpc.ScrubService.
func (scrubber *Scrubber) ReportDivergence(_ context.Context, report *pb.DivergenceReport) (*emptypb.Empty, error) {
	scrubber.config.Storage.RebuildReplica(report)
	scrubber.states.storeDivergence(report)
	scrubber.states.saveIfDueWithin(saveInterval)
	return &emptypb.Empty{}, nil
}
