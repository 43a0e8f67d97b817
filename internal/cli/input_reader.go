package cli

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// inputReader rebuilds one request. Of the agents that are not in it, it reads only the positions.
type inputReader struct {
	run        openRun
	rules      world.Rules
	ids        world.AgentIDs
	agent      world.AgentIndex
	attributes world.Attributes
	// stateStep is the step of the states in the request.
	stateStep world.Step
	request   world.Request
	// effectiveRadius is set by readNeighbors.
	effectiveRadius int64
}

func readInput(
	ctx context.Context, run openRun, spec *pb.RunSpec, agentID string, step world.Step,
) (_ *world.Request, err error) {
	reader := &inputReader{
		run: run, rules: spec.GetRules(), stateStep: step - 1,
		request: world.Request{Run: run.ID, Seed: spec.GetSeed(), Step: step, Params: spec.FindParams(step)},
	}
	if spec.HasBirths() {
		return &reader.request, reader.readWithBirths(ctx, agentID)
	}
	reader.ids, err = run.GetAgentIDs(ctx, run.RunReference)
	if err != nil {
		return nil, err
	}
	reader.agent, err = findAgent(reader.ids, agentID)
	if err != nil {
		return nil, err
	}
	// A saved call proves that its neighbors' states were saved before it, so they are read after it.
	isCallSaved, err := reader.readOwnState(ctx)
	if err != nil {
		return nil, err
	}
	savedAgents, err := reader.readNeighbors(ctx)
	if err == nil && !isCallSaved && len(savedAgents) < run.AgentCount {
		err = reader.checkLaggingAgents(ctx, savedAgents)
	}
	if err == nil && reader.rules.Lookahead > 0 {
		err = reader.readRemoteEffects(ctx, isCallSaved)
	}
	return &reader.request, err
}

func (reader *inputReader) readRemoteEffects(ctx context.Context, isCallSaved bool) error {
	run, request := reader.run, &reader.request
	sourceStep := max(0, request.Step-reader.rules.Lookahead)
	if inboxStep := request.Step - reader.rules.GetMessageDelay(); !isCallSaved && inboxStep > run.MinStep {
		return fmt.Errorf("the input of step %d is not determined yet: its inbox and totals wait for step %d "+
			"of every agent", request.Step, inboxStep)
	}
	totals, err := run.GetTotals(ctx, run.RunReference, sourceStep, sourceStep)
	if err != nil {
		return err
	}
	request.HasLookahead, request.Totals = true, totals[0]
	request.Inbox, err = run.GetInbox(ctx, run.RunReference, request.Agent.ID, request.Step)
	return err
}

// scanSaved visits the saved records of agents, or of all agents if there are none.
func (reader *inputReader) scanSaved(
	ctx context.Context, steps stepRange, agents []world.AgentIndex, omitted api.Omission, visit func(*world.Record),
) error {
	selection := api.Selection{
		FirstStep: steps.first, LastStep: steps.last, Agents: api.BuildAgentRanges(agents...), Omitted: omitted,
		AllowUnsaved: steps.last > reader.run.MinStep,
	}
	return reader.run.ScanOpenRun(ctx, reader.run.RunStatus, selection, func(record *world.Record) error {
		visit(record)
		return nil
	})
}

func (reader *inputReader) copyState(record *world.Record) world.Agent {
	return world.Agent{
		ID: reader.ids[record.Agent], Position: record.Position,
		Public: bytes.Clone(record.Public.Bytes), Private: bytes.Clone(record.Private.Bytes),
	}
}

func (reader *inputReader) readOwnState(ctx context.Context) (isCallSaved bool, err error) {
	steps, omitted := stepRange{reader.stateStep, reader.request.Step}, api.Omission{Output: true, Costs: true}
	err = reader.scanSaved(ctx, steps, []world.AgentIndex{reader.agent}, omitted, func(record *world.Record) {
		if record.Step == reader.stateStep {
			reader.request.Agent = reader.copyState(record)
			reader.attributes = bytes.Clone(record.Attributes)
			reader.request.Agent.Attributes = reader.attributes.ResolveIDs(reader.ids.GetID)
		} else {
			isCallSaved = !record.IsSpan()
		}
	})
	if err == nil && reader.request.Agent.ID == "" {
		err = reader.newUndeterminedError(reader.agent, reader.stateStep)
	}
	return isCallSaved, err
}

