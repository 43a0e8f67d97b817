package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
)

func TestDecommissionProgressNamesWhatRemains(t *testing.T) {
	for replicaCount, expected := range []string{"server 1 is empty and awaits removal", "server 1 has 1 replica"} {
		var server api.ServerHealth
		server.ID, server.State, server.ReplicaCount = 1, api.ServerDecommissioning, replicaCount
		health := &api.ClusterHealth{Servers: []api.ServerHealth{server}}
		progress, err := describeDecommission(health, []uint64{1})
		require.NoError(t, err)
		require.Equal(t, expected, progress)
	}
}
