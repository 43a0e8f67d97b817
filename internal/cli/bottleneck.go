package cli

import (
	"maps"
	"slices"

	"outstep/internal/rpc/api"
)

var bottleneckDescriptions = map[string]string{
	"":                         "unknown",
	api.BottleneckSlots:        "slots (ready steps wait for a worker)",
	api.BottleneckBackend:      "backend (the model service takes no more calls)",
	api.BottleneckLimit:        "limit (a limit or budget of the scenario delays calls)",
	api.BottleneckDependencies: "dependencies (agents wait for each other's calls)",
	api.BottleneckOutstep:      "outstep (scheduling or saving takes longer than the calls)",
}

// bottleneckCounts has the number of statuses that named each bottleneck.
type bottleneckCounts map[string]int

func (counts bottleneckCounts) findMostFrequent() (bottleneck string, share float64) {
	totalCount := 0
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		totalCount += counts[name]
		if counts[name] > counts[bottleneck] {
			bottleneck = name
		}
	}
	return bottleneck, float64(counts[bottleneck]) / float64(max(totalCount, 1))
}
