package store

import (
	"bytes"
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/delta"
	"outstep/internal/world/resolver"
)

var (
	spanFlag   = flag.Int("span-steps", 4, "longest span in BenchmarkIdleRun; lengths are uniform")
	growthFlag = flag.Int("growth-bytes", 40, "growth of a private value for each step; 0 keeps it at 100 bytes")
	depthFlag  = flag.Int("delta-depth", 88, "deltas between two whole values")
	batchFlag  = flag.Int("batch-records", 2000, "records in a command of BenchmarkIdleRun")
)

// idleTown defines every step of a run in which an agent calls once in periodSteps steps, which is 11% of them.
type idleTown struct{ content []byte }

const periodSteps = 9

func getCallStep(key world.AgentStep) world.Step {
	phase := world.Step(uint32(key.Agent) * 2654435761 >> 8 % periodSteps)
	return max(key.Step-(key.Step+phase)%periodSteps, 0)
}

// getPosition lets a third of the agents walk.
func getPosition(key world.AgentStep) world.Position {
	hash := uint32(key.Agent) * 2654435761
	speed := max(int32(hash%300)-200, 0)
	return world.Position{X: int32(hash>>14) + speed*int32(key.Step), Y: int32(hash % 200_000)}
}

func (town idleTown) getPrivate(key world.AgentStep) []byte {
	if *growthFlag == 0 {
		return town.getExcerpt(key, 100)
	}
	value := town.getExcerpt(world.AgentStep{Agent: key.Agent}, 100+*growthFlag**stepsFlag)
	return value[:100+*growthFlag*int(getCallStep(key))]
}

func (town idleTown) getExcerpt(key world.AgentStep, size int) []byte {
	hash := (uint64(key.Agent)<<24 + uint64(getCallStep(key)) + uint64(size)<<48) * 0x9e3779b97f4a7c15 >> 32
	return town.content[hash%uint64(len(town.content)-size):][:size]
}

func (town idleTown) checkRecord(b *testing.B, record *world.Record) {
	if record.Position != getPosition(record.AgentStep) ||
		!bytes.Equal(record.Public.Bytes, town.getExcerpt(record.AgentStep, 32)) ||
		!bytes.Equal(record.Private.Bytes, town.getPrivate(record.AgentStep)) {
		b.Fatalf("record %+v is wrong", record.AgentStep)
	}
}

type idleAgent struct {
	next  world.AgentStep
	depth int32
	// digest covers private, which only grows.
	private []byte
	digest  *xxhash.Digest
}

func (town idleTown) buildRecord(random *rand.Rand, agent *idleAgent, record *world.Record) {
	key, source := agent.next, getCallStep(agent.next)
	period := world.IdlePeriod{SourceStep: source, Path: record.Idle.Path[:0]}
	period.LastStep = getCallStep(world.AgentStep{Agent: key.Agent, Step: source + periodSteps}) - 1
	*record = world.Record{
		AgentStep: key, Position: getPosition(key),
		Public: world.Value{Step: source}, Private: world.Value{Step: source},
	}
	last := period.LastStep
	if key.Step > source {
		last = min(last, key.Step+world.Step(random.IntN(*spanFlag)), key.Step|(world.SpanBlockSteps-1),
			world.Step(*stepsFlag))
		record.IdleStepCount = last - key.Step + 1
	} else {
		record.Public.Bytes, record.Output = town.getExcerpt(key, 32), town.getExcerpt(key, 120)
		record.Private.Bytes, record.InputDigest = town.getPrivate(key), random.Uint64()
		agent.replaceWithDelta(record)
	}
	next := getPosition(world.AgentStep{Agent: key.Agent, Step: key.Step + 1})
	for step := key.Step; step < last && next != record.Position; step++ {
		period.Path = period.Path.AppendMove(record.Position, next)
	}
	if period.LastStep > source {
		record.Idle = period
	}
	agent.next.Step = record.GetLastStep() + 1
}

func (agent *idleAgent) replaceWithDelta(record *world.Record) {
	previous, value := agent.private, record.Private.Bytes
	if len(value) <= world.MaxInlineBytes {
		return
	}
	agent.private = value
	if previous == nil {
		agent.digest, agent.depth = xxhash.New(), int32(record.Agent)%int32(*depthFlag)
	}
	_, _ = agent.digest.Write(value[len(previous):])
	record.Private.Digest = agent.digest.Sum64()
	agent.depth = (agent.depth + 1) % int32(*depthFlag+1)
	if agent.depth > 0 && previous != nil {
		difference, _ := delta.Append(nil, previous, value, record.Private.Digest, math.MaxInt)
		base := getCallStep(world.AgentStep{Agent: record.Agent, Step: record.Step - 1})
		record.Private.Bytes = nil
		record.PrivateDelta = world.Delta{Bytes: difference, BaseStep: base, Depth: agent.depth}
	}
}

