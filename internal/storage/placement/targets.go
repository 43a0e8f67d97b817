package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
)

const (
	// maxIncomingCount bounds the replicas that move to one server at a time.
	maxIncomingCount = 2
	// maxDiskReserve stays free on a move's target. It is twice the amount at which the coordinator pauses runs.
	maxDiskReserve = 2 << 30
)

// listAvailableTargets returns the targets to which a move from one of sources can start now. There are none while a
// target in a better zone is only busy.
func (p *planner) listAvailableTargets(index int, sources []uint64) []uint64 {
	targets := p.listTargets(index)
	best, _ := p.chooseMove(index, sources, targets)
	targets = slices.DeleteFunc(targets, func(id uint64) bool {
		return len(p.incoming[id]) >= maxIncomingCount && !p.isRunningVoter(index, id)
	})
	if available, _ := p.chooseMove(index, sources, targets); available.zoneCost > best.zoneCost {
		return nil
	}
	return targets
}

// listTargets returns the nodes that can take a replica of the shard. A node that still votes in it needs no copy.
func (p *planner) listTargets(index int) (targets []uint64) {
	for _, server := range p.next.Servers {
		switch {
		case !isActive(server) || slices.Contains(p.next.Shards[index].NodeIds, server.Id):
		case p.isRunningVoter(index, server.Id):
			return []uint64{server.Id}
		case p.canReceive(index, server.Id):
			targets = append(targets, server.Id)
		}
	}
	return targets
}

func (p *planner) canReceive(index int, id uint64) bool {
	report := p.core.reports[id]
	return report.GetMap() != nil && p.core.isUp(id) && !p.core.isCrashLooping(id) &&
		slices.Contains(report.HeardNodeIds, p.core.getRoute(index).Leader) && p.checkCapacity(index, id) == nil
}

// checkCapacity names what the node lacks for a replica of the shard.
func (p *planner) checkCapacity(index int, id uint64) error {
	report, size := p.core.getServerReport(id), p.shardBytes[index]
	for _, other := range p.incoming[id] {
		size += p.shardBytes[other]
	}
	// A quarter more covers the shards' growth during the copy, and their compactions.
	neededBytes := size + size/4 + min(maxDiskReserve, report.GetTotalDiskBytes()/2)
	switch {
	case report.GetFreeDiskBytes() <= neededBytes:
		return fmt.Errorf("it needs %s of free disk space and has %s",
			humanize.IBytesN(neededBytes, 3), humanize.IBytesN(report.GetFreeDiskBytes(), 3))
	case p.replicaCounts[id] >= int(report.GetMaxReplicaCount()):
		return errors.New("its limit on open files (ulimit -Hn) is too low")
	}
	return nil
}

// needsTarget reports whether too few of the shard's desired nodes will stay.
func (c *Core) needsTarget(index int) bool {
	staying := slices.DeleteFunc(slices.Clone(c.clusterMap.Shards[index].NodeIds), func(id uint64) bool {
		return c.hasFailed(id) || !isActive(findServer(c.clusterMap, id))
	})
	return len(staying) < int(c.clusterMap.ReplicaCount)
}

// listCapacityProblems explains the moves that cannot start, by ascending target. It omits balancing moves.
func (c *Core) listCapacityProblems() (problems []string) {
	if c.clusterMap == nil {
		return nil
	}
	p, causes := newPlanner(c, newSuccessor(c.clusterMap)), map[uint64]error{}
	p.trackMoves()
	for _, index := range p.listShardsByRisk() {
		if c.needsTarget(index) && len(p.listTargets(index)) == 0 {
			maps.Copy(causes, p.findFullServers(index))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(causes)) {
		problems = append(problems, fmt.Sprintf("server %d has no room for a replica: %v", id, causes[id]))
	}
	return problems
}

// findFullServers returns what each candidate target of the shard lacks. It returns nil while a candidate receives
// another replica, since that candidate may take this one next.
func (p *planner) findFullServers(index int) map[uint64]error {
	causes := map[uint64]error{}
	for id, report := range p.core.reports {
		if report.GetMap() == nil || p.isLeaving(index, id) || slices.Contains(p.next.Shards[index].NodeIds, id) {
			continue
		}
		if len(p.incoming[id]) > 0 {
			return nil
		}
		if err := p.checkCapacity(index, id); err != nil {
			causes[id] = err
		}
	}
	return causes
}
