package simulation

import (
	"fmt"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/world"
)

const firstRunUID = 1

// town is the input of a run that is small enough for agents to meet and part often.
type town struct {
	uid  world.RunUID
	name string
	spec *pb.RunSpec
	ids  []string
	// agentsByID is nil without births. With them, ids also has every child so far, and "" for unused indexes.
	agentsByID map[string]world.AgentIndex
	// initialRecords and initialPeriods are indexed by agent. Only a fork has periods or carriedMessages.
	initialRecords  []world.Record
	initialPeriods  []*idlePeriod
	carriedMessages []lockstep.Message
	// sentOpenTimes has, for each step, the time at which the latest generation that sent a task of it was opened.
	sentOpenTimes map[world.Step]time.Duration
	// firstInputs belongs to keptinput.go.
	firstInputs []*pb.KeptInput
	// checkTime is when the oracle last checked every saved record.
	checkTime time.Duration
	// requestedStates has every state that a user has asked for.
	requestedStates map[pb.RunState]bool
	// spec.Steps includes every requested extension, and acknowledgedStepCount only those that got a reply.
	submittedStepCount, acknowledgedStepCount int32
	// isAtPauseStep lasts from a pause at a step until the next change of state, even if that step is raised.
	isAtPauseStep bool
	// wasVisible outlasts a rollback of the catalog.
	wasVisible bool
	townInputs
}

func (s *Simulation) getTown(uid world.RunUID) *town {
	return s.towns[uid-firstRunUID]
}

func (t *town) getID(agent world.AgentIndex) string { return t.ids[agent] }

func (s *Simulation) drawTown(name string, stepCount int32) *town {
	size, maxSkews := 10+s.random.Int32N(30), []int32{1, 2, 5, world.MaxSkew}
	if s.cachedAgents != nil {
		size, maxSkews = 3*size, maxSkews[2:]
	}
	model := &pb.Model{
		HedgeBudget: drawElement(s, []float64{0, 0.5}), PredictionBudget: drawElement(s, []float64{0, 0.5}),
	}
	if s.deployments != nil {
		model.Urls, model.Version = []string{serviceURL}, s.deployments.label
	}
	if s.drawBool(0.3) {
		maxBudget := int32(float64(2*s.agentCount*stepCount) / (1 + 5*s.idleRate))
		model.Budget = map[string]float64{pb.CallsUsage: float64(1 + s.random.Int32N(maxBudget))}
	}
	t := &town{uid: world.RunUID(firstRunUID + len(s.towns)), name: name, spec: &pb.RunSpec{
		FirstStep: int32(s.firstStep), Steps: int32(s.firstStep) + stepCount,
		AgentCount: s.agentCount, Width: int64(size), Height: int64(size), Model: model,
		Radius: s.random.Int64N(8), MaxSpeed: s.random.Int64N(4), Metric: pb.Metric(s.random.IntN(2)),
		MaxSkew: drawElement(s, maxSkews), MaxNeighbors: s.random.Int32N(3),
	}}
	t.requestedStates, t.submittedStepCount = map[pb.RunState]bool{}, t.spec.Steps
	if s.hasRegions {
		s.drawStreet(t.spec)
	}
	width, height := int32(t.spec.Width), int32(t.spec.Height)
	value := world.Value{Step: s.firstStep, Bytes: []byte("0")}
	for agent := range world.AgentIndex(s.agentCount) {
		t.ids = append(t.ids, fmt.Sprintf("agent-%02d", agent))
		t.initialRecords = append(t.initialRecords, world.Record{
			AgentStep: world.AgentStep{Agent: agent, Step: s.firstStep}, Public: value, Private: value,
			Position: world.Position{X: s.random.Int32N(width), Y: s.random.Int32N(height)},
		})
	}
	t.initialPeriods, t.sentOpenTimes = make([]*idlePeriod, s.agentCount), map[world.Step]time.Duration{}
	if s.hasRemoteEffects {
		s.drawRemoteSpec(t)
	}
	if s.hasBirths {
		s.allowBirths(t)
	}
	if s.hasInputs {
		s.drawScenarioInputs(t)
	}
	s.towns = append(s.towns, t)
	return t
}

// buildStagingCommands returns the commands that create the run on one shard, in order.
func (t *town) buildStagingCommands(shard, shardCount int) []*pb.Command {
	create := &pb.CreateRun{
		RunUid: uint64(t.uid), AgentCount: t.spec.AgentCount, FirstStep: t.spec.FirstStep, LastStep: t.spec.Steps,
		HasBirths: t.spec.HasBirths(),
	}
	stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: uint64(t.uid)}}
	if shard == 0 {
		stage.Ids = t.ids[:len(t.initialRecords)]
	}
	for agent := shard; agent < len(t.initialRecords); agent += shardCount {
		stage.Batch.Records = world.AppendRecord(stage.Batch.Records, &t.initialRecords[agent])
	}
	commands := []*pb.Command{
		{Kind: &pb.Command_CreateRun{CreateRun: create}}, {Kind: &pb.Command_StageAgents{StageAgents: stage}},
	}
	if messages := t.listCarriedMessages(shard, shardCount); len(messages) > 0 {
		carried := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: uint64(t.uid)}, CarriedMessages: messages}
		commands = append(commands, &pb.Command{Kind: &pb.Command_StageAgents{StageAgents: carried}})
	}
	return append(commands, t.listInputCommands(shard)...)
}
