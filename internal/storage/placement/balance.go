package placement

import (
	"cmp"
	"slices"

	"outstep/internal/pb"
)

// move replaces one node of a shard. With source 0 it adds a replica, and with target 0 it removes one.
type move struct {
	shard          int
	source, target uint64
	// zoneCost is the change in the number of pairs of the shard's replicas that share a zone.
	zoneCost int
	// loadCost is the change in the sum, over all servers, of the squared number of replicas.
	loadCost int
}

func compareMoves(a, b move) int {
	return cmp.Or(cmp.Compare(a.zoneCost, b.zoneCost), cmp.Compare(a.loadCost, b.loadCost))
}

// isImprovement holds for a move that lowers the costs, zones first. They are bounded below, so balancing ends.
func (m move) isImprovement() bool { return compareMoves(m, move{}) < 0 }

// balancer rates changes to the desired nodes of a map.
type balancer struct {
	next *pb.ClusterMap
	// replicaCounts has the number of desired replicas on each node.
	replicaCounts map[uint64]int
}

func newBalancer(next *pb.ClusterMap) balancer {
	b := balancer{next: next, replicaCounts: map[uint64]int{}}
	for _, shard := range next.Shards {
		for _, id := range shard.NodeIds {
			b.replicaCounts[id]++
		}
	}
	return b
}

func (b balancer) rateMove(shard int, source, target uint64) move {
	rated := move{shard: shard, source: source, target: target}
	sourceZone, targetZone := findServer(b.next, source).GetZone(), findServer(b.next, target).GetZone()
	for _, id := range b.next.Shards[shard].NodeIds {
		if id == source || sourceZone == targetZone {
			continue
		}
		switch findServer(b.next, id).Zone {
		case "": // A server without a zone shares it with no other.
		case sourceZone:
			rated.zoneCost--
		case targetZone:
			rated.zoneCost++
		}
	}
	if source != 0 {
		rated.loadCost -= 2*b.replicaCounts[source] - 1
	}
	if target != 0 {
		rated.loadCost += 2*b.replicaCounts[target] + 1
	}
	return rated
}

// chooseMove returns the first of the cheapest moves from one of sources to one of targets.
func (b balancer) chooseMove(shard int, sources, targets []uint64) (best move, exists bool) {
	for _, target := range targets {
		if slices.Contains(b.next.Shards[shard].NodeIds, target) {
			continue
		}
		for _, source := range sources {
			if rated := b.rateMove(shard, source, target); !exists || compareMoves(rated, best) < 0 {
				best, exists = rated, true
			}
		}
	}
	return best, exists
}

// countMove returns the shard's nodes after chosen, which the caller must store.
func (b balancer) countMove(chosen move) []uint64 {
	b.replicaCounts[chosen.source]--
	b.replicaCounts[chosen.target]++
	return replaceNode(b.next.Shards[chosen.shard].NodeIds, chosen.source, chosen.target)
}

// separateZones makes every improving move in the map of a cluster that has no data yet.
func separateZones(initial *pb.ClusterMap) {
	b := newBalancer(initial)
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index, shard := range initial.Shards {
			if best, _ := b.chooseMove(index, shard.NodeIds, initial.InitialLayout.NodeIds); best.isImprovement() {
				shard.NodeIds, hasChanged = b.countMove(best), true
			}
		}
	}
	balanceLeaders(initial)
}

// balanceLeaders gives a shard another preferred leader if that one has at least two fewer. It leaves out shard 0,
// whose leader moves only when it has to.
func balanceLeaders(next *pb.ClusterMap) {
	leaderCounts := map[uint64]int{}
	for _, shard := range next.Shards {
		leaderCounts[shard.NodeIds[0]]++
	}
	for _, shard := range next.Shards[1:] {
		current := shard.NodeIds[0]
		best := slices.MinFunc(shard.NodeIds, func(a, b uint64) int { return leaderCounts[a] - leaderCounts[b] })
		if leaderCounts[current]-leaderCounts[best] >= 2 {
			shard.NodeIds[slices.Index(shard.NodeIds, best)], shard.NodeIds[0] = current, best
			leaderCounts[current]--
			leaderCounts[best]++
		}
	}
}
