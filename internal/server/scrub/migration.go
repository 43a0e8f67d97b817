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

// Each replica computes the digests of an earlier release's data from its own content, errors included. It serves once
// a majority of the voters have the same. They become final only once all do, since the members of a majority may be
// copies of one wrong replica. So a minority keeps its data.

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
	voterCount := max(len(route.GetVoters()),
		min(scrubber.config.GetReplicaCount(), len(scrubber.config.GetAddresses())))
	nodeIDsBySum, completeCount, reportCount, isAwaited := map[uint64][]uint64{}, 0, 0, false
	for _, nodeID := range route.GetVoters() {
		if report := states[nodeID].GetDigestReports()[shard]; report != nil && !report.GetIsIncomplete() {
			completeCount, isAwaited = completeCount+1, isAwaited || !report.GetHasMajority()
			if request.id != 0 && report.GetSum().GetId() == request.id {
				nodeIDsBySum[report.GetSum().GetSum()] = append(nodeIDsBySum[report.GetSum().GetSum()], nodeID)
				reportCount++
			}
		}
	}
	isUseful := completeCount == voterCount || isAwaited && 2*completeCount > voterCount
	if !isUseful || reportCount < completeCount && time.Now().Before(request.deadline) {
		return
	}
	for sum, nodeIDs := range nodeIDsBySum {
		if agreed := (&pb.DigestSum{Id: request.id, Sum: sum}); 2*len(nodeIDs) > voterCount {
			agreed.IsContested = len(nodeIDs) < voterCount
			scrubber.config.Storage.Propose(shard,
				&pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: agreed}})
		}
	}
	switch {
	case reportCount < completeCount:
		*request = sumRequest{rand.Uint64() | 1, 2 * request.timeout, time.Now().Add(request.timeout)}
		scrubber.config.Storage.Propose(shard, &pb.Command{Kind: &pb.Command_SumDigests{SumDigests: request.id}})
	case len(nodeIDsBySum) == 1:
		scrubber.states.storeConflict(shard, "")
		*request = sumRequest{timeout: initialSumTimeout, deadline: time.Now().Add(migrationPollInterval)}
	default:
		groups := slices.SortedFunc(maps.Values(nodeIDsBySum), slices.Compare)
		conflict := fmt.Sprintf("the groups of servers %v have different data of an earlier release", groups)
		if scrubber.states.storeConflict(shard, conflict) {
			slog.Error("replicas differ, and none is rebuilt", "shard", shard, "conflict", conflict)
		}
		*request = sumRequest{timeout: initialSumTimeout, deadline: time.Now().Add(conflictInterval)}
	}
}