// readNeighbors finds the neighbors among the agents that have saved stateStep, and returns all of those agents.
func (reader *inputReader) readNeighbors(ctx context.Context) (savedAgents []world.AgentIndex, err error) {
	steps := stepRange{reader.stateStep, reader.stateStep}
	var positions []world.Position
	var rooms []world.Attributes // Without follows, which do not index positions.
	err = reader.scanSaved(ctx, steps, nil, api.AllButPositions, func(record *world.Record) {
		savedAgents, positions = append(savedAgents, record.Agent), append(positions, record.Position)
		room, _, _ := record.Attributes.Split()
		rooms = append(rooms, world.EncodeAttributes(room, nil, nil))
	})
	if err != nil {
		return nil, err
	}
	ownIndex, isSaved := slices.BinarySearch(savedAgents, reader.agent)
	if !isSaved { // The run was rewound.
		return nil, reader.newUndeterminedError(reader.agent, reader.stateStep)
	}
	grid := lockstep.NewGrid(reader.rules, positions).WithAttributes(rooms)
	neighbors := grid.FindNeighbors(nil, world.AgentIndex(ownIndex))
	reader.effectiveRadius = reader.computeEffectiveRadius(neighbors, positions)
	for index, neighbor := range neighbors {
		neighbors[index] = savedAgents[neighbor]
	}
	_, follows, _ := reader.attributes.Split()
	for followed := range follows.All() {
		if _, isSaved := slices.BinarySearch(savedAgents, followed); !isSaved {
			return nil, reader.newUndeterminedError(followed, reader.stateStep)
		}
		neighbors = append(neighbors, followed)
	}
	if len(neighbors) == 0 {
		return savedAgents, nil
	}
	slices.Sort(neighbors)
	neighbors = slices.Compact(neighbors)
	omitted := api.Omission{Private: true, Output: true, Costs: true}
	return savedAgents, reader.scanSaved(ctx, steps, neighbors, omitted, func(record *world.Record) {
		reader.request.Neighbors = append(reader.request.Neighbors, reader.copyState(record))
	})
}

// checkLaggingAgents returns nil if no agent outside savedAgents can become a neighbor by stateStep.
func (reader *inputReader) checkLaggingAgents(ctx context.Context, savedAgents []world.AgentIndex) error {
	rules, center, minStep := reader.rules, reader.request.Agent.Position, reader.run.MinStep
	rules.Radius = reader.effectiveRadius
	canArrive := func(position world.Position, clock world.Step) bool {
		return rules.Metric.IsWithin(center, position, rules.GetReach(reader.stateStep-clock))
	}
	var nearby []world.AgentIndex
	err := reader.scanSaved(ctx, stepRange{minStep, minStep}, nil, api.AllButPositions, func(record *world.Record) {
		_, isSaved := slices.BinarySearch(savedAgents, record.Agent)
		if !isSaved && (rules.Lookahead > 0 || canArrive(record.Position, minStep)) {
			nearby = append(nearby, record.Agent)
		}
	})
	if err != nil || len(nearby) == 0 {
		return err
	}
	blockingClocks, steps := map[world.AgentIndex]world.Step{}, stepRange{minStep, reader.stateStep - 1}
	err = reader.scanSaved(ctx, steps, nearby, api.AllButPositions, func(record *world.Record) {
		clock := record.GetLastStep()
		position, _ := record.Idle.Path.Follow(record.Position, clock-record.Step)
		// A span lacks the rest of its period's path, which may be fast.
		mayTravel := rules.Lookahead > 0 && record.Idle.NeverWakes() && record.Idle.Covers(clock+1)
		if mayTravel || canArrive(position, clock) {
			blockingClocks[record.Agent] = clock
		} else {
			delete(blockingClocks, record.Agent)
		}
	})
	for _, agent := range nearby {
		if clock, blocks := blockingClocks[agent]; blocks && err == nil {
			return reader.newUndeterminedError(agent, clock+1)
		}
	}
	return err
}

// computeEffectiveRadius returns the distance beyond which one more agent would not change the neighbors.
func (reader *inputReader) computeEffectiveRadius(nearby []world.AgentIndex, positions []world.Position) int64 {
	rules, center := reader.rules, reader.request.Agent.Position
	if rules.MaxNeighbors == 0 || len(nearby) < rules.MaxNeighbors {
		return rules.Radius
	}
	var squaredRadius int64
	for _, neighbor := range nearby {
		squaredRadius = max(squaredRadius, rules.Metric.GetSquaredDistance(center, positions[neighbor]))
	}
	radius := int64(math.Sqrt(float64(squaredRadius)))
	for radius*radius < squaredRadius {
		radius++
	}
	return radius
}

func (reader *inputReader) newUndeterminedError(agent world.AgentIndex, step world.Step) error {
	return fmt.Errorf("the input of step %d is not determined yet: it waits for step %d of agent %q",
		reader.request.Step, step, reader.ids[agent])
}
