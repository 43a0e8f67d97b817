package simulation

import (
	"fmt"
	"time"

	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// decisionDigest is a hash of what the coordinators decided, and when. A change
// that only restructures the scheduler must leave it equal for every seed.
type decisionDigest uint64

func (digest *decisionDigest) addOutput(now time.Duration, output *coordinator.Output) {
	text := fmt.Appendln(nil, *digest, int64(now), int64(output.MaxSaveDelay), output.Confirms, output.Cancels)
	for _, task := range output.Tasks {
		text = fmt.Appendln(text, task.Assignment, task.Run, task.AgentStep, task.URLIndex, task.KeyVariant,
			task.Recheck, task.Predicted)
	}
	for _, command := range output.Commands { // These include the ledgers and the reasons of pauses.
		text = append(text, encodeCommand(command)...)
	}
	for _, operation := range output.Operations {
		text = fmt.Appendln(text, operation.Kind, operation.Shard, operation.Run, operation.FirstStep)
		text = append(text, encodeCommand(operation.Command)...)
	}
	*digest = decisionDigest(world.ComputeDigest(text))
}
