package planner

import (
	"fmt"
	"strings"

	"outstep/internal/pb"
)

const (
	// minRecommendedGain is the share of wall time that a speculation technique must save to be recommended.
	minRecommendedGain = 0.1
	// Above maxSlotUseForSpeculation, neither technique gained minRecommendedGain in the example towns.
	maxSlotUseForSpeculation = 0.85
)

// SuggestSpeculation returns advice for a run whose slots were busy for the share
// slotUse of its time, or "" if no further speculation technique is likely to help.
func SuggestSpeculation(model *pb.Model, slotUse float64) string {
	isLimited := model.GetMaxCallsPerSecond() > 0 || model.GetMaxConcurrentCalls() > 0 ||
		len(model.GetMaxUsagePerSecond()) > 0
	trials := Options{Config: Config{Model: model}, IncludeTrials: true}.listTrials()
	if isLimited || slotUse > maxSlotUseForSpeculation || len(trials) == 0 {
		return ""
	}
	var keys []string
	for _, trial := range trials {
		keys = append(keys, "model."+trial.Technique)
	}
	return fmt.Sprintf("Slots were idle %.0f%% of the time, so %s may shorten such a run; "+
		"outstep plan SCENARIO --run-id ID estimates by how much.",
		100*(1-slotUse), strings.Join(keys, " or "))
}
