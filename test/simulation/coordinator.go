package simulation

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const (
	pollInterval = 20 * time.Millisecond
	// announcementTimeout is how long a new coordinator waits for the workers' calls.
	announcementTimeout = 100 * time.Millisecond
)

// coordinator connects a dispatcher and a scoreboard to the stores and workers.
// It reads from arbitrary replicas, which may lag, and keeps dispatching for as
// long as its own replica believes that it leads.
type coordinator struct {
	*replica
	dispatcher *dispatch.Dispatcher
	run        *dispatch.Run
	// board is nil until every agent's initial record has been read.
	board     *scoreboard.Scoreboard
	startTime time.Duration
	// latest has each agent's record at its clock on the board.
	latest   []*world.Record
	sessions map[dispatch.WorkerID]*session
	// readIndexes has the highest applied index that was read from each shard.
	readIndexes []uint64
}

func (r *replica) startCoordinator() {
	c := &coordinator{
		replica: r, dispatcher: dispatch.New(r.status.Term), startTime: r.now,
		latest:   make([]*world.Record, len(r.town.ids)),
		sessions: map[dispatch.WorkerID]*session{}, readIndexes: make([]uint64, r.shardCount),
	}
	c.run = c.dispatcher.AddRun(&pb.Run{Uid: runUID, Spec: r.town.spec})
	r.coordinator = c
	r.repeat(pollInterval, func() bool {
		if c.isActive() {
			c.poll()
		}
		return r.coordinator == c
	})
}

func (c *coordinator) isActive() bool {
	return c.coordinator == c && c.isRunning()
}

func (c *coordinator) poll() {
	sources := make([]*machine, c.shardCount)
	for shard := range sources {
		server := drawElement(c.Simulation, c.servers)
		if server.process == nil || !c.isConnected(server.id, c.server.id) || !server.process.replicas[shard].status.IsServing {
			return
		}
		sources[shard] = server.process.replicas[shard].machine
	}
	if c.board == nil && !c.loadBoard(sources) {
		c.stageRun()
		return
	}
	for shard, source := range sources {
		if index := source.GetAppliedIndex(); index > c.readIndexes[shard] {
			c.readIndexes[shard] = index
			c.followShard(shard, source)
		}
	}
	if c.now >= c.startTime+announcementTimeout {
		c.run.Start()
	}
	decisions := c.dispatcher.Decide(c.now)
	for _, start := range decisions.Starts {
		if start.Recheck {
			continue
		}
		if lowest := c.oracle.getLowestClock(); start.Step-lowest > world.Step(c.town.spec.MaxSkew) {
			fail("skew: step %d was dispatched while the lowest clock is %d", start.Step, lowest)
		}
		if start.KeyVariant != 0 {
			c.counts["hedge"]++
		}
		c.sessions[start.Worker].startCall(start, c.buildRequest(start.AgentStep))
	}
	for range decisions.LedgerSaves {
		c.run.HandleLedgerSaved(c.run.PrepareLedger())
	}
	for _, canceled := range decisions.Cancels {
		c.sessions[canceled.Worker].cancelCall(canceled.Call)
	}
}

func (c *coordinator) stageRun() {
	for shard, commands := range c.town.stagingCommands {
		if leader := c.findLeader(shard); leader != nil {
			for _, command := range commands {
				leader.propose(command, func() {})
			}
		}
	}
}

// loadBoard starts the scoreboard at the lowest clock. It returns false if the run is not staged.
func (c *coordinator) loadBoard(sources []*machine) bool {
	firstStep := max(0, c.oracle.getLowestClock())
	for agent := 0; agent < len(c.latest); agent++ {
		c.latest[agent] = sources[agent%c.shardCount].readRecord(world.AgentStep{Agent: world.AgentIndex(agent), Step: firstStep})
		if c.latest[agent] == nil {
			if firstStep--; firstStep < 0 {
				return false
			}
			agent = -1
		}
	}
	states := make([]world.State, len(c.latest))
	for agent, record := range c.latest {
		states[agent] = world.State{Position: record.Position, Public: &record.Public}
	}
	c.board = scoreboard.New(scoreboard.Config{Rules: c.town.spec.GetRules(), FirstStep: firstStep, LastStep: lastStep}, states)
	c.run.Load(c.board)
	return true
}

func (c *coordinator) followShard(shard int, source *machine) {
	for agent := world.AgentIndex(shard); int(agent) < len(c.latest); {
		record := source.readRecord(world.AgentStep{Agent: agent, Step: c.latest[agent].Step + 1})
		if record == nil {
			agent += world.AgentIndex(c.shardCount)
			continue
		}
		c.latest[agent] = record
		c.run.Advance(agent, world.State{Position: record.Position, Public: &record.Public})
	}
}

func (c *coordinator) buildRequest(step world.AgentStep) *world.Request {
	own := c.latest[step.Agent]
	request := &world.Request{Run: runName, Step: step.Step, Agent: world.Agent{
		ID: c.town.ids[step.Agent], Position: own.Position, Public: own.Public.Bytes, Private: own.Private.Bytes,
	}}
	neighbors := c.board.AppendNeighbors(nil, step.Agent)
	slices.SortFunc(neighbors, func(a, b world.Neighbor) int { return cmp.Compare(a.Agent, b.Agent) })
	for _, neighbor := range neighbors {
		request.Neighbors = append(request.Neighbors, world.Agent{ID: c.town.ids[neighbor.Agent], Position: neighbor.Position, Public: neighbor.Public.Bytes})
	}
	return request
}
