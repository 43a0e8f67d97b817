package backup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

func newRecord(agent world.AgentIndex, step world.Step, position world.Position) world.Record {
	key, value := world.AgentStep{Agent: agent, Step: step}, world.Value{Bytes: []byte("null")}
	return world.Record{AgentStep: key, Position: position, Public: value, Private: value}
}

// newSpan returns steps first to last of the period that call declares.
func newSpan(call world.Record, first, last world.Step) world.Record {
	call.Public.Bytes, call.Private.Bytes = nil, nil
	call.Attributes, call.Send, call.InboxBacklog = nil, nil, world.MessageKey{}
	call.ClipSpan(first, last)
	return call
}

func getState(record *world.Record) world.State {
	return world.State{Position: record.Position, Public: &world.Value{Step: record.Public.Step}}
}

// newBoard takes the initial records.
func newBoard(spec *pb.RunSpec, records []world.Record) *scoreboard.Scoreboard {
	var states []world.State
	for _, record := range records {
		states = append(states, getState(&record))
	}
	config := scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps), KeepsHistories: true}
	board := scoreboard.New(config, states)
	for _, record := range records {
		board.SetAttributes(record.Agent, record.Attributes)
		board.SetIdlePeriod(record.Agent, record.Idle)
	}
	return board
}

func advanceBoard(board *scoreboard.Scoreboard, record *world.Record) bool {
	if record.IsSpan() {
		return board.AdvanceIdle(world.AgentStep{Agent: record.Agent, Step: record.GetLastStep()})
	}
	board.Advance(record.Agent, getState(record))
	board.SetAttributes(record.Agent, record.Attributes)
	board.SetIdlePeriod(record.Agent, record.Idle)
	for recipient := range record.Send.All() {
		board.WakeAt(recipient, record.Step+board.GetRules().Lookahead)
	}
	if record.InboxBacklog.Step > 0 {
		board.WakeAt(record.Agent, record.Step+1)
	}
	return true
}

// firstRemoteEffectSeed is the least RunSpec.Seed for which drawCall uses addRemoteEffects.
const firstRemoteEffectSeed = 4

func addRemoteEffects(random *rand.Rand, spec *pb.RunSpec, record *world.Record) {
	var follows world.Follows
	other := world.AgentIndex(random.Int32N(spec.AgentCount))
	// With the second seed, the first follows appears in mid-run.
	if other != record.Agent && random.IntN(3) == 0 && (spec.Seed == firstRemoteEffectSeed || record.Step > 5) {
		follows = world.EncodeFollows([]world.AgentIndex{other})
	}
	record.Attributes = world.EncodeAttributes([]byte("a")[:random.IntN(2)], follows, nil)
	if spec.Lookahead > 0 && record.Step > 0 && random.IntN(2) == 0 {
		record.Send = record.Send.AppendMessage(other, []byte("1"))
	}
	if sentStep := record.Step - world.Step(spec.Lookahead); spec.Lookahead > 0 && sentStep > 0 && random.IntN(8) == 0 {
		record.InboxBacklog.Step = sentStep
	}
}

func drawCall(random *rand.Rand, spec *pb.RunSpec, key world.AgentStep, previous world.State) world.Record {
	drawMove := func(position world.Position) world.Position {
		return world.Position{X: min(max(position.X+random.Int32N(3)-1, 0), int32(spec.Width-1))}
	}
	record := newRecord(key.Agent, key.Step, drawMove(previous.Position))
	record.Public.Step = previous.Public.Step
	if random.IntN(3) == 0 {
		record.Public.Step = key.Step
	}
	// The seed of the spec sets the share of calls that declare idle steps.
	if stepCount := 1 + random.IntN(9); random.Uint64N(3) < spec.Seed {
		record.Idle = world.IdlePeriod{
			SourceStep: key.Step, LastStep: key.Step + world.Step(stepCount),
			Wake: [5]world.Wake{world.WakeNever, world.WakeOnMessage}[random.IntN(5)],
		}
		if spec.Lookahead == 0 && record.Idle.Wake == world.WakeOnMessage {
			record.Idle.Wake = world.WakeOnChange
		}
		position := record.Position
		for index := range int32(random.IntN(stepCount + 1)) {
			next := drawMove(position)
			if spec.Lookahead > 0 && record.Idle.NeverWakes() && index+2 >= spec.Lookahead {
				next.X = random.Int32N(int32(spec.Width))
			}
			record.Idle.Path, position = record.Idle.Path.AppendMove(position, next), next
		}
	}
	if spec.Seed >= firstRemoteEffectSeed {
		addRemoteEffects(random, spec, &record)
	}
	return record
}

