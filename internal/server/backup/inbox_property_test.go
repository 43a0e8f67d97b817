package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

const referenceAgentCount = 16

func drawIdlePeriod(random *rand.Rand, step world.Step) world.IdlePeriod {
	if random.IntN(3) > 0 {
		return world.IdlePeriod{}
	}
	wakes := []world.Wake{world.WakeOnChange, world.WakeOnMessage, world.WakeNever}
	lastStep := step + 1 + world.Step(random.IntN(5))
	return world.IdlePeriod{SourceStep: step, LastStep: lastStep, Wake: wakes[random.IntN(len(wakes))]}
}

// buildFloodModel returns a model whose agents send to the first two agents in six of every nine steps.
func buildFloodModel(seed uint64, agents []world.Agent) lockstep.Model {
	return func(_ context.Context, agent world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		random := rand.New(rand.NewPCG(seed, uint64(request.Step)*referenceAgentCount+uint64(agent)))
		result := lockstep.Result{Position: request.Agent.Position, Idle: drawIdlePeriod(random, request.Step)}
		if request.Step%9 < 6 {
			for range world.MaxSendCount {
				result.Send = append(result.Send, world.NamedMessage{To: agents[0].ID, Body: []byte("1")})
			}
			result.Send[random.IntN(world.MaxSendCount)].To = agents[seed%2].ID
		}
		return result, nil
	}
}

// computeFloodRun returns a lockstep run in stored form. If it is a fork, it has carried messages and idle periods.
func computeFloodRun(t *testing.T, seed uint64) (source *memorySource, carried []*pb.Message) {
	random, source := rand.New(rand.NewPCG(seed, 0)), newMemorySource()
	spec := source.run.Spec
	spec.AgentCount, spec.Steps = referenceAgentCount, 24
	spec.FirstStep, spec.Lookahead = random.Int32N(5), 1+random.Int32N(5)
	config, agents := lockstep.NewConfig("town", spec), make([]world.Agent, referenceAgentCount)
	source.ids = nil
	for index := range agents {
		agents[index] = world.Agent{ID: fmt.Sprintf("%02d", index), Public: []byte("1"), Private: []byte("1")}
		source.ids = append(source.ids, agents[index].ID)
	}
	for recipient := range int32(3) {
		for step := range spec.FirstStep {
			for range []int{0, 1, 999, 1000, 1001, 2000}[random.IntN(6)] {
				key := &pb.MailboxKey{Recipient: recipient, Step: step + 1, Sender: int32(len(carried))}
				carried = append(carried, &pb.Message{Key: key, From: "z", Body: []byte("1")})
				config.CarriedMessages = append(config.CarriedMessages, lockstep.Message{
					Recipient: world.AgentIndex(recipient), Key: key.GetMessageKey(), From: "z", Body: []byte("1"),
				})
			}
		}
	}
	config.Model, config.Concurrency = buildFloodModel(seed, agents), 1
	snapshot := referencerun.NewSnapshot(config, config.FirstStep, agents)
	for index := range agents {
		if config.FirstStep > 0 {
			snapshot.Periods[index] = drawIdlePeriod(random, config.FirstStep)
		}
	}
	source.records = snapshot.BuildInitialRecords()
	latestIndexes := make([]int, len(agents))
	for snapshot.Step < world.Step(spec.Steps) {
		next, records, err := snapshot.ComputeNext(t.Context())
		require.NoError(t, err)
		for agent, record := range records {
			if record.IsSpan() {
				if latest := &source.records[latestIndexes[agent]]; latest.IsSpan() && random.IntN(4) > 0 {
					latest.IdleStepCount++
					continue
				}
				record.Public.Bytes = nil
			}
			record.Private.Bytes, latestIndexes[agent] = nil, len(source.records)
			source.records = append(source.records, record)
		}
		snapshot = next
	}
	return source, carried
}

func TestTheReaderAcceptsEveryCutOfALockstepRunWithFullInboxes(t *testing.T) {
	backlogAboveMinStepCount := 0
	for seed := range uint64(60) {
		source, carried := computeFloodRun(t, seed)
		random, spec := rand.New(rand.NewPCG(seed, 1)), source.run.Spec
		minStep := spec.FirstStep + random.Int32N(spec.Steps-spec.FirstStep+1)
		scanned := slices.DeleteFunc(source.records, func(record world.Record) bool {
			return record.Step > world.Step(minStep) && random.IntN(40) == 0
		})
		header := &pb.BackupHeader{Run: source.run, MinStep: minStep}
		cut := newCut(header, func(*world.Record) error { return nil })
		for _, message := range carried {
			cut.addCarriedMessage(spec, message.GetKey())
		}
		source.records = nil
		for _, record := range scanned {
			verdict, err := cut.offerRecord(&record)
			require.NoError(t, err, "seed %d", seed)
			if verdict == verdictExcluded {
				continue
			}
			source.records = append(source.records, record)
			if record.InboxBacklog.Step > 0 && record.Step > world.Step(minStep) {
				backlogAboveMinStepCount++
			}
		}
		blocks := source.buildBlocks()
		blocks[0].GetHeader().MinStep, blocks[3].GetTrailer().Run = minStep, source.run
		if len(carried) > 0 {
			kind := &pb.BackupBlock_CarriedMessages{CarriedMessages: &pb.MessageList{Messages: carried}}
			blocks = slices.Insert(blocks, 2, &pb.BackupBlock{Kind: kind})
		}
		require.NoError(t, readBlocks(blocks), "seed %d", seed)
	}
	require.Greater(t, backlogAboveMinStepCount, 30)
}
