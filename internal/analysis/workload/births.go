package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
)

// In a trace with births, an index passes from a removed agent to a child once no schedule can have both at a time.
// Follows name agents by id, as a scoreboard expects, and messages by index.

// Child is a birth.
type Child struct {
	Agent, Parent world.AgentIndex
	ID            string
}

type framePopulation struct {
	// children is ordered by parent, and removedAgents ascending.
	children      []Child
	removedAgents []world.AgentIndex
	lives         *lifeTable
}

// life has the lastStep world.MaxStep until the agent is removed.
type life struct {
	agent               world.AgentIndex
	firstStep, lastStep world.Step
}

type lifeTable struct {
	byID       map[string]life
	initialIDs []string
	// ended has the lives whose index is not reused yet, by their last step.
	ended []life
	// parentIDs has that of each child of the frame that is being recorded.
	parentIDs []string
}

func pad[Element any](elements []Element, length int) []Element {
	return append(elements, make([]Element, max(0, length-len(elements)))...)
}

func (frame *Frame) padAgents(count int) {
	for len(frame.Kinds) < count {
		frame.Kinds = append(frame.Kinds, Absent)
	}
	frame.Positions, frame.PublicSteps = pad(frame.Positions, count), pad(frame.PublicSteps, count)
	frame.LatencyMicroseconds = pad(frame.LatencyMicroseconds, count)
}

// addRecordByID is AddRecord for a run with births.
func (recorder *Recorder) addRecordByID(record world.Record) error {
	trace, id := &recorder.trace, string(record.ID)
	if recorder.lives == nil {
		recorder.lives, trace.AgentCount = &lifeTable{byID: map[string]life{}}, 0
	}
	if recorder.frame != nil && record.Step > recorder.frame.Step {
		recorder.finishPopulation()
	}
	if recorder.frame == nil {
		recorder.frame = &Frame{Step: record.Step, population: &framePopulation{lives: recorder.lives}}
	}
	lives, population := recorder.lives, recorder.frame.population
	isBirth := record.IsBirth() && record.Step > trace.FirstStep
	if isBirth || record.Step == trace.FirstStep {
		lives.byID[id] = life{recorder.allocateIndex(record.Step), record.Step, world.MaxStep}
	}
	current, exists := lives.byID[id]
	if !exists || record.Step != trace.LastStep+1 || record.Step > current.lastStep {
		return fmt.Errorf("step %d of agent %q is out of order or outside its life", record.Step, id)
	}
	record.Agent = current.agent
	recorder.frame.padAgents(trace.AgentCount)
	recorder.fillFrame(&record)
	if record.Step == trace.FirstStep {
		lives.initialIDs = append(lives.initialIDs, id)
	}
	if isBirth {
		recorder.frame.Kinds[record.Agent] = Birth
		population.children = append(population.children, Child{Agent: record.Agent, ID: id})
		lives.parentIDs = append(lives.parentIDs, string(record.Parent))
	}
	if record.IsRemoved {
		current.lastStep = record.Step
		lives.byID[id], lives.ended = current, append(lives.ended, current)
		population.removedAgents = append(population.removedAgents, record.Agent)
	}
	return nil
}

// allocateIndex reuses that of an agent whose last state no search can read at the birth, under any lookahead.
func (recorder *Recorder) allocateIndex(firstStep world.Step) world.AgentIndex {
	trace, lives := &recorder.trace, recorder.lives
	if len(lives.ended) > 0 && lives.ended[0].lastStep+2 <= firstStep-trace.Rules.MaxSkew {
		agent := lives.ended[0].agent
		lives.ended = lives.ended[1:]
		return agent
	}
	trace.AgentCount++
	recorder.periods, recorder.attributes = pad(recorder.periods, trace.AgentCount), pad(recorder.attributes,
		trace.AgentCount)
	return world.AgentIndex(trace.AgentCount - 1)
}

// finishPopulation resolves the ids of the frame, some of which follow the records that name them.
func (recorder *Recorder) finishPopulation() {
	frame, lives := recorder.frame, recorder.lives
	population := frame.population
	for index, parentID := range lives.parentIDs {
		population.children[index].Parent = lives.byID[parentID].agent
	}
	slices.SortFunc(population.children, func(a, b Child) int { return cmp.Compare(a.Parent, b.Parent) })
	slices.Sort(population.removedAgents)
	slices.SortFunc(frame.Effects, func(a, b CallEffects) int { return cmp.Compare(a.Agent, b.Agent) })
	for index := range frame.Effects {
		effects := &frame.Effects[index]
		messages := effects.Send.ResolveIDs(nil)
		effects.Send = nil
		for _, message := range messages {
			if recipient, exists := lives.byID[message.To]; exists && recipient.lastStep > frame.Step {
				effects.Send = effects.Send.AppendMessage(recipient.agent, nil)
			}
		}
	}
	recorder.finishFrame()
	recorder.frame, lives.parentIDs = nil, lives.parentIDs[:0]
}

