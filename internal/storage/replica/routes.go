package replica

import (
	"cmp"

	"outstep/internal/pb"
)

// maxHopCount is the number of reports through which a route may pass.
//
// Servers pass on each other's routes, so one that is cut off from a shard's replicas still learns its leader. A
// route must not outlive its origin, though. Each server keeps only its peers' latest reports, and its hop count is
// one more than the lowest among them. Once no replica reports the route, the lowest hop count in the cluster
// therefore grows with every exchange, and changed reports are exchanged at once.
const maxHopCount = 4

// mergeRoutes gives own each route of a peer's report that is better: one with a leader, then the
// higher term, then the fewer hops.
func mergeRoutes(own, peer *pb.NodeReport) {
	for shard, route := range peer.Routes {
		known, hopCount := own.Routes[shard], peer.HopCounts[shard]+1
		order := cmp.Or(
			cmp.Compare(min(route.GetLeader(), 1), min(known.GetLeader(), 1)),
			cmp.Compare(route.GetTerm(), known.GetTerm()),
			cmp.Compare(own.HopCounts[shard], hopCount),
		)
		if hopCount <= maxHopCount && (known == nil || order > 0) {
			own.Routes[shard], own.HopCounts[shard] = route, hopCount
		}
	}
}
