package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
)

// Each replica computes the digests of an earlier release's data from its own content, errors included. They become
// final once all voters have the same. A majority would not do: its members may be copies of one wrong replica. So a
// minority keeps its data, and only stops serving it.

const (
	migrationPollInterval = 200 * time.Millisecond
	// A sum that lacks a report after initialSumTimeout is requested again, with twice the timeout.
	initialSumTimeout = 2 * time.Second
	// conflictInterval separates the comparisons of replicas that have differed.
	conflictInterval = 5 * time.Second
)

// sumRequest is a shard's latest pb.Command.SumDigests.
type sumRequest struct {
	// id is 0 once the reports have been compared.
	id       uint64
	timeout  time.Duration
	deadline time.Time
}

// runMigrations advances the comparison of each shard that this server leads.
func (scrubber *Scrubber) runMigrations(ctx context.Context) {
	requests := map[int32]*sumRequest{}
	for contexts.Sleep(ctx, migrationPollInterval) {
		states, hasPolled := scrubber.GetStates(), false
		for index, route := range scrubber.config.GetRouting().GetShards() {
			shard := int32(index)
			isMigrating := func(nodeID uint64) bool { return states[nodeID].GetDigestReports()[shard].GetIsMigrating() }
			if route.GetLeader() != scrubber.config.NodeID || !slices.ContainsFunc(route.GetReplicas(), isMigrating) {
				delete(requests, shard)
				scrubber.states.storeConflict(shard, "")
				continue
			}
			if !hasPolled {
				states, hasPolled = scrubber.PollServers(ctx, &pb.ScrubRequest{}), true
			}
			if requests[shard] == nil {
				requests[shard] = &sumRequest{timeout: initialSumTimeout}
			}
			scrubber.compareSums(shard, route, states, requests[shard])
		}
	}
}

func (scrubber *Scrubber) compareSums(
	shard int32, route *pb.ShardRoute, states map[uint64]*pb.ScrubState, request *sumRequest,
) {
	// The voters omit a member whose disk was replaced, and a comparison without its successor could be of one replica.
	voterIDs, nodeIDsBySum, reportCount := route.GetVoters(), map[uint64][]uint64{}, 0
	if len(voterIDs) < min(scrubber.config.GetReplicaCount(), len(scrubber.config.GetAddresses())) {
		return
	}
	for _, nodeID := range voterIDs {
		switch report := states[nodeID].GetDigestReports()[shard]; {
		case report == nil || report.GetIsIncomplete():
			return
		case request.id != 0 && report.GetSum().GetId() == request.id:
			nodeIDsBySum[report.GetSum().GetSum()] = append(nodeIDsBySum[report.GetSum().GetSum()], nodeID)
			reportCount++
		}
	}
	switch {
	case reportCount == len(voterIDs) && len(nodeIDsBySum) == 1:
		sum := states[voterIDs[0]].GetDigestReports()[shard].GetSum()
		scrubber.config.Storage.Propose(shard, &pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: sum}})
		scrubber.states.storeConflict(shard, "")
		*request = sumRequest{timeout: initialSumTimeout, deadline: time.Now().Add(initialSumTimeout)}
	case reportCount == len(voterIDs):
		groups := slices.SortedFunc(maps.Values(nodeIDsBySum), slices.Compare)
		conflict := fmt.Sprintf("the groups of servers %v have different data of an earlier release", groups)
		for sum, nodeIDs := range nodeIDsBySum {
			if contested := (&pb.DigestSum{Id: request.id, Sum: sum, IsContested: true}); 2*len(nodeIDs) > reportCount {
				scrubber.config.Storage.Propose(shard,
					&pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: contested}})
			}
		}
		if scrubber.states.storeConflict(shard, conflict) {
			slog.Error("replicas differ, and none is rebuilt", "shard", shard, "conflict", conflict)
		}
		*request = sumRequest{timeout: initialSumTimeout, deadline: time.Now().Add(conflictInterval)}
	case time.Now().After(request.deadline):
		*request = sumRequest{rand.Uint64() | 1, 2 * request.timeout, time.Now().Add(request.timeout)}
		scrubber.config.Storage.Propose(shard, &pb.Command{Kind: &pb.Command_SumDigests{SumDigests: request.id}})
	}
}
