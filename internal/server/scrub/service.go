package scrub

import (
	"context"
	"sync"
	"time"

	"outstep/internal/pb"
)

const (
	pollInterval = 2 * time.Second
	pollTimeout  = 2 * time.Second
)

// GetStates returns the last known state of each server, by node id.
func (scrubber *Scrubber) GetStates() map[uint64]*pb.ScrubState { return scrubber.states.getStates() }

// PollServers passes request to every server, and returns the states of those that answer, by node id.
func (scrubber *Scrubber) PollServers(ctx context.Context, request *pb.ScrubRequest) map[uint64]*pb.ScrubState {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	states := map[uint64]*pb.ScrubState{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for nodeID := range scrubber.config.GetAddresses() {
		calls.Go(func() {
			if state, err := scrubber.config.GetClient(nodeID).PollScrub(ctx, request); err == nil {
				scrubber.states.storePeerState(nodeID, state)
				mutex.Lock()
				defer mutex.Unlock()
				states[nodeID] = state
			}
		})
	}
	calls.Wait()
	return states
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
