package baseline

import (
	"container/heap"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/workload"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// SimulateClusterRule returns the wall time under our reading of the AI
// Metropolis rule (MLSys 2025), with the lowest step dispatched first. Agents
// that are connected by distances of at most R + v form a cluster, which starts
// and commits a step together, and an agent g steps behind blocks within
// R + (g+1)v. The latter is the scoreboard's rule for a radius of R + v.
//
// The paper has no neighbor limit. Under one, an agent is connected only to its
// nearest neighbors, and is blocked only within the scoreboard's cutoff, so the
// baseline gains from the limit as outstep does. An idle step takes no time
// or slot, but connects agents like any other step.
func SimulateClusterRule(trace *workload.Trace, slotCount int) time.Duration {
	simulation := newClusterSimulation(trace)
	var currentTime int64
	var running agentHeap // by finish time
	for {
		simulation.queueReadyClusters()
		for len(running) < slotCount && len(simulation.queue) > 0 {
			call := heap.Pop(&simulation.queue).(heapEntry)
			latency := trace.GetFrame(world.Step(call.key)).GetLatency(call.agent)
			heap.Push(&running, heapEntry{currentTime + int64(latency), call.agent})
		}
		if len(running) == 0 {
			return time.Duration(currentTime)
		}
		finished := heap.Pop(&running).(heapEntry)
		currentTime = finished.key
		simulation.finishStep(finished.agent)
	}
}

type cluster struct {
	members                   []world.AgentIndex
	readyCount, finishedCount int
}

type clusterSimulation struct {
	trace *workload.Trace
	rules world.Rules
	board *scoreboard.Scoreboard
	// clusters[t][agent] is the agent's cluster at clock t, from the lowest clock up.
	clusters    map[world.Step][]*cluster
	queue       agentHeap // by step
	readyAgents []world.AgentIndex
}

func newClusterSimulation(trace *workload.Trace) *clusterSimulation {
	rules := trace.Rules
	rules.Radius = min(rules.Radius+rules.MaxSpeed, world.MaxCoordinate)
	board := scoreboard.New(scoreboard.Config{Rules: rules, FirstStep: trace.FirstStep, LastStep: trace.LastStep},
		trace.BuildInitialStates())
	return &clusterSimulation{trace: trace, rules: rules, board: board, clusters: map[world.Step][]*cluster{}}
}

// queueReadyClusters proceeds in rounds, because a cluster without calls advances at once.
func (simulation *clusterSimulation) queueReadyClusters() {
	for {
		simulation.readyAgents = simulation.board.DrainReady(simulation.readyAgents[:0])
		if len(simulation.readyAgents) == 0 {
			return
		}
		for _, agent := range simulation.readyAgents {
			cluster := simulation.getCluster(agent)
			cluster.readyCount++
			if cluster.readyCount == len(cluster.members) {
				simulation.startCluster(cluster, simulation.board.GetClock(agent)+1)
			}
		}
	}
}

func (simulation *clusterSimulation) startCluster(cluster *cluster, step world.Step) {
	for _, member := range cluster.members {
		if simulation.trace.GetFrame(step).Kinds[member].IsIdle() {
			simulation.finishStep(member)
		} else {
			heap.Push(&simulation.queue, heapEntry{int64(step), member})
		}
	}
}

func (simulation *clusterSimulation) finishStep(agent world.AgentIndex) {
	cluster := simulation.getCluster(agent)
	cluster.finishedCount++
	if cluster.finishedCount < len(cluster.members) {
		return
	}
	positions := simulation.trace.GetFrame(simulation.board.GetClock(agent) + 1).Positions
	for _, member := range cluster.members {
		simulation.board.Advance(member, world.State{Position: positions[member]})
	}
	delete(simulation.clusters, simulation.board.GetLowestClock()-1)
}

func (simulation *clusterSimulation) getCluster(agent world.AgentIndex) *cluster {
	clock := simulation.board.GetClock(agent)
	if simulation.clusters[clock] == nil {
		simulation.clusters[clock] = findClusters(simulation.rules, simulation.trace.GetFrame(clock).Positions)
	}
	return simulation.clusters[clock][agent]
}

// findClusters returns each agent's weakly connected component of the neighbor
// graph, which is directed under a neighbor limit.
func findClusters(rules world.Rules, positions []world.Position) []*cluster {
	grid := lockstep.NewGrid(rules, positions)
	clusters := make([]*cluster, len(positions))
	for agent := range world.AgentIndex(len(positions)) {
		clusters[agent] = &cluster{members: []world.AgentIndex{agent}}
	}
	var neighbors []world.AgentIndex
	for agent := range world.AgentIndex(len(positions)) {
		neighbors = grid.FindNeighbors(neighbors, agent)
		for _, neighbor := range neighbors {
			mergeClusters(clusters, clusters[agent], clusters[neighbor])
		}
	}
	return clusters
}

// mergeClusters moves the members of the smaller cluster, so an agent moves O(log n) times.
func mergeClusters(clusters []*cluster, target, source *cluster) {
	if target == source {
		return
	}
	if len(target.members) < len(source.members) {
		target, source = source, target
	}
	for _, member := range source.members {
		clusters[member] = target
	}
	target.members = append(target.members, source.members...)
}
