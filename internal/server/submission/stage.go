package submission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const (
	// Received agents are written to the shards at either size. Other runs' records wait behind the batches in flight.
	stageBatchBytes, stageBatchAgentCount = 1 << 20, 512
	// maxStagingBatches are in flight at once. Shards accept them in any order.
	maxStagingBatches = 8
)

func createOnShards(ctx context.Context, catalog Catalog, entry *pb.Run) error {
	spec := entry.GetSpec()
	create := &pb.Command{Kind: &pb.Command_CreateRun{CreateRun: &pb.CreateRun{
		RunUid: entry.GetUid(), AgentCount: spec.GetAgentCount(), HasBirths: spec.HasBirths(),
		FirstStep: spec.GetFirstStep(), LastStep: spec.GetSteps(), MaxUsageNames: pb.MaxUsageNames,
	}}}
	proposals, ctx := errgroup.WithContext(ctx)
	for shard := range catalog.GetShardCount() {
		proposals.Go(func() error { return catalog.Propose(ctx, shard, create) })
	}
	return proposals.Wait()
}

// stageRun writes the stream's agents to the shards and returns their digest.
func (submission *submission) stageRun(ctx context.Context, entry *pb.Run) ([]byte, error) {
	catalog, shardCount := timeoutCatalog{submission.catalog}, submission.catalog.GetShardCount()
	if err := createOnShards(ctx, catalog, entry); err != nil {
		return nil, err
	}
	proposals, ctx := errgroup.WithContext(ctx)
	proposals.SetLimit(maxStagingBatches * shardCount)
	submission.inputs = newInputStager(ctx, catalog, entry)
	digest, err := submission.receiveAgents(entry, func(buildCommand commandBuilder) error {
		for shard := range shardCount {
			if command := buildCommand(shard, shardCount); command != nil {
				proposals.Go(func() error { return catalog.Propose(ctx, shard, command) })
			}
		}
		if ctx.Err() != nil {
			return errInterrupted
		}
		return nil
	})
	return digest, cmp.Or(proposals.Wait(), err)
}

// commandBuilder returns the command that stages one shard's part of a batch, or nil if there is none.
type commandBuilder func(shard, shardCount int) *pb.Command

// receiveAgents validates the stream's agents and messages, passes them to handle in batches and returns their digest.
func (submission *submission) receiveAgents(entry *pb.Run, handle func(commandBuilder) error) ([]byte, error) {
	spec := submission.header.GetSpec()
	digest := pb.NewAgentsDigest(spec)
	messages := messageReceiver{spec: spec, digest: digest}
	var batch []initialAgent
	var previousID string
	var names initialNames
	agentCount, batchBytes := 0, 0
	for request, err := submission.header, error(nil); !errors.Is(err, io.EOF); request, err = submission.receive() {
		if err != nil {
			return nil, err
		}
		submission.condition = cmp.Or(request.GetCondition(), submission.condition)
		for _, initial := range request.GetAgents() {
			agent, err := convertAgent(spec, initial, previousID)
			err = cmp.Or(err, validateAttributes(spec, world.AgentIndex(agentCount), initial),
				names.addAgent(spec, initial))
			agentCount++
			if err == nil && agentCount > int(spec.GetAgentCount()) {
				err = fmt.Errorf("agent_count is only %d", spec.GetAgentCount())
			}
			if err != nil {
				return nil, status.Errorf(codes.InvalidArgument, "agent number %d: %v", agentCount, err)
			}
			record := buildInitialRecord(spec, 0, &agent)
			record.Attributes = initial.GetAttributes()
			previousID, batch = agent.ID, append(batch, initialAgent{agent, initial.GetAttributes()})
			batchBytes += digest.AddAgent(agent.ID, record)
			if batchBytes >= stageBatchBytes || len(batch) == stageBatchAgentCount ||
				agentCount == int(spec.GetAgentCount()) {
				err := handle(func(shard, shardCount int) *pb.Command {
					return buildStageCommand(entry, shard, shardCount, world.AgentIndex(agentCount-len(batch)), batch)
				})
				if err != nil {
					return nil, err
				}
				batch, batchBytes = batch[:0], 0
			}
		}
		if ids := request.GetInheritedIds(); len(ids) > 0 {
			first := agentCount + len(names.inherited)
			if err := names.addInherited(spec, ids); err != nil {
				return nil, status.Errorf(codes.InvalidArgument, "inherited_ids: %v", err)
			}
			if err := handle(func(shard, _ int) *pb.Command {
				return buildIDsCommand(entry, shard, first,
					ids)
			}); err != nil {
				return nil, err
			}
		}
		if err := submission.inputs.stageInputs(request.GetInputs()); err != nil {
			return nil, err
		}
		if err := messages.addMessages(request.GetCarriedMessages()); err != nil {
			return nil, err
		}
		err := handle(func(shard, shardCount int) *pb.Command {
			return buildMessageCommand(entry, shard, shardCount, request.GetCarriedMessages())
		})
		if err != nil {
			return nil, err
		}
	}
	if agentCount != int(spec.GetAgentCount()) {
		return nil, status.Errorf(codes.InvalidArgument, "received %d agents, but agent_count is %d",
			agentCount, spec.GetAgentCount())
	}
	if err := names.checkComplete(spec); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return digest.Sum(), nil
}

