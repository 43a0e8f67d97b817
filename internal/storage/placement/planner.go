package placement

import (
	"cmp"
	"slices"

	"outstep/internal/pb"
)

// planner makes the automatic changes of one version of the map.
type planner struct {
	balancer
	core *Core
	// incoming lists the shards that are moving to each node.
	incoming map[uint64][]int
	// shardBytes has the size of each shard's largest replica.
	shardBytes map[int]uint64
}

func newPlanner(core *Core, next *pb.ClusterMap) *planner {
	p := &planner{balancer: newBalancer(next), core: core, incoming: map[uint64][]int{}, shardBytes: map[int]uint64{}}
	for _, report := range core.reports {
		for shard, size := range report.GetServer().GetReplicaBytes() {
			p.shardBytes[int(shard)] = max(p.shardBytes[int(shard)], size)
		}
	}
	return p
}

// planChanges starts the most urgent moves first, since the targets take only a few at a time.
func (p *planner) planChanges() {
	p.trackMoves()
	p.updateServers()
	shards := p.listShardsByRisk()
	for _, plan := range []func(index int){p.cancelHealing, p.healShard, p.retainVoters, p.resizeShard, p.drainShard} {
		for _, index := range shards {
			plan(index)
		}
	}
	p.balanceShards(shards)
	if !slices.ContainsFunc(p.next.Shards, isMoving) {
		balanceLeaders(p.next)
	}
}

// trackMoves ends the moves that the leaders have completed, and counts the others.
func (p *planner) trackMoves() {
	for index, shard := range p.next.Shards {
		if p.core.getRoute(index).GetReachedVersion() == shard.Version {
			shard.PreviousNodeIds, shard.FailedNodeIds = nil, nil
		}
		for _, id := range shard.NodeIds {
			if isJoining(shard, id) {
				p.incoming[id] = append(p.incoming[id], index)
			}
		}
	}
}

func (p *planner) updateServers() {
	for _, server := range listMembers(p.next) {
		report := p.core.getServerReport(server.Id)
		if report != nil {
			// The address with which an operator added the server may be a proxy's, so it outlasts the first report.
			if server.Address == "" || server.ReportedAddress != "" && server.ReportedAddress != report.Address {
				server.Address = report.Address
			}
			server.ReportedAddress, server.Zone = report.Address, report.Zone
		} else if p.core.isRelocated() {
			server.Address = "" // Once the map has the new addresses, nothing else shows that it may be a copy.
		}
		// A server cannot delete its replicas from a hung disk, or if it cannot hear of their removal.
		isDeletingReplicas := len(report.GetReplicaBytes()) > 0 && p.core.isUp(server.Id)
		if p.core.isRemovalFinal(server.Id) && !isDeletingReplicas && !p.mayNeedServer(server.Id) {
			server.State = pb.ServerState_SERVER_STATE_REMOVED
			if server.Address == "" {
				server.Address, server.MayServeOriginal = server.ReportedAddress, true
			}
		}
	}
}

// mayNeedServer reports whether any shard may have a member on the server. It checks the leaders' routes too, because
// the map omits the target of a canceled move, which may already vote, and the former nodes of a rolled-back shard.
func (p *planner) mayNeedServer(id uint64) bool {
	for index, shard := range p.next.Shards {
		route := p.core.getRoute(index)
		if involvesNode(shard, id) || !route.GetIsFromLeader() || slices.Contains(route.Replicas, id) {
			return true
		}
	}
	return false
}

// listShardsByRisk returns the shards that have a leader to move them, those with the fewest running voters first.
func (p *planner) listShardsByRisk() (shards []int) {
	voterCounts := make([]int, len(p.next.Shards))
	for index := range p.next.Shards {
		if p.core.getRoute(index).GetIsFromLeader() {
			shards = append(shards, index)
			voterCounts[index] = len(p.selectNodes(index, p.isRunningVoter))
		}
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(voterCounts[a], voterCounts[b]) })
	return shards
}

// nodeFilter tests a node with respect to the shard of this index.
type nodeFilter func(index int, id uint64) bool

func (p *planner) isRunningVoter(index int, id uint64) bool {
	return p.core.isUp(id) && slices.Contains(p.core.getRoute(index).Voters, id)
}

func (p *planner) lacksRunningVoter(index int, id uint64) bool { return !p.isRunningVoter(index, id) }

func (p *planner) isFollower(index int, id uint64) bool { return id != p.core.getRoute(index).Leader }

// selectNodes returns the desired nodes of a shard that pass filter.
func (p *planner) selectNodes(index int, filter nodeFilter) []uint64 {
	nodeIDs := slices.Clone(p.next.Shards[index].NodeIds)
	return slices.DeleteFunc(nodeIDs, func(id uint64) bool { return !filter(index, id) })
}

// selectSources returns those of the nodes that pass filter whose loss disturbs the shard least. The leader goes
// last, so that it hands over only once, and to a node that stays.
func (p *planner) selectSources(index int, filter nodeFilter) []uint64 {
	for _, isPreferred := range []nodeFilter{p.lacksRunningVoter, p.isFollower} {
		passesBoth := func(index int, id uint64) bool { return filter(index, id) && isPreferred(index, id) }
		if sources := p.selectNodes(index, passesBoth); len(sources) > 0 {
			return sources
		}
	}
	return p.selectNodes(index, filter)
}

