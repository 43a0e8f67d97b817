package scoreboard

import (
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// One update is followed by up to maxDrainsPerUpdate times Execution.WorkLimit, which hides its round trip.
	maxDrainsPerUpdate = 8
	// A report takes no further release once its lists have maxReportBytes.
	maxReportBytes = 1 << 21
	// Each step costs a layer, so one update may raise the lowest saved clock by at most maxClockIncrease.
	maxClockIncrease = 1 << 16
)

// Region is the scoreboard of one strip of a Partition. It has the agents of the strip and its halo, and checks those
// whose state at their clock is in the strip. It is not safe for concurrent use.
//
// Its only input is the coordinator's saved steps, in order. After each update it therefore has every agent within
// the halo, at the saved clock that the coordinator had. It derives a subset of the idle steps that a whole scoreboard
// would derive from those clocks. That only shows agents as slower, so it releases a subset of the calls.
//
// Nothing is handed over at a border. A call's record reaches both regions. Idle steps that lead out of the
// strip are saved at once, and the next region continues from that record. Both may derive the same idle step.
type Region struct {
	board          *Scoreboard
	haloWidth      int64
	sequenceNumber uint64
	// These are scratch space.
	readyAgents []world.AgentIndex
	idleSaves   []world.AgentStep
	neighbors   []world.Neighbor
	// reportBytes is the size of the current report's lists.
	reportBytes int
}

// NewRegion returns a region without agents.
func NewRegion(config *pb.RegionConfig, rules world.Rules, agentCount int, execution Execution) *Region {
	lowestClock := world.Step(config.GetLowestSavedClock())
	board := newEmptyScoreboard(Config{
		Rules: rules, FirstStep: world.Step(config.GetFirstStep()), LastStep: world.Step(config.GetLastStep()),
		Execution: execution,
	}, agentCount, lowestClock)
	board.mode, board.strip = modeRegion, strip{config.GetAxis(), config.GetLow(), config.GetHigh()}
	// One placeholder, at the run's lowest saved clock, is counted for all the agents that the region lacks.
	board.countAgents(lowestClock, 1)
	return &Region{board: board, haloWidth: board.getHaloWidth()}
}

// ApplyUpdate returns what the update and the work left from earlier ones yield. After an error the Region is unusable.
func (region *Region) ApplyUpdate(update *pb.RegionUpdate) (*pb.RegionReport, error) {
	if actual := update.GetSequenceNumber(); actual != region.sequenceNumber {
		return nil, fmt.Errorf("the update has sequence_number %d, expected %d", actual, region.sequenceNumber)
	}
	region.sequenceNumber++
	board := region.board
	from, to := board.lowestSavedClock, world.Step(update.GetLowestSavedClock())
	if from < 0 || to < from || to-from > maxClockIncrease || to > board.lastStep {
		return nil, fmt.Errorf("the update changes lowest_saved_clock from %d to %d", from, to)
	}
	for reader := (numberReader{numbers: update.GetChanges(), paths: update.GetPaths()}); len(reader.numbers) > 0; {
		if err := region.applyChange(&reader, min(board.lastStep, to+world.MaxSkew)); err != nil {
			return nil, err
		}
	}
	board.countAgents(to, 1)
	board.countAgents(from, -1)
	report := &pb.RegionReport{HasWork: update.GetHasAllAgents()}
	region.reportBytes = 0
	for count := 0; report.HasWork && count < maxDrainsPerUpdate && region.reportBytes < maxReportBytes; count++ {
		region.drainInto(report)
	}
	return report, nil
}

func (region *Region) applyChange(reader *numberReader, maxClock world.Step) error {
	board := region.board
	kind, agent := changeKind(reader.readNumber(int(changeKindCount))), reader.readAgent(board)
	status := &board.agents[agent]
	if kind == changeDueMessage {
		board.WakeAt(agent, reader.readStep(maxClock+board.rules.Lookahead))
		return reader.err
	}
	if kind == changeRetention {
		board.keepsHistories = true
		return reader.err
	}
	isExpected := kind != changeAgent && kind != changeGlobalAgent
	if reader.err == nil && region.hasAgent(agent) != isExpected {
		return fmt.Errorf("the coordinator disagrees on whether the region has agent %d", agent)
	}
	isConsistent := true
	switch kind {
	case changeCall, changeMove:
		state := status.states[0]
		if kind == changeMove {
			state.Position = reader.readPosition(board)
		} else {
			state = reader.readState(board)
		}
		isConsistent = status.clock == status.savedClock
		if isConsistent && reader.err == nil {
			board.Advance(agent, state)
		}
	case changePeriod:
		board.SetIdlePeriod(agent, reader.readPeriod())
		// If the declaring call brought the agent into the halo, it was indexed before it became a traveler.
		if current := board.getLocation(agent); board.isTraveler(current) && !status.isOutdated {
			board.travelers.push(current.step, current)
		}
	case changeSpan:
		saved := world.AgentStep{Agent: agent, Step: reader.readStep(maxClock)}
		isConsistent = saved.Step > status.savedClock && board.AdvanceIdle(saved)
	case changeAgent:
		region.addAgent(agent, reader, maxClock)
	case changeGlobalAgent:
		lastFastStep := reader.readStep(world.MaxStep + world.MaxIdleSteps)
		*board.editRemoteStatus(agent) = remoteStatus{lastFastStep: lastFastStep, isGlobal: true}
		region.addAgent(agent, reader, maxClock)
	case changeScope:
		board.editRemoteStatus(agent).isGlobal = reader.readNumber(2) == 1
		board.enqueueSave(agent) // A follower in another region may wait for steps that were deferred.
	case changeAttributes:
		board.addAttributes(agent, reader.readStep(status.clock), reader.readBytes())
	}
	switch {
	case reader.err != nil:
		return reader.err
	case !isConsistent:
		return fmt.Errorf("the coordinator disagrees on whether a step of agent %d is idle", agent)
	case !region.hasAgent(agent):
		region.removeAgent(agent)
	}
	return nil
}

