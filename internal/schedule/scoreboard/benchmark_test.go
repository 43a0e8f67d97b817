package scoreboard

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/forkjoin"
	"outstep/internal/world"
)

// benchmarkTown has one agent in 200 square meters, in centimeters, and a crowd at its center.
type benchmarkTown struct {
	name                   string
	agentCount, crowdCount int
	crowdRadius            float64
	maxSpeed               int64
	maxNeighbors           int
	// stragglerCount agents take 64 times as long as the others, which holds the skew at its limit.
	stragglerCount int
	warmupSteps    int
}

// BenchmarkStep measures one Advance, DrainReady and AppendNeighbors, with calls
// that end in a heavy-tailed order. The time includes the driver's own work.
func BenchmarkStep(b *testing.B) {
	for _, town := range []benchmarkTown{
		{name: "sparse", agentCount: 20_000, maxSpeed: 200, warmupSteps: 30},
		{name: "plaza", agentCount: 20_000, crowdCount: 3000, crowdRadius: 4000, maxSpeed: 200, warmupSteps: 30},
		{name: "plaza_nearest_8", agentCount: 20_000, crowdCount: 3000, crowdRadius: 4000, maxSpeed: 200,
			maxNeighbors: 8, warmupSteps: 30},
		{name: "skew_64", agentCount: 20_000, maxSpeed: 200, stragglerCount: 20, warmupSteps: 80},
		{name: "skew_64_speed_equals_radius", agentCount: 20_000, maxSpeed: 1000, stragglerCount: 1, warmupSteps: 80},
		{name: "all_visible", agentCount: 3000, crowdCount: 3000, crowdRadius: 400, maxSpeed: 200, warmupSteps: 2},
		{name: "all_visible_nearest_8", agentCount: 3000, crowdCount: 3000, crowdRadius: 400, maxSpeed: 200,
			maxNeighbors: 8, warmupSteps: 2},
		{name: "one_point_nearest_8", agentCount: 20_000, crowdCount: 20_000, maxNeighbors: 8, warmupSteps: 2},
		{name: "million", agentCount: 1_000_000, maxSpeed: 200, warmupSteps: 3},
	} {
		b.Run(town.name, town.run)
	}
}

func (town benchmarkTown) generateStates(random *rand.Rand) (world.Rules, []world.State) {
	side := int64(math.Sqrt(float64(town.agentCount) * 2e6))
	rules := world.Rules{
		Width: side + 1000, Height: side, Radius: 1000, MaxSpeed: town.maxSpeed,
		MaxSkew: world.MaxSkew, MaxNeighbors: town.maxNeighbors,
	}
	states := make([]world.State, town.agentCount)
	for agent := range states {
		x, y := random.Int64N(side), random.Int64N(side)
		if agent >= town.agentCount-town.crowdCount {
			sine, cosine := math.Sincos(2 * math.Pi * random.Float64())
			distance := town.crowdRadius * math.Sqrt(random.Float64())
			x, y = side/2+int64(distance*cosine), side/2+int64(distance*sine)
		}
		states[agent] = world.State{Position: world.Position{X: int32(x), Y: int32(y)}, Public: &world.Value{}}
	}
	return rules, states
}

func (town benchmarkTown) run(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	rules, states := town.generateStates(random)
	board := New(Config{Rules: rules, LastStep: world.MaxStep}, states)

	// Running calls wait in a timing wheel with ticks of 0.1 s.
	var wheel [1024][]world.AgentIndex
	var latencies [4096]int
	for index := range latencies {
		latencies[index] = int(10 * min(8, 0.3+math.Exp(-0.95+1.1*random.NormFloat64())))
	}
	var ready []world.AgentIndex
	var neighbors []world.Neighbor
	tick, neighborCount := 0, 0
	runStep := func() {
		ready = board.DrainReady(ready[:0])
		for _, agent := range ready {
			neighbors = board.AppendNeighbors(neighbors[:0], agent)
			neighborCount += len(neighbors)
			latency := latencies[random.IntN(len(latencies))]
			if int(agent) < town.stragglerCount {
				latency = 640
			}
			end := (tick + latency) % len(wheel)
			wheel[end] = append(wheel[end], agent)
		}
		for len(wheel[tick]) == 0 {
			wheel[tick], tick = nil, (tick+1)%len(wheel)
		}
		agent := wheel[tick][0]
		wheel[tick] = wheel[tick][1:]
		state := board.GetState(agent)
		state.Position.X += int32(town.maxSpeed) * (1 - 2*int32(board.GetClock(agent)%2))
		board.Advance(agent, state)
	}
	for range town.warmupSteps * town.agentCount {
		runStep()
	}
	neighborCount, board.totalWork = 0, 0
	for b.Loop() {
		runStep()
	}
	b.ReportMetric(float64(neighborCount)/float64(b.N), "neighbors/op")
	b.ReportMetric(float64(board.totalWork)/float64(b.N), "work/op")
	b.ReportMetric(float64(board.GetHighestClock()-board.GetLowestClock()), "skew")
}

// BenchmarkLoad replays a history in which one agent has stopped at step 0 and every other has moved at each step
// that its distance allows. A standby pays replay-ms in advance, and a takeover only finish-ms. Use -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	for _, size := range [][2]int{{200_000, 64}, {1_000_000, 2}, {1_000_000, 64}} {
		b.Run(fmt.Sprintf("agents=%d/skew=%d", size[0], size[1]), func(b *testing.B) {
			town := benchmarkTown{agentCount: size[0], crowdCount: 3000, crowdRadius: 4000, maxSpeed: 200}
			rules, states := town.generateStates(rand.New(rand.NewPCG(1, 2)))
			for rules.MaxSkew = world.Step(size[1]); b.Loop(); {
				measureLoad(b, rules, states)
			}
		})
	}
}