// generateCommands visits the agents in shuffled order, with clocks that differ by up to spreadFlag.
func (town idleTown) generateCommands(commands chan<- *pb.Command) {
	defer close(commands)
	random := rand.New(rand.NewPCG(1, 2))
	agents := make([]idleAgent, *agentsFlag)
	for rank, agent := range random.Perm(len(agents)) {
		agents[rank].next.Agent = world.AgentIndex(agent)
	}
	var record world.Record
	var records []byte
	sendRecords := func() {
		command := makeSave(testUID)
		command.GetSaveRecords().GetBatches()[0].Records, records = records, make([]byte, 0, len(records))
		commands <- command
	}
	recordCount := 0
	for round := range *stepsFlag + *spreadFlag {
		for rank := range agents {
			if agent := &agents[rank]; int(agent.next.Step) <= min(round-rank%*spreadFlag, *stepsFlag) {
				town.buildRecord(random, agent, &record)
				records = world.AppendRecord(records, &record)
				recordCount++
				if recordCount%*batchFlag == 0 {
					sendRecords()
				}
			}
		}
	}
	sendRecords()
}

// measureApply includes a consumer of the feed. CPU time includes generating the records.
func (town idleTown) measureApply(b *testing.B, store *Store) {
	commands, stepCount := make(chan *pb.Command, 8), *agentsFlag*(*stepsFlag+1)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go town.generateCommands(commands)
	go func() {
		_ = store.WaitForStep(ctx, testUID, world.AgentStep{Agent: AllAgents})
		_ = store.FollowRun(ctx, testUID, 0, nil, func(*pb.FollowResponse) error { return nil })
	}()
	var seconds float64
	reportCPUTime(b, "cpu-µs/step", stepCount, func() {
		for command := range commands {
			seconds += measureSeconds(func() { applyCommands(b, store, command) })
		}
		require.NoError(b, store.Flush())
	})
	metrics := store.database.Metrics()
	b.ReportMetric(float64(stepCount)/seconds, "applied-steps/s")
	b.ReportMetric(float64(metrics.Table.Local.LiveSize+metrics.BlobFiles.LiveSize)/float64(stepCount), "stored-B/step")
	if testing.Verbose() {
		b.Log("\n", metrics)
	}
}

func (town idleTown) scanAndCheck(b *testing.B, store *Store, request ScanRequest) {
	stream := resolver.New(request.FirstStep, func(record *world.Record) error {
		town.checkRecord(b, record)
		return nil
	})
	require.NoError(b, store.Scan(testUID, request, func(batch *pb.RecordBatch) error {
		return decodeRecords(batch.GetRecords(), func(record *world.Record, _ []byte) error {
			if request.AsStored {
				return stream.AddRecord(record)
			}
			town.checkRecord(b, record)
			return nil
		})
	}))
	require.NoError(b, stream.Finish(request.LastStep))
}

func (town idleTown) measurePointReads(b *testing.B, store *Store) {
	seconds := make([]float64, 300)
	for index := range seconds {
		key := world.AgentStep{Agent: rand.N(world.AgentIndex(*agentsFlag)), Step: rand.N(world.Step(*stepsFlag))}
		seconds[index] = measureSeconds(func() {
			encoded, err := store.GetRecord(testUID, key)
			require.NoError(b, err)
			var record world.Record
			_, err = world.DecodeRecord(encoded, &record)
			require.NoError(b, err)
			town.checkRecord(b, &record)
		})
	}
	slices.Sort(seconds)
	b.ReportMetric(1e3*seconds[len(seconds)/2], "point-p50-ms")
	b.ReportMetric(1e3*seconds[len(seconds)*99/100], "point-p99-ms")
}

// BenchmarkIdleRun is BenchmarkRun for a run of spans and deltas.
func BenchmarkIdleRun(b *testing.B) {
	town, last := idleTown{readContent(b)}, world.Step(*stepsFlag)
	for range b.N {
		config := Config{Directory: b.TempDir(), ShardCount: 1, Resources: NewResources(*storesFlag, 1000)}
		store := openStore(b, config)
		applyCommands(b, store, makeCreate(testUID, *agentsFlag, 0, last))
		town.measureApply(b, store)
		reopenStore := func() {
			require.NoError(b, store.Close())
			config.Resources = NewResources(*storesFlag, 1000)
			store = openStore(b, config)
		}
		for unit, knownClocks := range map[string][]byte{
			"follow-ms": nil, "resume-ms": bytes.Repeat([]byte{world.MaxSkew - 1}, *agentsFlag),
		} {
			reopenStore()
			b.ReportMetric(1e3*measureSeconds(func() {
				_, err := followStored(store, testUID, last-world.MaxSkew, func([]byte) {}, knownClocks...)
				require.NoError(b, err)
			}), unit)
		}
		for unit, request := range map[string]ScanRequest{
			"snapshot-ms":  {FirstStep: last - 1, LastStep: last - 1},
			"one-agent-ms": {LastStep: last, Agents: []world.AgentIndex{7}, AsStored: true},
		} {
			reopenStore()
			b.ReportMetric(1e3*measureSeconds(func() { town.scanAndCheck(b, store, request) }), unit)
		}
		reopenStore()
		town.measurePointReads(b, store)
	}
}