// cancelHealing restores a failed node to the placement if it votes again before its replacement does.
func (p *planner) cancelHealing(index int) {
	shard := p.next.Shards[index]
	for _, id := range shard.FailedNodeIds {
		replacements := p.selectNodes(index, func(index int, id uint64) bool {
			return isJoining(shard, id) && !p.isRunningVoter(index, id)
		})
		if p.isRunningVoter(index, id) && isActive(findServer(p.next, id)) && !p.core.isCrashLooping(id) {
			p.tryMove(index, replacements, []uint64{id})
		}
	}
}

// healShard does not wait for an earlier move, whose target may be the node that has failed.
func (p *planner) healShard(index int) {
	shard := p.next.Shards[index]
	for _, id := range shard.NodeIds {
		if p.core.hasFailed(id) && p.tryBestTarget(index, []uint64{id}) &&
			slices.Contains(shard.PreviousNodeIds, id) {
			shard.FailedNodeIds = sortUnion(shard.FailedNodeIds, []uint64{id})
		}
	}
}

// retainVoters ends a deadlock: keepsMajority forbids replacing a lost node with a new one, and the leader needs the
// outgoing voters for its quorum. One of those replaces the lost node, even if it must then be drained. One exists,
// since the running voters are a majority and the other desired voters are not.
func (p *planner) retainVoters(index int) {
	for _, id := range p.next.Shards[index].NodeIds {
		isLost := p.core.hasFailed(id) || p.isLeaving(index, id) && !p.core.isUp(id)
		if isLost && !p.keepsMajority(move{shard: index, source: id}) {
			isDown := func(voter uint64) bool { return !p.core.isUp(voter) }
			p.tryMove(index, []uint64{id}, slices.DeleteFunc(slices.Clone(p.core.getRoute(index).Voters), isDown))
		}
	}
}

func (p *planner) resizeShard(index int) {
	shard, none := p.next.Shards[index], []uint64{0}
	for range int(p.next.ReplicaCount) - len(shard.NodeIds) {
		p.tryBestTarget(index, none)
	}
	for range len(shard.NodeIds) - int(p.next.ReplicaCount) {
		sources := p.selectSources(index, p.isLeaving)
		if len(sources) == 0 {
			sources = p.selectSources(index, func(int, uint64) bool { return true })
		}
		p.tryMove(index, sources, none)
	}
}

func (p *planner) isLeaving(_ int, id uint64) bool { return !isActive(findServer(p.next, id)) }

// drainShard replaces one decommissioned node at a time, or at once the target of a move that has become one.
func (p *planner) drainShard(index int) {
	shard := p.next.Shards[index]
	sources := p.selectSources(index, func(index int, id uint64) bool {
		return p.isLeaving(index, id) && (!isMoving(shard) || isJoining(shard, id))
	})
	if len(sources) > 0 {
		p.tryBestTarget(index, sources)
	}
}

// balanceShards always takes the best move of any shard, since a worse one may have to be undone.
// For the same reason it does nothing while a server is being decommissioned.
func (p *planner) balanceShards(shards []int) {
	if countActiveServers(p.next) < len(listMembers(p.next)) {
		return
	}
	for {
		var best move
		for _, index := range shards {
			if candidate := p.chooseBalancingMove(index); compareMoves(candidate, best) < 0 {
				best = candidate
			}
		}
		if !best.isImprovement() {
			return
		}
		p.applyMove(best)
	}
}

// chooseBalancingMove returns the zero move unless the shard is healthy. It never moves the coordinator.
func (p *planner) chooseBalancingMove(index int) move {
	if isMoving(p.next.Shards[index]) || len(p.selectNodes(index, p.lacksRunningVoter)) > 0 {
		return move{}
	}
	sources := p.selectNodes(index, p.isFollower)
	if index != 0 {
		sources = append(sources, p.next.Shards[index].NodeIds...) // The followers come first, and so win ties.
	}
	best, _ := p.chooseMove(index, sources, p.listAvailableTargets(index, sources))
	return best
}

func (p *planner) tryBestTarget(index int, sources []uint64) bool {
	return p.tryMove(index, sources, p.listAvailableTargets(index, sources))
}

// tryMove starts the cheapest move from one of sources to one of targets, and reports whether there is one.
func (p *planner) tryMove(index int, sources, targets []uint64) bool {
	best, exists := p.chooseMove(index, sources, targets)
	exists = exists && p.keepsMajority(best)
	if exists {
		p.applyMove(best)
	}
	return exists
}

// keepsMajority reports whether the desired nodes would still include a majority of the shard's voters. A group is
// bootstrapped again only with the answers of all desired nodes, and they then cannot all be unaware of a live quorum.
func (p *planner) keepsMajority(chosen move) bool {
	voters := p.core.getRoute(chosen.shard).Voters
	kept := p.selectNodes(chosen.shard, func(_ int, id uint64) bool {
		return id != chosen.source && slices.Contains(voters, id)
	})
	return !slices.Contains(voters, chosen.source) || slices.Contains(voters, chosen.target) ||
		len(kept) > len(voters)/2
}

func (p *planner) applyMove(chosen move) {
	startMove(p.next.Shards[chosen.shard], p.countMove(chosen), p.next.Version)
	p.incoming[chosen.target] = append(p.incoming[chosen.target], chosen.shard)
}