func measureLoad(b *testing.B, rules world.Rules, states []world.State) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	startTime, config := time.Now(), Config{Rules: rules, LastStep: world.MaxStep}
	config.Execution = Execution{Executor: forkjoin.Run, WorkLimit: DefaultWorkLimit}
	board := New(config, states)
	for clock := range rules.MaxSkew {
		minDistance := int64(clock) * rules.GetReach(3)
		for agent := world.AgentIndex(1); int(agent) < len(states); agent++ {
			if state := board.GetState(agent); board.GetClock(agent) == clock &&
				(clock == 0 || !rules.Metric.IsWithin(state.Position, states[0].Position, minDistance)) {
				state.Position.X += int32(rules.MaxSpeed) * (1 - 2*int32(clock%2))
				board.Advance(agent, state)
			}
		}
		board.TrimHistories()
	}
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "replay-ms")
	runtime.GC()
	runtime.ReadMemStats(&after)
	startTime = time.Now()
	_, _, found := board.FindMissingDependency()
	require.False(b, found)
	require.Contains(b, board.DrainReady(nil), world.AgentIndex(0))
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "finish-ms")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkDelegation reports the longest call of each method that a delegation adds to the coordinator's
// loop. One agent has stopped at step 0, and the clocks rise by two steps for each Radius from it. Use -benchtime 1x.
func BenchmarkDelegation(b *testing.B) {
	town := benchmarkTown{agentCount: 1_000_000, crowdCount: 3000, crowdRadius: 400, maxSpeed: 200}
	rules, states := town.generateStates(rand.New(rand.NewPCG(1, 2)))
	for _, rules.MaxSkew = range []world.Step{2, 16} {
		b.Run(fmt.Sprintf("skew=%d", rules.MaxSkew), func(b *testing.B) {
			for b.Loop() {
				measureDelegation(b, rules, states)
			}
		})
	}
}

func measureDelegation(b *testing.B, rules world.Rules, states []world.State) {
	maxDurations := map[string]time.Duration{}
	measureCall := func(name string, call func()) {
		startTime := time.Now()
		call()
		maxDurations[name] = max(maxDurations[name], time.Since(startTime))
		b.ReportMetric(maxDurations[name].Seconds()*1000, name+"-ms")
	}
	execution := Execution{Executor: forkjoin.Run, WorkLimit: DefaultWorkLimit}
	board := New(Config{Rules: rules, LastStep: world.MaxStep, Execution: execution}, states)
	board.DrainReady(nil) // No later step is checked, so each agent keeps all its states.
	var blocked world.AgentIndex
	for agent := range world.AgentIndex(len(states)) {
		state := states[agent]
		distance := math.Sqrt(float64(rules.Metric.GetSquaredDistance(state.Position, states[0].Position)))
		clock := world.Step(math.Ceil(2 * distance / float64(rules.Radius)))
		for step := range min(clock, rules.MaxSkew-1) {
			state.Position.X += int32(rules.MaxSpeed) * (1 - 2*int32(step%2))
			board.Advance(agent, state)
		}
		if clock < rules.MaxSkew && clock > board.GetClock(blocked) {
			blocked = agent
		}
	}
	board.DrainReady(nil)

	measureCall("delegate", func() { board.Delegate(board.PlanPartition(4, 1.5)) })
	for regions := make([]remoteRegion, 4); board.indexedCount > 0; {
		measureCall("copy", getDelegation(board).CopyAgents)
		for index := range regions {
			deliverMessage := func() { regions[index].deliverMessage(b, board, index) }
			if regions[index].update != nil {
				deliverMessage() // on another server
			}
			measureCall("message", deliverMessage)
		}
	}
	measureCall("explain", func() {
		for ok := true; ok; {
			blocked, _, ok = board.GetBlocker(blocked)
		}
	})
	for agent := range board.agents {
		board.agents[agent].outOfReachStep = 0 // Regions with unsaved idle steps report none.
	}
	measureCall("revocation", func() {
		getDelegation(board).Revoke()
		for !board.HasIndex() {
			measureCall("rebuild", func() { board.DrainReady(nil) })
		}
	})
	b.ReportMetric(0, "ns/op")
}

// BenchmarkIdleWalkers derives one step of each of 3,000 agents that walk and may wake, on one core.
func BenchmarkIdleWalkers(b *testing.B) {
	const agentCount = 3000
	for _, radius := range []float64{0, 400, 1000, 4000} {
		b.Run(fmt.Sprint("radius=", radius), func(b *testing.B) {
			town := benchmarkTown{agentCount: agentCount, crowdCount: agentCount, crowdRadius: radius, maxSpeed: 200}
			rules, states := town.generateStates(rand.New(rand.NewPCG(1, 2)))
			rules.MaxSkew = 1
			execution := Execution{WorkLimit: DefaultWorkLimit}
			board := New(Config{Rules: rules, LastStep: world.MaxStep, Execution: execution}, states)
			path := world.Path{}.AppendMove(world.Position{}, world.Position{X: 200})
			path = path.AppendMove(world.Position{X: 200}, world.Position{})
			period := world.IdlePeriod{LastStep: world.MaxIdleSteps, Path: bytes.Repeat(path, world.MaxIdleSteps/2)}
			for agent := range world.AgentIndex(agentCount) {
				board.SetIdlePeriod(agent, period)
			}
			for b.Loop() {
				for step := board.GetLowestSavedClock(); board.GetLowestSavedClock() == step; {
					require.Empty(b, board.DrainReady(nil))
					for _, last := range board.DrainIdleSteps(nil) {
						board.AdvanceIdle(last)
					}
				}
			}
		})
	}
}
