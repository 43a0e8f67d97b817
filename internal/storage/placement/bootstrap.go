package placement

import (
	"fmt"
	"slices"

	"outstep/internal/pb"
)

// An empty server cannot tell a first start from a lost or unmounted disk, so only an operator's request creates a
// cluster. One server creates the first map and saves it before any peer learns of it, so there is only one.

// GetBootstrapNodeID returns the server that creates the first map. Empty servers accept each other only if their
// command lines list the same ids, so they agree on it.
func (c *Core) GetBootstrapNodeID() uint64 { return c.layout.NodeIds[0] }

// BuildFirstMap requires that this is the bootstrap node, and has no map. The driver saves the result, and then passes
// it to AdoptMap.
func (c *Core) BuildFirstMap() (*pb.ClusterMap, error) {
	layout := resolveLayout(c.layout)
	if err := CheckReplicaCount(int(layout.ReplicaCount), len(layout.NodeIds)); err != nil {
		return nil, fmt.Errorf("%w; list them all in --peers", err)
	}
	for _, id := range layout.NodeIds {
		switch report := c.reports[id]; {
		case report == nil:
			return nil, fmt.Errorf("%w: a new cluster needs every server of --peers, and node %d does not hear node %d",
				ErrPending, c.config.NodeID, id)
		case report.Map != nil || len(report.GetServer().GetReplicaBytes()) > 0:
			return nil, fmt.Errorf("%w: the data directory of node %d is not empty", ErrPending, id)
		}
	}
	first := newInitialMap(layout, c.getServerReport)
	first.ClusterId = c.config.BootID
	return first, nil
}

// IsBootstrapComplete reports whether every initial server knows that each shard has committed an entry.
func (c *Core) IsBootstrapComplete() bool {
	return !slices.ContainsFunc(c.layout.NodeIds, func(id uint64) bool {
		return len(c.reports[id].GetBootstrappedShards()) < c.config.ShardCount
	})
}
