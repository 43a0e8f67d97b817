package dispatch

import (
	"cmp"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A step's key variant is the number of its responses that were refused. The next dispatcher counts from 0 again, so a
// service that stores responses by key repeats the same ones without a cost. Those that paused the run would pause it
// again after each restart, so the ledger of a paused run has the counts.

// maxSavedKeyVariants bounds the size of a catalog entry.
const maxSavedKeyVariants = 4096

func importKeyVariants(ledger *pb.Ledger) map[world.AgentStep]uint64 {
	variants := map[world.AgentStep]uint64{}
	for _, saved := range ledger.GetKeyVariants() {
		step := world.AgentStep{Agent: world.AgentIndex(saved.GetAgent()), Step: world.Step(saved.GetStep())}
		variants[step] = saved.GetVariant()
	}
	return variants
}

func (run *Run) exportKeyVariants() (exported []*pb.KeyVariant) {
	maps.DeleteFunc(run.inheritedVariants, func(step world.AgentStep, _ uint64) bool {
		return run.board != nil && (int(step.Agent) >= len(run.agents) || step.Step <= run.board.GetClock(step.Agent))
	})
	variants := maps.Clone(run.inheritedVariants)
	if run.paused {
		for retry := range run.retries.states {
			if retry.keyVariant > 0 {
				variants[retry.step] += retry.keyVariant
			}
		}
	}
	for step, variant := range variants {
		exported = append(exported, &pb.KeyVariant{Agent: int32(step.Agent), Step: int32(step.Step), Variant: variant})
	}
	slices.SortFunc(exported, func(first, second *pb.KeyVariant) int {
		return cmp.Or(cmp.Compare(first.GetStep(), second.GetStep()), cmp.Compare(first.GetAgent(), second.GetAgent()))
	})
	return exported[:min(len(exported), maxSavedKeyVariants)]
}
