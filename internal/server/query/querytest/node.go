// Package querytest provides an in-memory rpc.ShardServiceServer for tests of readers.
package querytest

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/world"
)

// The run that a State holds.
const (
	RunName    = "town"
	ShardCount = 3
	LastStep   = 1000
)

// PollInterval is how often a waiting read checks its shard's clock.
const PollInterval = time.Millisecond

var errNotSaved = status.Error(codes.FailedPrecondition, "not saved")

// State is the replicated state that the nodes of a test share.
type State struct {
	// Run is nil once deleted.
	Run atomic.Pointer[pb.Run]
	// Clocks holds the clock of every agent of each shard.
	Clocks [ShardCount]atomic.Int32
}

// SubmitRun replaces the run, and returns it.
func (state *State) SubmitRun(uid uint64, agentCount int32) *pb.Run {
	run := &pb.Run{Uid: uid, Name: RunName, State: pb.RunState_RUN_STATE_RUNNING, Spec: &pb.RunSpec{AgentCount: agentCount, Steps: LastStep}}
	state.Run.Store(run)
	return run
}

// SetClocks sets the clock of every agent.
func (state *State) SetClocks(step int32) {
	for shard := range state.Clocks {
		state.Clocks[shard].Store(step)
	}
}

// Node holds a replica of every shard.
type Node struct {
	rpc.UnimplementedShardServiceServer
	State *State
	// Intercept, unless nil, precedes each response message. It may block, and its error ends the call.
	Intercept func(ctx context.Context, shard int32) error
	// RewindGeneration is sent with the batches of a scan.
	RewindGeneration uint64
	// MessageCount counts the messages that were begun.
	MessageCount atomic.Int64
}

func (node *Node) beginMessage(ctx context.Context, shard int32) error {
	if node.MessageCount.Add(1); node.Intercept == nil {
		return nil
	}
	return node.Intercept(ctx, shard)
}

func (node *Node) waitForClock(ctx context.Context, shard, step int32, wait time.Duration) (int32, error) {
	err, clock := node.beginMessage(ctx, shard), &node.State.Clocks[shard]
	for deadline := time.Now().Add(wait); err == nil && clock.Load() < step && time.Now().Before(deadline); err = ctx.Err() {
		time.Sleep(PollInterval)
	}
	return clock.Load(), err
}

// GetRun implements rpc.ShardServiceServer.
func (node *Node) GetRun(ctx context.Context, request *pb.GetRunRequest) (*pb.Run, error) {
	run := node.State.Run.Load()
	if err := node.beginMessage(ctx, 0); err != nil {
		return nil, err
	}
	if run.GetName() != request.GetName() {
		return nil, status.Error(codes.NotFound, "no such run")
	}
	return run, nil
}

// ListAgentIDs sends each agent's index, in six digits, as its id.
func (node *Node) ListAgentIDs(_ *pb.ShardRun, stream rpc.ShardService_ListAgentIDsServer) (err error) {
	for agent := int32(0); err == nil && agent < node.State.Run.Load().GetSpec().GetAgentCount(); agent++ {
		if err = node.beginMessage(stream.Context(), 0); err == nil {
			err = stream.Send(&pb.AgentIDs{Ids: []string{fmt.Sprintf("%06d", agent)}})
		}
	}
	return err
}

// GetProgress implements rpc.ShardServiceServer.
func (node *Node) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	clock, err := node.waitForClock(ctx, request.GetRun().GetShard(), request.GetWaitForStep(), request.GetWait().AsDuration())
	return &pb.Progress{MinStep: clock, MaxStep: clock}, err
}

// GetRecord implements rpc.ShardServiceServer.
func (node *Node) GetRecord(ctx context.Context, request *pb.GetRecordRequest) (*pb.RecordBatch, error) {
	clock, err := node.waitForClock(ctx, request.GetRun().GetShard(), request.GetStep(), request.GetWait().AsDuration())
	if err == nil && clock < request.GetStep() {
		err = errNotSaved
	}
	return buildBatch(request.GetAgent(), request.GetStep()), err
}

// ScanRecords sends one record a message.
func (node *Node) ScanRecords(request *pb.ScanRecordsRequest, stream rpc.ShardService_ScanRecordsServer) (err error) {
	shard, agentCount := request.GetRun().GetShard(), node.State.Run.Load().GetSpec().GetAgentCount()
	if node.State.Clocks[shard].Load() < request.GetLastStep() {
		return errNotSaved
	}
	for step := request.GetFirstStep(); step <= request.GetLastStep(); step++ {
		for agent := shard; err == nil && agent < agentCount; agent += ShardCount {
			if err = node.beginMessage(stream.Context(), shard); err == nil {
				batch := buildBatch(agent, step)
				batch.Generation = node.RewindGeneration
				err = stream.Send(batch)
			}
		}
	}
	return err
}

// buildBatch returns a record whose position is (agent, step).
func buildBatch(agent, step int32) *pb.RecordBatch {
	return &pb.RecordBatch{Records: world.AppendRecord(nil, &world.Record{
		AgentStep: world.AgentStep{Agent: world.AgentIndex(agent), Step: world.Step(step)}, Position: world.Position{X: agent, Y: step},
	})}
}

// NewRouting places every shard on nodeIDs, with the given leader.
func NewRouting(leader uint64, nodeIDs ...uint64) func() *pb.Routing {
	routing := &pb.Routing{}
	for range ShardCount {
		routing.Shards = append(routing.Shards, &pb.ShardRoute{Leader: leader, Replicas: nodeIDs})
	}
	return func() *pb.Routing { return routing }
}
