package health

import (
	"maps"
	"slices"

	"outstep/internal/rpc/api"
)

// minZoneCount is the least number of zones with which a cluster can survive the loss of any one.
const minZoneCount = 3

// addZoneProblems reports each zone in which the map places a majority of some shard's replicas.
func addZoneProblems(health *api.ClusterHealth) {
	idsByZone := map[string][]uint64{}
	for _, server := range health.Servers {
		if server.State == api.ServerActive && server.Zone != "" {
			idsByZone[server.Zone] = append(idsByZone[server.Zone], server.ID)
		}
	}
	if len(idsByZone) < minZoneCount {
		return
	}
	for _, zone := range slices.Sorted(maps.Keys(idsByZone)) {
		isOutside := func(id uint64) bool { return !slices.Contains(idsByZone[zone], id) }
		if slices.ContainsFunc(health.Shards, func(shard api.ShardHealth) bool {
			return 2*len(slices.DeleteFunc(slices.Clone(shard.DesiredIDs), isOutside)) > len(shard.DesiredIDs)
		}) {
			addProblem(health, "zone %s has a majority of a shard's replicas, so its loss stops the runs; "+
				"add servers in other zones, or use 3 replicas", zone)
		}
	}
}
