package modelservice

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"outstep/test/faults/history"
)

// Workload selects the arrangement of a Town's agents.
type Workload string

// The workloads.
const (
	// Plaza keeps half of the agents in a crowd, where each has about 20 neighbors.
	Plaza Workload = "plaza"
	// Straggler delays one remote agent so that the skew stays at its limit.
	Straggler Workload = "straggler"
	// Scripted follows Town.Script.
	Scripted Workload = "scripted"
)

// The world is a coarse grid, so that distances often equal the radius or the reach exactly.
const (
	WorldSize = 100_000
	MaxSpeed  = 2

	cellsPerPlazaAgent  = 3
	cellsPerSparseAgent = 80
	stragglerID         = "straggler"
	// The ids need percent-encoding in a URL path.
	plazaPrefix  = "plaza/"
	sparsePrefix = "resident é "
	// largeValueBytes is large enough that workers must fetch the value from its shard.
	largeValueBytes = 1500
)

// TownRules holds the scenario parameters of every Town.
var TownRules = history.Rules{Seed: 42, Radius: 5, MaxSkew: 64}

// Town is a Model whose agents walk at random. Every byte of the input affects the response.
type Town struct {
	Workload              Workload
	AgentCount, StepCount int
	// Script is set only for the workload Scripted.
	Script *Script
	// Varying makes the response differ on every attempt, so that recomputation cannot hide a lost record.
	Varying bool
	// Latency is the mean duration of an ordinary call. One call in 25 takes four times as long.
	Latency time.Duration
	// OutputBytes is the size of the padding in each output.
	OutputBytes int
	// HasLargeValues puts every public and private value above 1 KiB, except those that are null.
	HasLargeValues bool
	// HasIdlePeriods makes half of the responses declare an idle period, and private a list that grows and is edited.
	HasIdlePeriods bool
	// Lookahead, if positive, adds rooms, follows, counters and messages, and travel to idle periods.
	Lookahead int
	// HasMessageFlood makes every response send the most messages of the greatest size.
	HasMessageFlood bool
	// ParamChanges is the scenario's param_changes. The model does not read it.
	ParamChanges []history.ParamChange
	// CacheSize, if positive, divides the latency by 4 when the agent had one of the last CacheSize calls.
	CacheSize int
	// HitCount counts the calls that this shortened.
	HitCount atomic.Int64

	stragglerReleased atomic.Bool
	lastCallIndexes   sync.Map // by agent id
}

// GetRules returns TownRules. With idle periods it adds a max_neighbors that applies in the plaza,
// and at times elsewhere, so that a neighbor's move can wake an agent.
func (town *Town) GetRules() history.Rules {
	rules := TownRules
	if town.HasIdlePeriods {
		rules.MaxNeighborCount = 3
	} else if town.Script != nil {
		rules.MaxNeighborCount = town.Script.MaxNeighborCount
	}
	if town.Lookahead > 0 {
		rules.Lookahead, rules.MaxSkew = town.Lookahead, town.Lookahead
	}
	return rules
}

// ReleaseStraggler lets the straggler catch up with the other agents.
func (town *Town) ReleaseStraggler() { town.stragglerReleased.Store(true) }

// BuildAgents returns the initial states in id order.
func (town *Town) BuildAgents() []history.State {
	random := rand.New(rand.NewPCG(TownRules.Seed, 0))
	if town.Script != nil {
		return town.Script.buildAgents(random, town.AgentCount)
	}
	agents := make([]history.State, town.AgentCount)
	for index := range agents {
		id := town.formatID(index)
		size := town.getAreaSize(id)
		agents[index] = history.State{ID: id, X: random.Int64N(size), Y: random.Int64N(size),
			Public:  generateValue(random, town.getValueBytes()),
			Private: generateValue(random, max(town.getValueBytes(), town.OutputBytes))}
	}
	if town.Workload == Straggler {
		straggler := &agents[len(agents)-1]
		straggler.ID, straggler.X, straggler.Y = stragglerID, WorldSize-1, WorldSize-1
	}
	return agents
}

func (town *Town) formatID(index int) string {
	prefix := sparsePrefix
	if town.Workload == Plaza && index < town.AgentCount/2 {
		prefix = plazaPrefix
	}
	return fmt.Sprintf("%s%07d", prefix, index)
}

func (town *Town) getValueBytes() int {
	if town.HasLargeValues {
		return largeValueBytes
	}
	return 0
}

