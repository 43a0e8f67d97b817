package planner

import (
	"fmt"
	"strings"

	"outstep/internal/pb"
)

const (
	// minWorthwhileGain is the share of wall time that a lever must save to be recommended.
	minWorthwhileGain = 0.1
	// Above maxSlotUseForLevers, neither lever gained minWorthwhileGain in the example towns.
	maxSlotUseForLevers = 0.85
)

// SuggestLevers returns advice for a run whose slots were busy for the share
// slotUse of its time, or "" if no further lever is likely to pay off.
func SuggestLevers(model *pb.Model, slotUse float64) string {
	isLimited := model.GetMaxCallsPerSecond() > 0 || model.GetMaxConcurrentCalls() > 0
	trials := Options{Config: Config{Model: model}, TryLevers: true}.listTrials()
	if isLimited || slotUse > maxSlotUseForLevers || len(trials) == 0 {
		return ""
	}
	var keys []string
	for _, trial := range trials {
		keys = append(keys, "model."+trial.Lever)
	}
	return fmt.Sprintf("Slots were idle %.0f%% of the time, so %s may shorten such a run; outstep plan SCENARIO --run-id ID estimates by how much.",
		100*(1-slotUse), strings.Join(keys, " or "))
}
