package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// idleRun describes three steps on a line, with radius 5. Agent a declares period in step 1, and b and c never idle.
type idleRun struct {
	period IdlePeriod
	// positions and publics are indexed by agent, then by step.
	positions, publics [3][lastStep + 1]int64
	// callStep is a step after the first in which a is called, or 0.
	callStep, maxNeighborCount int
}

// buildIdleRun returns a mutation that replaces the history. Before edit, a walks away from b and never meets c.
func buildIdleRun(t *testing.T, edit func(*idleRun)) func(*History) {
	run := idleRun{
		period:    IdlePeriod{StepCount: 9, Path: [][2]int64{{11, 0}}},
		positions: [3][lastStep + 1]int64{{10, 10, 11, 11}, {7, 8, 7, 7}, {20, 20, 20, 20}},
	}
	edit(&run)
	var lines strings.Builder
	for step := range lastStep + 1 {
		for agent, state := range initialStates {
			fmt.Fprintf(&lines, `{"id":%q,"step":%d,"x":%d,"y":0,"public":%d}`+"\n",
				state.ID, step, run.positions[agent][step], run.publics[agent][step])
		}
	}
	export, err := ReadExport(strings.NewReader(lines.String()), lastStep)
	require.NoError(t, err)
	built := History{Rules: Rules{Radius: 5, MaxSkew: 64, MaxNeighborCount: run.maxNeighborCount}, Export: export}
	for step := 1; step <= lastStep; step++ {
		for agent, neighbors := range export.findNeighbors(built.Rules, step-1) {
			if hash := export.hashInput(0, step, agent, neighbors); agent > 0 || step == 1 || step == run.callStep {
				built.Calls = append(built.Calls, Call{
					AgentStep: AgentStep{export.ids[agent], step}, Outcome: Answered,
					KeyHash: hash, InputHash: hash, ResultHash: export.records[step][agent].resultHash,
				})
			}
		}
	}
	built.Calls[0].Idle = &run.period
	return func(h *History) { *h = built }
}

// wakeCauses each make step 3 of agent a a call.
var wakeCauses = map[string]func(*idleRun){
	"end of the period": func(run *idleRun) { run.period.StepCount = 1 },
	"arrival":           func(run *idleRun) { run.positions[2][2] = 16 },
	"own move":          func(run *idleRun) { run.positions[2] = [4]int64{16, 16, 16, 16} },
	"public":            func(run *idleRun) { run.publics[1][2] = 1 },
	"max_neighbors":     func(run *idleRun) { run.positions[2], run.maxNeighborCount = [4]int64{14, 14, 14, 14}, 1 },
}

func TestCheckAcceptsIdleSteps(t *testing.T) {
	valid := mutations{
		"neighbor moves":  buildIdleRun(t, func(*idleRun) {}),
		"neighbor leaves": buildIdleRun(t, func(run *idleRun) { run.positions[1][2] = 5 }),
		"remote public":   buildIdleRun(t, func(run *idleRun) { run.publics[2][2] = 1 }),
		"never wakes":     buildIdleRun(t, func(run *idleRun) { run.publics[1][2], run.period.Wake = 1, "never" }),
	}
	for name, wake := range wakeCauses {
		valid[name] = buildIdleRun(t, func(run *idleRun) { wake(run); run.callStep = 3 })
	}
	requireViolations(t, defaultLimits, valid)
}

func TestCheckFindsWrongIdleSteps(t *testing.T) {
	invalid := mutations{
		"off the path":   buildIdleRun(t, func(run *idleRun) { run.positions[0][2] = 10 }),
		"past the path":  buildIdleRun(t, func(run *idleRun) { run.positions[0][3] = 12 }),
		"changed public": buildIdleRun(t, func(run *idleRun) { run.publics[0][3] = 1 }),
	}
	for name, wake := range wakeCauses {
		invalid["missed "+name] = buildIdleRun(t, wake)
	}
	requireViolations(t, defaultLimits, invalid, Lockstep)
	requireViolations(t, defaultLimits,
		mutations{"call": buildIdleRun(t, func(run *idleRun) { run.callStep = 3 })}, IdleCalls)
	requireViolations(t, defaultLimits,
		mutations{"idle_steps": func(h *History) { h.Statuses[2].IdleSteps = 1 }}, Accounting)
}

func TestCheckFindsAnUnsavedInput(t *testing.T) {
	requireViolations(t, defaultLimits,
		mutations{"409 after a call": func(h *History) { h.Calls[3].SampledInput = AgentStep{"b", 2} }}, SavedInputs)
}
