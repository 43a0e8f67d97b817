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

// simulateRun returns every record of a run, in a random order in which a scheduler could have saved them.
func simulateRun(random *rand.Rand, spec *pb.RunSpec) (records []world.Record) {
	addRecord := func(agent world.AgentIndex, step world.Step, x int32) world.State {
		position := world.Position{X: min(max(x, 0), int32(spec.Width-1))}
		records = append(records, newRecord(agent, step, position))
		return world.State{Position: position}
	}
	var states []world.State
	for agent := range world.AgentIndex(spec.AgentCount) {
		states = append(states, addRecord(agent, 0, random.Int32N(int32(spec.Width))))
	}
	board := scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps)}, states)
	for ready := board.DrainReady(nil); len(ready) > 0; ready = board.DrainReady(ready) {
		index := random.IntN(len(ready))
		agent := ready[index]
		ready = slices.Delete(ready, index, index+1)
		x := board.GetState(agent).Position.X + random.Int32N(3) - 1
		board.Advance(agent, addRecord(agent, board.GetClock(agent)+1, x))
	}
	return records
}

// isConsistent applies the coordinator's check to records, which are in key order.
func isConsistent(spec *pb.RunSpec, records []world.Record) bool {
	var states []world.State
	for _, record := range records[:spec.AgentCount] {
		states = append(states, world.State{Position: record.Position})
	}
	board := scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps)}, states)
	for _, record := range records[spec.AgentCount:] {
		if record.Step != board.GetClock(record.Agent)+1 {
			return false
		}
		board.Advance(record.Agent, world.State{Position: record.Position})
	}
	_, _, hasMissing := board.FindMissingDependency()
	return !hasMissing && board.GetHighestClock()-board.GetLowestClock() <= world.Step(spec.MaxSkew)
}

func TestTheCutIsConsistentAndHasEveryStepSavedBeforeTheScan(t *testing.T) {
	inconsistentScanCount := 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		spec := &pb.RunSpec{
			AgentCount: 1 + random.Int32N(12), Steps: 12, Width: 60, Height: 1, Radius: random.Int64N(8), MaxSpeed: 1,
			MaxSkew: 1 + random.Int32N(8), MaxNeighbors: random.Int32N(3),
		}
		history, agentCount := simulateRun(random, spec), int(spec.AgentCount)
		savedCount := agentCount + random.IntN(len(history)-agentCount+1)
		// Each of three shards is read at its own later time.
		var shardTimes [3]int
		for shard := range shardTimes {
			shardTimes[shard] = savedCount + random.IntN(40)
		}
		var scanned, kept []world.Record
		clocks := make([]world.Step, agentCount)
		for index, record := range history {
			if index < savedCount {
				clocks[record.Agent] = record.Step
			}
			// A replaced stream can also skip a step and return its successor.
			if index < savedCount || index < shardTimes[record.Agent.GetShard(3)] && random.IntN(10) > 0 {
				scanned = append(scanned, record)
			}
		}
		slices.SortFunc(scanned, func(a, b world.Record) int { return a.Compare(b.AgentStep) })

		cut := newCut(&pb.BackupHeader{Run: &pb.Run{Spec: spec}, MinStep: int32(slices.Min(clocks))})
		for _, record := range scanned {
			isInCut, err := cut.offerRecord(&record)
			require.NoError(t, err)
			require.True(t, isInCut || record.Step > clocks[record.Agent], "seed %d dropped %+v", seed, record)
			if isInCut {
				kept = append(kept, record)
			}
		}
		require.NoError(t, cut.checkComplete())
		require.True(t, isConsistent(spec, kept), "seed %d", seed)
		if isConsistent(spec, scanned) {
			require.Len(t, kept, len(scanned), "seed %d", seed)
		} else {
			inconsistentScanCount++
		}
	}
	require.Greater(t, inconsistentScanCount, 100)
}
