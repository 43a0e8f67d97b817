package workload

import (
	"strconv"

	"github.com/cespare/xxhash/v2"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
)

// requestSizes holds what determines the tokens of each call, at one byte per agent step.
type requestSizes struct {
	town       *town.Town
	residents  []town.Resident
	prefixKeys []uint64
	// neighborCounts[i][agent] describes the input of step FirstStep + i + 1.
	neighborCounts [][]uint8
}

// BuildGPUCall returns the call that the stub submits to a GPU backend for one attempt at a step.
// Saved records without token counts contribute only their neighbor counts, and get the sizes of the stub town.
func (trace *Trace) BuildGPUCall(call world.AgentStep, attempt uint64, redrawShare float64) backend.Call {
	if trace.tokens.hasCounts() {
		return trace.tokens.buildCall(int(call.Step-trace.FirstStep), call.Agent)
	}
	trace.sizesOnce.Do(trace.computeRequestSizes)
	sizes := &trace.sizes
	return backend.Call{
		PrefixKey:        sizes.prefixKeys[call.Agent],
		NeighborCount:    int(sizes.neighborCounts[call.Step-trace.FirstStep-1][call.Agent]),
		OutputTokenCount: sizes.town.CountOutputTokens(sizes.residents[call.Agent], call.Step, attempt, redrawShare),
	}
}

func (trace *Trace) computeRequestSizes() {
	sizes := &trace.sizes
	if generator := trace.generator; generator != nil {
		sizes.town, sizes.residents = generator.town, generator.residents
		for _, agent := range generator.agents {
			sizes.prefixKeys = append(sizes.prefixKeys, xxhash.Sum64String(agent.ID))
		}
	} else {
		sizes.town = town.New(trace.Rules, town.NewSettings())
		for agent := range trace.AgentCount {
			sizes.residents = append(sizes.residents, town.NewResident(0, strconv.Itoa(agent)))
			sizes.prefixKeys = append(sizes.prefixKeys, uint64(agent))
		}
	}
	var attributes []world.Attributes
	for _, frame := range trace.Frames[:len(trace.Frames)-1] {
		attributes = frame.UpdateAttributes(attributes)
		grid := frame.BuildGrid(trace.Rules, attributes)
		counts := make([]uint8, trace.AgentCount)
		_ = lockstep.ForEachAgent(len(counts), 0, func(neighbors *[]world.AgentIndex, agent world.AgentIndex) error {
			if frame.Kinds[agent] == Absent {
				return nil
			}
			*neighbors = grid.FindNeighbors(*neighbors, agent)
			counts[agent] = uint8(min(len(*neighbors), backend.MaxPromptNeighborCount))
			return nil
		})
		sizes.neighborCounts = append(sizes.neighborCounts, counts)
	}
}