// getAreaSize returns the side of the square at the origin within which the agent stays.
func (town *Town) getAreaSize(id string) int64 {
	cellCount := town.AgentCount * cellsPerSparseAgent
	if id == stragglerID {
		return WorldSize
	} else if strings.HasPrefix(id, plazaPrefix) {
		cellCount = town.AgentCount / 2 * cellsPerPlazaAgent
	}
	return int64(math.Sqrt(float64(cellCount))) + 1
}

// ComputeResponse implements Model.
func (town *Town) ComputeResponse(ctx context.Context, request *Request) ([]byte, error) {
	var variant uint64
	if town.Varying {
		variant = uint64(request.callIndex)
	}
	random := rand.New(rand.NewPCG(request.inputHash, variant))
	if err := town.delayResponse(ctx, request, random); err != nil {
		return nil, err
	}
	if town.Script != nil {
		return town.Script.buildResponse(random, request, town.getValueBytes(), town.OutputBytes), nil
	}
	var fields []string
	position, hasMoved := town.drawMove(random, request.Agent.ID, [2]int64{request.Agent.X, request.Agent.Y})
	if hasMoved {
		fields = append(fields, fmt.Sprintf(`"x": %d, "y": %d`, position[0], position[1]))
	}
	for _, name := range []string{"public", "private"} {
		switch draw := random.IntN(100); {
		case town.HasIdlePeriods && name == "private" && draw >= 3:
			fields = append(fields, `"private": `+string(editMemories(random, request.Agent.ID, request.Agent.Private)))
		case draw < 1:
			fields = append(fields, fmt.Sprintf(`%q: %s`, name, generateValue(random, largeValueBytes)))
		case draw < 3:
			fields = append(fields, fmt.Sprintf(`%q: null`, name))
		case draw < 30:
			fields = append(fields, fmt.Sprintf(`%q: %s`, name, generateValue(random, town.getValueBytes())))
		}
	}
	if town.Varying || random.IntN(10) > 0 {
		fields = append(fields, fmt.Sprintf(`"output": %s`, generateValue(random, town.OutputBytes)))
	}
	if town.Lookahead > 0 {
		fields = append(fields, town.drawRemoteFields(random, request.Agent.ID)...)
	}
	if town.HasIdlePeriods && request.Agent.ID != stragglerID && random.IntN(2) == 0 {
		period, err := town.drawIdlePeriod(random, request.Agent.ID, position)
		if err != nil {
			return nil, err
		}
		fields = append(fields, `"idle": `+string(period))
	}
	return []byte("{" + strings.Join(fields, ", ") + "}"), nil
}

// drawMove returns from and false if the drawn move is too long or leaves the agent's area.
func (town *Town) drawMove(random *rand.Rand, id string, from [2]int64) ([2]int64, bool) {
	dx, dy := random.Int64N(2*MaxSpeed+1)-MaxSpeed, random.Int64N(2*MaxSpeed+1)-MaxSpeed
	x, y := from[0]+dx, from[1]+dy
	if dx*dx+dy*dy <= MaxSpeed*MaxSpeed && min(x, y) >= 0 && max(x, y) < town.getAreaSize(id) {
		return [2]int64{x, y}, true
	}
	return from, false
}

func (town *Town) delayResponse(ctx context.Context, request *Request, random *rand.Rand) error {
	latency := time.Duration(float64(town.Latency) * (0.5 + random.Float64()))
	if random.IntN(25) == 0 {
		latency *= 4
	}
	if town.CacheSize > 0 {
		previous, ok := town.lastCallIndexes.Swap(request.Agent.ID, request.callIndex)
		if ok && request.callIndex-previous.(int) <= town.CacheSize {
			latency /= 4
			town.HitCount.Add(1)
		}
	}
	if request.Agent.ID != stragglerID {
		if town.Workload == Straggler && request.Step < TownRules.MaxSkew {
			latency = 0
		}
		return sleep(ctx, latency)
	}
	highestAllowedStep := min(request.Step-1+TownRules.MaxSkew, town.StepCount)
	for !town.stragglerReleased.Load() {
		if request.recorder.GetFrontier().Status.MaxStep >= highestAllowedStep {
			return sleep(ctx, 4*town.Latency)
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// generateValue returns compact JSON that any decoding and re-encoding would change.
func generateValue(random *rand.Rand, paddingBytes int) []byte {
	value := fmt.Appendf(nil, `{"z":1.50,"z":"\u0041<é","a":"%x`, random.Uint64())
	for range paddingBytes / 16 {
		value = fmt.Appendf(value, "%016x", random.Uint64())
	}
	return append(value, `"}`...)
}