// hasAgent agrees with Delegation.findRegions for the agent's saved state. If it also has derived
// ones, then it is global, or one of its states within MaxSkew steps is in the strip, so all are in the halo.
func (region *Region) hasAgent(agent world.AgentIndex) bool {
	board := region.board
	state := &board.agents[agent].states[0]
	return state.Public != nil &&
		(board.strip.getDepth(state.Position) >= -region.haloWidth || board.getRemoteStatus(agent).isGlobal)
}

func (region *Region) addAgent(agent world.AgentIndex, reader *numberReader, maxClock world.Step) {
	board := region.board
	status := &board.agents[agent]
	if isNew := status.states[0].Public == nil; isNew {
		status.archivedStep, status.firstWaiter = board.firstStep-1, noAgent
	}
	status.history, status.outOfReachStep = reader.readHistory(board, maxClock)
	status.savedClock, status.requestedClock = status.clock, status.clock
	if board.attributes != nil {
		board.attributes[agent] = attributeVersion{}
	}
	status.endIdlePeriod()
	board.SetIdlePeriod(agent, reader.readPeriod())
	if reader.err != nil || status.clock < board.lowestSavedClock || !region.hasAgent(agent) {
		reader.fail()
		return
	}
	board.countAgents(status.clock, 1)
	board.indexAgent(agent)
}

// removeAgent keeps the history and archivedStep, because entries of the archive still refer to them.
// The agent has just advanced, so it waits for no blocker, and its items in the queues are stale.
func (region *Region) removeAgent(agent world.AgentIndex) {
	board := region.board
	board.updateFrontier() // This also releases the agent's waiters.
	board.frontier.remove(board.getLocation(agent))
	board.countAgents(board.agents[agent].clock, -1)
	board.agents[agent].endIdlePeriod() // This frees the path.
}

func (region *Region) drainInto(report *pb.RegionReport) {
	board := region.board
	region.readyAgents = board.DrainReady(region.readyAgents[:0])
	for _, agent := range region.readyAgents {
		current, outOfReachStep := board.getLocation(agent), world.Step(0)
		if region.reportBytes >= maxReportBytes {
			board.ready.push(current.step, agent)
			continue
		}
		// If the agent is out of reach only because of unsaved derived steps, a scoreboard that
		// derives them again needs its past states.
		if board.unsavedStepCount == 0 {
			outOfReachStep = board.agents[agent].outOfReachStep
		}
		region.neighbors = board.AppendNeighbors(region.neighbors[:0], agent)
		list := encodeNeighbors(region.neighbors)
		report.Releases = append(report.Releases, int32(agent), int32(current.step), int32(outOfReachStep))
		report.NeighborLists, region.reportBytes = append(report.NeighborLists, list), region.reportBytes+len(list)
	}
	region.idleSaves = board.DrainIdleSteps(region.idleSaves[:0])
	for _, last := range region.idleSaves {
		report.IdleSaves = append(report.IdleSaves, int32(last.Agent), int32(last.Step))
	}
	report.HasWork = board.HasWork() || board.HasRequestedSteps()
}

// mayBlockOtherRegion reports whether the agent's unrequested steps could keep an agent of another region from
// reaching the agent's clock. That region sees the requested state, which is up to one move a step closer to it.
func (board *Scoreboard) mayBlockOtherRegion(agent world.AgentIndex) bool {
	if board.mode != modeRegion {
		return false
	}
	status := &board.agents[agent]
	reach := board.rules.Radius + 2*int64(status.clock-status.requestedClock)*board.rules.MaxSpeed
	return board.strip.getDepth(status.states[0].Position) < reach || board.getRemoteStatus(agent).isGlobal
}