// simulateRun returns every record of a run, in a random order in which a scheduler could have saved them.
func simulateRun(random *rand.Rand, spec *pb.RunSpec) (records []world.Record) {
	for agent := range world.AgentIndex(spec.AgentCount) {
		state := world.State{Position: world.Position{X: random.Int32N(int32(spec.Width))}, Public: &world.Value{}}
		records = append(records, drawCall(random, spec, world.AgentStep{Agent: agent}, state))
	}
	board, latestCalls := newBoard(spec, records), slices.Clone(records)
	isReady := make([]bool, spec.AgentCount)
	for board.GetLowestSavedClock() < world.Step(spec.Steps) {
		for _, agent := range board.DrainReady(nil) {
			isReady[agent] = true
		}
		agent := world.AgentIndex(random.Int32N(spec.AgentCount))
		switch next := board.GetSavedClock(agent) + 1; {
		case isReady[agent]:
			key := world.AgentStep{Agent: agent, Step: next}
			latestCalls[agent] = drawCall(random, spec, key, board.GetState(agent))
			records, isReady[agent] = append(records, latestCalls[agent]), false
		case board.GetClock(agent) >= next && random.IntN(3) == 0:
			records = append(records, newSpan(latestCalls[agent], next, board.GetClock(agent)))
		default:
			continue
		}
		advanceBoard(board, &records[len(records)-1])
	}
	return records
}

// isConsistent applies the coordinator's check to records, which are in step order for each agent.
func isConsistent(spec *pb.RunSpec, records []world.Record) bool {
	board := newBoard(spec, records[:spec.AgentCount])
	for _, record := range records[spec.AgentCount:] {
		if record.Step != board.GetClock(record.Agent)+1 || !advanceBoard(board, &record) {
			return false
		}
	}
	skew := board.GetHighestClock() - board.GetLowestClock()
	if skew > spec.GetRules().GetSkewLimit() {
		return false
	}
	_, _, hasMissing := board.FindMissingDependency()
	return !hasMissing
}

// applyCut returns what a backup writes of scanned, and what a restore stages of that.
func applyCut(t *testing.T, header *pb.BackupHeader, scanned []world.Record) (written, staged []world.Record) {
	cut := newCut(header, func(span *world.Record) error {
		staged = append(staged, *span)
		return nil
	})
	for _, record := range scanned {
		verdict, err := cut.offerRecord(&record)
		require.NoError(t, err)
		if verdict != verdictExcluded {
			written = append(written, record)
		}
		if verdict == verdictIncluded {
			staged = append(staged, record)
		}
	}
	require.NoError(t, cut.finish())
	return written, staged
}

func listClocks(spec *pb.RunSpec, records []world.Record) []world.Step {
	clocks := make([]world.Step, spec.AgentCount)
	for _, record := range records {
		clocks[record.Agent] = record.GetLastStep()
	}
	return clocks
}

func TestTheCutIsConsistentAndHasEveryStepSavedBeforeTheScan(t *testing.T) {
	inconsistentScanCount, clippedScanCount := 0, 0
	for seed := range uint64(3500) {
		random := rand.New(rand.NewPCG(seed, 0))
		spec := &pb.RunSpec{
			AgentCount: 1 + random.Int32N(12), Steps: 16, Width: 60, Height: 1, Radius: random.Int64N(8), MaxSpeed: 1,
			MaxSkew: 1 + random.Int32N(8), MaxNeighbors: random.Int32N(3), Seed: seed % 4,
		}
		if seed >= 2000 {
			spec.Seed, spec.Lookahead = firstRemoteEffectSeed+seed%2, random.Int32N(6)
		}
		history, agentCount := simulateRun(random, spec), int(spec.AgentCount)
		savedCount := agentCount + random.IntN(len(history)-agentCount+1)
		// Each of three shards is read at its own later time.
		var shardTimes [3]int
		for shard := range shardTimes {
			shardTimes[shard] = savedCount + random.IntN(40)
		}
		var scanned []world.Record
		for index, record := range history {
			// A replaced stream can also skip a step and return its successor.
			if index < savedCount || index < shardTimes[record.Agent.GetShard(3)] && random.IntN(10) > 0 {
				scanned = append(scanned, record)
			}
		}
		slices.SortFunc(scanned, func(a, b world.Record) int { return a.Compare(b.AgentStep) })

		savedClocks := listClocks(spec, history[:savedCount])
		header := &pb.BackupHeader{Run: &pb.Run{Spec: spec}, MinStep: int32(slices.Min(savedClocks))}
		written, staged := applyCut(t, header, scanned)
		for agent, clock := range listClocks(spec, staged) {
			require.GreaterOrEqual(t, clock, savedClocks[agent], "seed %d, agent %d", seed, agent)
		}
		require.True(t, isConsistent(spec, staged), "seed %d", seed)
		read, restored := applyCut(t, header, written)
		require.Equal(t, written, read, "seed %d", seed)
		require.Equal(t, staged, restored, "seed %d", seed)
		if !isConsistent(spec, scanned) {
			inconsistentScanCount++
		} else if spec.Seed == 0 {
			require.Len(t, staged, len(scanned), "seed %d", seed)
		}
		if !isConsistent(spec, written) {
			clippedScanCount++
		}
	}
	require.Greater(t, inconsistentScanCount, 400)
	require.Greater(t, clippedScanCount, 20, "too few cuts have to end inside a span")
}
