package simulation

import (
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	runName             = "simulation"
	runUID              = 1
	lastStep world.Step = 40
)

// town is a run that is small enough for agents to meet and part often.
type town struct {
	spec *pb.RunSpec
	ids  []string
	// stagingCommands has the commands that create the run, by shard.
	stagingCommands [][][]byte
}

func drawTown(s *Simulation) *town {
	agentCount, size := 4+s.random.IntN(8), 10+s.random.Int64N(30)
	t := &town{spec: &pb.RunSpec{
		Steps: int32(lastStep), AgentCount: int32(agentCount), Width: size, Height: size,
		Radius: s.random.Int64N(8), MaxSpeed: s.random.Int64N(4), Metric: pb.Metric(s.random.IntN(2)),
		MaxSkew: drawElement(s, []int32{1, 2, 5, world.MaxSkew}), MaxNeighbors: s.random.Int32N(3),
		Model: &pb.Model{HedgeBudget: drawElement(s, []float64{0, 0.5})},
	}}
	batches := make([][]byte, s.shardCount)
	for agent := range world.AgentIndex(agentCount) {
		t.ids = append(t.ids, fmt.Sprintf("agent-%02d", agent))
		value, shard := world.Value{Bytes: []byte("0")}, agent.GetShard(s.shardCount)
		batches[shard] = world.AppendRecord(batches[shard], &world.Record{
			AgentStep: world.AgentStep{Agent: agent}, Public: value, Private: value,
			Position: world.Position{X: s.random.Int32N(int32(size)), Y: s.random.Int32N(int32(size))},
		})
	}
	for shard, records := range batches {
		stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: runUID, Records: records}}
		if shard == 0 {
			stage.Ids = t.ids
		}
		create := &pb.CreateRun{RunUid: runUID, AgentCount: int32(agentCount), LastStep: int32(lastStep)}
		t.stagingCommands = append(t.stagingCommands, [][]byte{
			must(proto.Marshal(&pb.Command{Kind: &pb.Command_CreateRun{CreateRun: create}})),
			must(proto.Marshal(&pb.Command{Kind: &pb.Command_StageAgents{StageAgents: stage}})),
		})
	}
	return t
}

// callModel returns the command that saves a response to request. Every attempt
// answers differently, so a recomputed step cannot pass for a lost one.
func (s *Simulation) callModel(agent world.AgentIndex, request *world.Request) []byte {
	rules, position := s.town.spec.GetRules(), request.Agent.Position
	drawOffset := func() int32 { return int32(s.random.Int64N(2*rules.MaxSpeed+1) - rules.MaxSpeed) }
	moved := world.Position{X: position.X + drawOffset(), Y: position.Y + drawOffset()}
	if rules.Contains(int64(moved.X), int64(moved.Y)) && rules.Metric.IsWithin(position, moved, rules.MaxSpeed) {
		position = moved
	}
	value := world.Value{Step: request.Step, Bytes: strconv.AppendUint(nil, s.random.Uint64(), 10)}
	batch := &pb.RecordBatch{RunUid: runUID, Records: world.AppendRecord(nil, &world.Record{
		AgentStep: world.AgentStep{Agent: agent, Step: request.Step},
		Position:  position, Public: value, Private: value, Output: value.Bytes,
		InputDigest: world.ComputeDigest(world.AppendRequest(nil, request)),
	})}
	return must(proto.Marshal(&pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{Batches: []*pb.RecordBatch{batch}}}}))
}
