package scoreboard

import (
	"fmt"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// Copying an agent is sequential, so one call copies copiesPerResult times as many as DrainReady returns.
	copiesPerResult = 8
	// Copying waits while a region has more than maxCopyBacklogBytes to receive.
	maxCopyBacklogBytes = 1 << 20
	// ApplyReport fails once the neighbor lists of all released steps exceed this.
	maxListedBytes = 1 << 29

	numbersPerRelease, numbersPerIdleSave = 3, 2
)

// Delegation is a scoreboard's only interface to its regions, which take over its index, its checks and its
// neighbor searches. The scoreboard keeps every history, so it can take the work back without the regions' help.
//
//  1. Delegate stops the checks, and all derived steps are saved. From then on every clock is a saved one.
//  2. Each agent is copied to the regions that cover its position, followed by each of its saved steps.
//  3. Once every region has been without work, the index is dropped, and inputs are built from neighbor lists.
//  4. After Revoke, DrainReady rebuilds the index and resumes the checks.
//
// A *global* agent is in every region: one that is followed, or has a recent fast move. So are all due messages.
//
// Both the regions and the rebuilt index release the ready steps again.
//
// From phase 3 on, each released step has a list. If the scoreboard released it, phase 1 saved the clocks that allowed
// that, and a released step stays released, so a region has repeated it. A region of an earlier delegation may instead
// have relied on idle steps that are still unsaved. So a list is kept until its step is saved.
type Delegation struct {
	board     *Scoreboard
	partition Partition
	regions   []regionLink
	// The agents below copiedCount are known to the regions that cover them.
	copiedCount int
	// keepsHistories is that of the regions.
	keepsHistories bool
}

// regionLink is the scoreboard's side of the exchange with one Region.
type regionLink struct {
	changeWriter
	// config is nil once it has been sent.
	config      *pb.RegionConfig
	updateCount uint64
	// These are from the latest update.
	lowestSavedClock world.Step
	hasAllAgents     bool
	// hasWork is from the latest report. hasSettled is set once the region has had all agents and no work.
	hasWork, hasSettled bool
}

// Delegate begins an exchange with one new Region for each strip. It must follow a DrainReady.
func (board *Scoreboard) Delegate(partition Partition) *Delegation {
	delegation := &Delegation{board: board, partition: partition, regions: make([]regionLink, partition.CountRegions())}
	board.mode, board.observer = modeDelegating, delegation
	if board.lists == nil {
		board.lists = make([]NeighborList, len(board.agents))
	}
	for index := range delegation.regions {
		area := partition.getStrip(index)
		delegation.regions[index].config = &pb.RegionConfig{
			FirstStep: int32(board.firstStep), LastStep: int32(board.lastStep),
			LowestSavedClock: int32(board.lowestSavedClock), Axis: area.axis, Low: area.low, High: area.high,
		}
		if board.keepsHistories {
			delegation.regions[index].writeChange(changeRetention, 0, board)
		}
	}
	delegation.keepsHistories = board.keepsHistories
	board.dueMessages.visitAll(delegation.observeDueMessage)
	return delegation
}

// IsOutdated reports whether the run's first follows has appeared since Delegate. The
// regions may have discarded the followed states, so Revoke must replace the next TakeUpdate.
func (delegation *Delegation) IsOutdated() bool {
	return delegation.keepsHistories != delegation.board.keepsHistories || delegation.board.needsReload
}

// Revoke ends the delegation, which must not be used again. The steps that its regions released keep their inputs.
func (delegation *Delegation) Revoke() {
	board := delegation.board
	board.observer, board.reportedSaves = nil, nil
	if board.mode.hasCompleteIndex() {
		board.mode = modeLocal
	} else {
		board.mode = modeRebuilding
	}
}

// CopyAgents adds a bounded number of the agents that the regions still lack to their updates.
func (delegation *Delegation) CopyAgents() {
	board := delegation.board
	if board.unsavedStepCount > 0 {
		board.RequestDeferredSteps()
		return
	}
	hasBacklog := func(link regionLink) bool { return link.countBytes() > maxCopyBacklogBytes }
	for range min(len(board.agents)-delegation.copiedCount, copiesPerResult*board.getResultLimit()) {
		agent := world.AgentIndex(delegation.copiedCount)
		delegation.updateScope(agent)
		first, last := delegation.findRegions(agent, board.GetState(agent).Position)
		if slices.ContainsFunc(delegation.regions[first:last+1], hasBacklog) {
			return
		}
		for index := first; index <= last; index++ {
			delegation.regions[index].copyAgent(agent, board)
		}
		delegation.copiedCount++
	}
}

// IsCopying reports whether CopyAgents has begun and not finished. No step is checked in that time.
func (delegation *Delegation) IsCopying() bool {
	return 0 < delegation.copiedCount && delegation.copiedCount < len(delegation.board.agents)
}