// initialAgent holds its attributes in encoded form, because they may name agents that have not been received yet.
type initialAgent struct {
	world.Agent
	encodedAttributes world.Attributes
}

func validateAttributes(spec *pb.RunSpec, index world.AgentIndex, initial *pb.InitialAgent) error {
	record := world.Record{AgentStep: world.AgentStep{Agent: index}, Attributes: initial.GetAttributes()}
	if spec.HasBirths() {
		record.ID = []byte(initial.GetId())
	}
	return spec.ValidateSections(&record)
}

func convertAgent(spec *pb.RunSpec, initial *pb.InitialAgent, previousID string) (world.Agent, error) {
	agent := world.Agent{
		ID: initial.GetId(), Position: world.Position{X: initial.GetX(), Y: initial.GetY()},
		Public: initial.GetPublic(), Private: initial.GetPrivate(), IsRemoved: initial.GetIsRemoved(),
	}
	if err := settings.ValidateAgent(spec.GetRules(), &agent); err != nil {
		return agent, err
	}
	if agent.ID <= previousID {
		return agent, fmt.Errorf("id %q follows %q, but ids must be unique and ascending", agent.ID, previousID)
	}
	if initial.GetIdleSteps() == 0 && len(initial.GetIdlePath()) == 0 {
		return agent, nil
	}
	step := world.Step(spec.GetFirstStep())
	agent.Idle = &world.IdlePeriod{
		SourceStep: step, LastStep: step + world.Step(initial.GetIdleSteps()),
		Wake: world.Wake(initial.GetIdleWake()), Path: initial.GetIdlePath(),
		ElapsedStepCount: world.Step(initial.GetIdleElapsedStepCount()),
	}
	var maxElapsedStepCount int32
	if spec.GetLookahead() > 0 {
		maxElapsedStepCount = world.MaxIdleSteps - initial.GetIdleSteps()
	}
	return agent, cmp.Or(settings.CheckRange("idle_steps", initial.GetIdleSteps(), 1, world.MaxIdleSteps),
		settings.CheckRange("idle_wake", initial.GetIdleWake(), 0, uint32(world.WakeOnMessage)),
		settings.CheckRange("idle_elapsed_step_count", initial.GetIdleElapsedStepCount(), 0, maxElapsedStepCount),
		spec.GetRules().CheckPath(agent.Position, agent.Idle))
}

func buildInitialRecord(spec *pb.RunSpec, index world.AgentIndex, agent *world.Agent) *world.Record {
	step := world.Step(spec.GetFirstStep())
	record := &world.Record{
		AgentStep: world.AgentStep{Agent: index, Step: step}, Position: agent.Position,
		Public: world.Value{Step: step, Bytes: agent.Public}, Private: world.Value{Step: step, Bytes: agent.Private},
	}
	if spec.HasBirths() {
		record.ID, record.IsRemoved = []byte(agent.ID), agent.IsRemoved
	}
	if agent.Idle != nil {
		record.Idle = *agent.Idle
	}
	return record
}

func buildStageCommand(
	entry *pb.Run, shard, shardCount int, first world.AgentIndex, agents []initialAgent,
) *pb.Command {
	stage := &pb.StageAgents{Batch: &pb.RecordBatch{RunUid: entry.GetUid()}, FirstAgent: int32(first)}
	for offset := range agents {
		if shard == 0 {
			stage.Ids = append(stage.Ids, agents[offset].ID)
		}
		if index := first + world.AgentIndex(offset); index.GetShard(shardCount) == shard {
			record := buildInitialRecord(entry.GetSpec(), index, &agents[offset].Agent)
			record.Attributes = agents[offset].encodedAttributes
			stage.Batch.Records = world.AppendRecord(stage.Batch.Records, record)
		}
	}
	return wrapStage(stage)
}

func wrapStage(stage *pb.StageAgents) *pb.Command {
	return &pb.Command{Kind: &pb.Command_StageAgents{StageAgents: stage}}
}