func (recorder *Recorder) padFrames() {
	trace := &recorder.trace
	for _, frame := range trace.Frames {
		frame.padAgents(trace.AgentCount)
	}
	trace.tokens.agents = pad(trace.tokens.agents, trace.AgentCount)
}

// HasBirths reports whether agents may be absent from a frame.
func (trace *Trace) HasBirths() bool { return trace.Frames[0].population != nil }

// CountInitialAgents returns the number of agents at FirstStep.
func (trace *Trace) CountInitialAgents() int {
	if !trace.HasBirths() {
		return trace.AgentCount
	}
	return len(trace.Frames[0].population.lives.initialIDs)
}

// BuildInitialIDs returns scoreboard.Config.IDs.
func (trace *Trace) BuildInitialIDs() []string {
	if !trace.HasBirths() {
		return nil
	}
	return pad(slices.Clone(trace.Frames[0].population.lives.initialIDs), trace.AgentCount)
}

// GetChildren returns the births of the frame's step.
func (frame *Frame) GetChildren() []Child {
	if frame.population == nil {
		return nil
	}
	return frame.population.children
}

// BuildGrid takes the result of UpdateAttributes. It leaves the absent agents out of all neighbors.
func (frame *Frame) BuildGrid(rules world.Rules, attributes []world.Attributes) *lockstep.Grid {
	grid := lockstep.NewGrid(rules, frame.Positions)
	if frame.population == nil {
		return grid.WithAttributes(attributes)
	}
	resolved := make([]world.Attributes, len(frame.Kinds))
	absentAttributes := world.EncodeAttributes([]byte{0}, nil, nil)
	copy(resolved, attributes)
	for agent, kind := range frame.Kinds {
		room, follows, _ := resolved[agent].Split()
		if kind == Absent {
			resolved[agent] = absentAttributes
		} else if len(follows) > 0 {
			resolved[agent] = world.EncodeAttributes(room, frame.resolveFollows(follows), nil)
		}
	}
	return grid.WithAttributes(resolved)
}

func (frame *Frame) resolveFollows(follows world.Follows) world.Follows {
	var agents []world.AgentIndex
	for id := range follows.IDs() {
		if followed, isKnown := frame.population.lives.byID[string(id)]; isKnown &&
			followed.firstStep <= frame.Step && frame.Step <= followed.lastStep {
			agents = append(agents, followed.agent)
		}
	}
	slices.Sort(agents)
	return world.EncodeFollows(agents)
}

// replayBirths precedes the parent's advance.
func (frame *Frame) replayBirths(board Board, parent world.AgentIndex) {
	children := frame.GetChildren()
	first, _ := slices.BinarySearchFunc(children, parent, func(child Child, parent world.AgentIndex) int {
		return cmp.Compare(child.Parent, parent)
	})
	for ; first < len(children) && children[first].Parent == parent; first++ {
		child := children[first]
		state := world.State{Position: frame.Positions[child.Agent], Public: &world.Value{Step: frame.Step}}
		board.AddChild(world.AgentStep{Agent: child.Agent, Step: frame.Step}, child.ID, state)
		board.SetAttributes(child.Agent, frame.findEffects(child.Agent).Attributes)
	}
}

func (frame *Frame) replayRemoval(board Board, agent world.AgentIndex) {
	if frame.population == nil {
		return
	}
	if _, isRemoved := slices.BinarySearch(frame.population.removedAgents, agent); isRemoved {
		board.RemoveAgent(agent)
	}
}

// recordPopulation returns the trace of a town with births, for which it runs the lockstep reference.
func (generator *Generator) recordPopulation() *Trace {
	spec := generator.spec
	firstStep := world.Step(spec.GetFirstStep())
	config, _ := stub.NewReference("", spec) // NewGenerator has parsed the same header.
	config.Inputs = generator.inputs
	population := lockstep.NewPopulation(config, lockstep.BuildInitialRecords(firstStep, generator.agents))
	recorder := NewRecorder(spec.GetRules(), firstStep, 0)
	for step := firstStep; ; step++ {
		for _, record := range population.GetRecords() {
			if step > firstStep && !record.IsSpan() && !record.IsBirth() {
				resident := town.NewResident(spec.GetSeed(), string(record.ID))
				record.Latency = generator.town.GetLatency(resident, step, 0, 0)
			}
			_ = recorder.AddRecord(&record) // The reference's records are in order.
		}
		// The stub's responses are valid under its own scenario.
		if step == world.Step(spec.GetSteps()) || !population.HasLivingAgent() ||
			population.Advance(context.Background()) != nil {
			return recorder.GetTrace()
		}
	}
}
