package placement

import "slices"

// A replica moves only to a server that has links to the shard's leader, which copies it, and to the leader of shard 0,
// which checks its capacity. A leader that lacks such a link hands over, so that the move need not wait for a repair.

// brokenLinks has, for each server that has any, the running servers that it does not hear.
type brokenLinks map[uint64][]uint64

func (c *Core) findBrokenLinks() brokenLinks {
	links := brokenLinks{}
	for id := range c.reports {
		if unheardIDs := c.listUnheardIDs(id); len(unheardIDs) > 0 {
			links[id] = unheardIDs
		}
	}
	return links
}

// blocksAll reports whether there are targets, and the node has a link to none of them.
func (links brokenLinks) blocksAll(id uint64, targets []uint64) bool {
	return len(targets) > 0 && !slices.ContainsFunc(targets, func(target uint64) bool {
		return !slices.Contains(links[id], target) && !slices.Contains(links[target], id)
	})
}

// listUnlinkedNodes returns consensus.Placement.UnlinkedNodes.
func (c *Core) listUnlinkedNodes(index int, links brokenLinks) (nodeIDs []uint64) {
	if len(links) == 0 {
		return nil
	}
	shard := c.clusterMap.Shards[index]
	targetSets := [][]uint64{slices.DeleteFunc(slices.Clone(shard.NodeIds), func(id uint64) bool {
		return !isJoining(shard, id) || slices.Contains(c.getRoute(index).GetVoters(), id)
	})}
	for other := range c.clusterMap.Shards {
		if index == 0 || other == index {
			targetSets = append(targetSets, c.listCandidateTargets(other))
		}
	}
	for _, server := range listMembers(c.clusterMap) {
		if slices.ContainsFunc(targetSets, func(targets []uint64) bool { return links.blocksAll(server.Id, targets) }) {
			nodeIDs = append(nodeIDs, server.Id)
		}
	}
	return nodeIDs
}

// listCandidateTargets returns the running servers that could receive a replica, if the shard needs one.
func (c *Core) listCandidateTargets(index int) (nodeIDs []uint64) {
	if !c.needsTarget(index) {
		return nil
	}
	for _, server := range c.clusterMap.Servers {
		if isActive(server) && c.isUp(server.Id) && !slices.Contains(c.clusterMap.Shards[index].NodeIds, server.Id) {
			nodeIDs = append(nodeIDs, server.Id)
		}
	}
	return nodeIDs
}
