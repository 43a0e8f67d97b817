package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

func TestAZoneWithAMajorityIsAProblemAmongThreeZones(t *testing.T) {
	for zones, expectedCount := range map[string]int{"aaabc": 1, "aabbc": 0, "aaabb": 0} {
		health := &api.ClusterHealth{Shards: []api.ShardHealth{{DesiredIDs: []uint64{1, 2, 3, 4, 5}}}}
		for index, zone := range zones {
			health.Servers = append(health.Servers, api.ServerHealth{
				ServerAddress: api.ServerAddress{ID: uint64(index + 1)}, Zone: string(zone), State: api.ServerActive,
			})
		}
		addZoneProblems(health)
		require.Len(t, health.Problems, expectedCount, zones)
	}
}
