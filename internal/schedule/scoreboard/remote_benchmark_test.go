package scoreboard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"outstep/internal/forkjoin"
	"outstep/internal/world"
)

// remoteBenchmark is a sparse town whose calls end in the order of their release.
type remoteBenchmark struct {
	agentCount, regionCount int
	// effect is "plain", "rooms", "follows" or "messages".
	effect string
}

// BenchmarkRemoteEffects reports the coordinator's time for each step, and
// that of all regions together, over 12 steps. Use -benchtime 1x.
func BenchmarkRemoteEffects(b *testing.B) {
	for _, town := range []remoteBenchmark{
		{100_000, 0, "plain"}, {100_000, 0, "rooms"}, {100_000, 0, "follows"}, {100_000, 0, "messages"},
		{100_000, 2, "plain"}, {100_000, 2, "follows"}, {1_000_000, 11, "plain"}, {1_000_000, 11, "messages"},
	} {
		name := fmt.Sprintf("agents=%d/regions=%d/%s", town.agentCount, town.regionCount, town.effect)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				town.measureRun(b)
			}
		})
	}
}

// generateAttributes lets each follower follow agent 0 and up to 8 others, whose popularity has a Zipf distribution.
func (town remoteBenchmark) generateAttributes(drawPopularAgent func() world.AgentIndex) []world.Attributes {
	attributes := make([]world.Attributes, town.agentCount)
	for agent := range world.AgentIndex(town.agentCount) {
		switch town.effect {
		case "rooms":
			attributes[agent] = encodeAttributes(fmt.Sprint("floor ", agent%3))
		case "follows":
			follows := []world.AgentIndex{0}
			for range 8 {
				follows = append(follows, drawPopularAgent())
			}
			slices.Sort(follows)
			isSelf := func(other world.AgentIndex) bool { return other == agent }
			follows = slices.DeleteFunc(slices.Compact(follows), isSelf)
			attributes[agent] = encodeAttributes("", follows...)
		}
	}
	return attributes
}

func (town remoteBenchmark) measureRun(b *testing.B) {
	const stepCount, batchSize = 12, 2048
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(town.agentCount-1))
	drawPopularAgent := func() world.AgentIndex { return world.AgentIndex(zipf.Uint64()) }
	rules, states := benchmarkTown{agentCount: town.agentCount, maxSpeed: 200}.generateStates(random)
	if town.effect == "messages" {
		rules.Lookahead = 4
	}
	execution := Execution{Executor: forkjoin.Run, WorkLimit: DefaultWorkLimit}
	board := New(Config{Rules: rules, LastStep: stepCount, Execution: execution}, states)
	attributes := town.generateAttributes(drawPopularAgent)
	for agent := range attributes {
		board.SetAttributes(world.AgentIndex(agent), attributes[agent])
	}
	var calls []world.AgentIndex
	var neighbors []world.Neighbor
	var regionTime time.Duration
	regions, isReleased := make([]remoteRegion, town.regionCount), make([]bool, town.agentCount)
	startTime := time.Now()
	for board.GetLowestSavedClock() < stepCount {
		for _, agent := range board.DrainReady(nil) {
			if !isReleased[agent] {
				calls, isReleased[agent] = append(calls, agent), true
			}
		}
		regionTime += exchangeMessages(b, board, regions)
		batch := calls[:min(batchSize, len(calls))]
		for _, agent := range batch {
			if board.GetNeighborList(agent) == nil {
				neighbors = board.AppendNeighbors(neighbors[:0], agent)
			}
			state := board.GetState(agent)
			state.Position.X += int32(rules.MaxSpeed) * (1 - 2*int32(board.GetClock(agent)%2))
			board.Advance(agent, state)
			board.SetAttributes(agent, attributes[agent])
			if rules.Lookahead > 0 && random.IntN(20) == 0 {
				board.WakeAt(drawPopularAgent(), board.GetClock(agent)+rules.Lookahead)
			}
			isReleased[agent] = false
		}
		calls = calls[len(batch):]
	}
	b.ReportMetric(float64(time.Since(startTime)-regionTime)/float64(stepCount*town.agentCount), "ns/op")
	b.ReportMetric(float64(regionTime)/float64(stepCount*town.agentCount), "region-ns/op")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(len(board.agents)), "heap-B/agent")
}

// exchangeMessages makes one round trip to each region, and returns the time that the regions took.
func exchangeMessages(b *testing.B, board *Scoreboard, regions []remoteRegion) (regionTime time.Duration) {
	if len(regions) == 0 {
		return 0
	}
	if board.HasIndex() {
		board.Delegate(board.PlanPartition(len(regions), 1.5))
	}
	getDelegation(board).CopyAgents()
	for index := range regions {
		if regions[index].deliverMessage(b, board, index) {
			startTime := time.Now()
			regions[index].deliverMessage(b, board, index)
			regionTime += time.Since(startTime)
			regions[index].deliverMessage(b, board, index)
		}
	}
	return regionTime
}