// observeChange forwards the change to the regions that have the agent, and copies the agent to those that it entered.
func (delegation *Delegation) observeChange(kind changeKind, agent world.AgentIndex, previous world.Position) {
	board := delegation.board
	if int(agent) >= delegation.copiedCount {
		return
	}
	first, last := delegation.findRegions(agent, previous)
	// After a span, a region may have derived further steps, and then cannot remove the agent.
	hasNewScope := kind != changeSpan && delegation.updateScope(agent)
	for index := first; index <= last; index++ {
		if kind != changeScope {
			delegation.regions[index].writeChange(kind, agent, board)
		}
		if hasNewScope {
			delegation.regions[index].writeChange(changeScope, agent, board)
		}
	}
	if position := board.GetState(agent).Position; position != previous || hasNewScope {
		for index, newLast := delegation.findRegions(agent, position); index <= newLast; index++ {
			if index < first || index > last {
				delegation.regions[index].copyAgent(agent, board)
			}
		}
	}
}

// updateScope decides whether the agent is global, and reports whether that has changed.
func (delegation *Delegation) updateScope(agent world.AgentIndex) bool {
	board := delegation.board
	if board.remoteStatuses == nil {
		return false
	}
	remote := &board.remoteStatuses[agent]
	wasGlobal := remote.isGlobal
	remote.isGlobal = remote.isFollowed || board.hasRecentFastMove(agent)
	return remote.isGlobal != wasGlobal
}

// findRegions returns the inclusive range of the regions that have the agent while it is at position.
func (delegation *Delegation) findRegions(agent world.AgentIndex, position world.Position) (first, last int) {
	if delegation.board.getRemoteStatus(agent).isGlobal {
		return 0, len(delegation.regions) - 1
	}
	return delegation.partition.findCoveringRegions(position)
}

func (delegation *Delegation) observeDueMessage(due world.AgentStep) {
	for index := range delegation.regions {
		link := &delegation.regions[index]
		link.numbers = append(link.numbers, int32(changeDueMessage), int32(due.Agent), int32(due.Step))
	}
}

// HasUpdate reports whether the region needs the result of TakeUpdate in order to proceed.
func (delegation *Delegation) HasUpdate(region int) bool {
	board := delegation.board
	link := &delegation.regions[region]
	return len(link.numbers) > 0 || link.hasWork || link.lowestSavedClock != board.lowestSavedClock ||
		!link.hasAllAgents && delegation.copiedCount == len(board.agents)
}

// TakeUpdate returns the region's next update. ApplyReport must take its report before another one is taken.
func (delegation *Delegation) TakeUpdate(region int) *pb.RegionUpdate {
	board := delegation.board
	link := &delegation.regions[region]
	link.lowestSavedClock, link.hasAllAgents = board.lowestSavedClock, delegation.copiedCount == len(board.agents)
	update := &pb.RegionUpdate{
		SequenceNumber: link.updateCount, Config: link.config, Changes: link.numbers, Paths: link.paths,
		LowestSavedClock: int32(link.lowestSavedClock), HasAllAgents: link.hasAllAgents,
	}
	link.changeWriter, link.config = changeWriter{numbers: make([]int32, 0, len(link.numbers))}, nil
	link.updateCount++
	return update
}

// ApplyReport queues a region's results for DrainReady and DrainIdleSteps. It refuses a step past the skew limit or
// the last step, and a span outside its agent's idle period. An error requires Revoke.
func (delegation *Delegation) ApplyReport(region int, report *pb.RegionReport) error {
	board := delegation.board
	if err := board.applyReleases(report); err != nil {
		return err
	}
	for index, reader := 0, (numberReader{numbers: report.GetIdleSaves()}); len(reader.numbers) > 0; index++ {
		board.preloadReported(reader.numbers, numbersPerIdleSave, index)
		last := world.AgentStep{Agent: reader.readAgent(board), Step: reader.readStep(board.getStepLimit())}
		status := &board.agents[last.Agent]
		if reader.err != nil || last.Step > max(status.clock, status.lastIdleStep) {
			return errMalformed
		}
		board.addLayers(last.Step) // GetHighestClock covers every step that may be saved.
		board.reportedSaves = append(board.reportedSaves, last)
	}
	link := &delegation.regions[region]
	link.hasWork = report.GetHasWork()
	link.hasSettled = link.hasSettled || link.hasAllAgents && !link.hasWork
	isUnsettled := func(other regionLink) bool { return !other.hasSettled }
	if board.mode == modeDelegating && !slices.ContainsFunc(delegation.regions, isUnsettled) {
		board.dropIndex()
	}
	return nil
}

// applyReleases retains the lists. Unmarshaling allocates each by itself, so a slow step does not pin the report.
func (board *Scoreboard) applyReleases(report *pb.RegionReport) error {
	reader := numberReader{numbers: report.GetReleases()}
	if len(reader.numbers) != numbersPerRelease*len(report.GetNeighborLists()) {
		return errMalformed
	}
	for index, list := range report.GetNeighborLists() {
		board.preloadReported(reader.numbers, numbersPerRelease, index)
		agent, clock := reader.readAgent(board), reader.readStep(board.getStepLimit()-1)
		outOfReachStep := reader.readStep(clock)
		if list == nil {
			list = []byte{}
		}
		// The step may have been saved since the update, after an earlier release.
		if status := &board.agents[agent]; reader.err == nil && status.clock == clock {
			board.setNeighborList(agent, list)
			status.outOfReachStep = max(status.outOfReachStep, outOfReachStep)
			status.endIdlePeriod()
			board.ready.push(clock, agent)
		}
	}
	if board.listedBytes > maxListedBytes {
		return fmt.Errorf("the ready steps have over %d neighbors", maxListedBytes/bytesPerNeighbor)
	}
	return reader.err
}
