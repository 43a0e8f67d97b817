package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"outstep/internal/analysis/planner"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/fork"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// isUsedByPlan reports whether a plan simulates the scenario key, or requires that it matches the pilot run.
// A key that is not listed here is refused in --set, so a new setting cannot be ignored silently.
func isUsedByPlan(key string, loaded *scenario.Scenario, hasPilot bool) bool {
	isWithin := func(sections ...string) bool {
		return slices.ContainsFunc(sections, func(section string) bool {
			return strings.HasPrefix(key+".", section+".")
		})
	}
	switch {
	case key == "model.stub.time_scale":
		return !hasPilot
	case key == "model.retry_timeout":
		return !loaded.Backend.IsZero() // no call fails otherwise
	case isWithin("model.stub"):
		return isWithin("model.stub.redraw_share", "model.stub.backend") || loaded.Spec.Model.GetStub() != ""
	case isWithin("params", "param_changes", "model.version", "model.openai"):
		return hasPilot
	default:
		return isWithin("seed", "steps", "world", "radius", "max_speed", "metric", "max_skew", "max_neighbors",
			"agents", "from.step", "model.kind", "model.timeout", "model.max_calls_per_second",
			"model.max_concurrent_calls", "model.calls_per_endpoint", "model.hedging", "model.prediction",
			"model.dispatch_order", "lookahead", "message_delay", "counter_names", "max_agents", "inputs")
	}
}

// checkPlanKeys refuses an override that the plan does not use, and reports such keys of the scenario file.
func checkPlanKeys(command *cobra.Command, loaded *scenario.Scenario, hasPilot bool) error {
	var unusedKeys []string
	for _, key := range slices.Sorted(maps.Keys(loaded.IsOverriddenByKey)) {
		if isUsedByPlan(key, loaded, hasPilot) {
			continue
		}
		// A scenario is invalid without a URL, so --set may have to supply one.
		if loaded.IsOverriddenByKey[key] && key != "model.url" && key != "model.urls" {
			return newInputError("--set: this plan does not use %s", key)
		}
		unusedKeys = append(unusedKeys, key)
	}
	if len(unusedKeys) > 0 {
		command.PrintErrf("This plan does not use %s.\n", strings.Join(unusedKeys, ", "))
	}
	return nil
}

func generateTrace(command *cobra.Command, loaded *scenario.Scenario) (*workload.Trace, error) {
	spec := loaded.Spec
	if loaded.From != nil || command.Flags().Changed("servers") || command.Flags().Changed("data-dir") {
		return nil, newInputError("--run-id is required with --servers, --data-dir or a scenario that has from")
	}
	if count := int64(spec.AgentCount) * int64(spec.Steps); count > planner.MaxAgentStepCount {
		return nil, newInputError("a plan covers at most %s agent steps, got %s; plan a part with --set steps=N",
			formatCount(planner.MaxAgentStepCount), formatCount(count))
	}
	if spec.Model.Kind != pb.ModelKind_MODEL_KIND_STUB {
		command.PrintErrln("Assuming the movement, latency and record size of the built-in town. " +
			"Pass --run-id to use those of an earlier run.")
	}
	inputs, err := loaded.Inputs.ReadAll()
	if err != nil {
		return nil, inputError{err}
	}
	return workload.GenerateTrace(spec, loaded.Agents, inputs...)
}

// minSampleStepCount is the number of steps from which the usage of a fork beyond its pilot is extrapolated.
const minSampleStepCount = 100

// readTrace returns as many of the pilot's complete steps as the scenario needs and a plan
// can hold, under the scenario's rules. It sets options.Usage.
func readTrace(
	ctx context.Context, pilot openRun, loaded *scenario.Scenario, options *planner.Options,
) (*workload.Trace, error) {
	newMismatchError := func(cause error) error {
		return newInputError("cannot plan from run %q: %w; run a pilot with the scenario's settings", pilot.ID, cause)
	}
	spec, err := pilot.GetSpec(ctx, pilot.RunReference)
	if err != nil {
		return nil, err
	}
	if pilot.ReusedSteps > 0 {
		return nil, newInputError("cannot plan from run %q: its reused steps have no latency or usage; "+
			"plan from its origin", pilot.ID)
	}
	loaded.InheritRevision(spec)
	planned := loaded.Spec
	if err := planner.CheckPilotSpec(spec, planned); err != nil {
		return nil, newMismatchError(err)
	}
	difference, err := comparePilotAgents(ctx, pilot, spec, loaded)
	if err != nil {
		return nil, err
	} else if difference != "" {
		return nil, newMismatchError(fmt.Errorf("the scenario differs in the %s", difference))
	}
	stepCount := world.Step(min(planned.Steps-planned.FirstStep, planner.MaxAgentStepCount/spec.AgentCount))
	plannedStep := world.Step(planned.FirstStep)
	firstStep := plannedStep
	if firstStep >= pilot.MinStep { // The pilot's last steps are the nearest sample.
		firstStep = pilot.MinStep - max(stepCount, min(minSampleStepCount,
			world.Step(planner.MaxAgentStepCount/spec.AgentCount)))
	}
	firstStep = max(firstStep, getLastStepOfEarlierModels(pilot.RunStatus))
	if firstStep >= pilot.MinStep && len(pilot.ListAnswerChanges()) > 0 {
		return nil, newMismatchError(fmt.Errorf("an earlier model may have computed every step up to %d", firstStep))
	}
	lastStep := min(pilot.MinStep, max(firstStep, plannedStep)+stepCount)
	if isEqual, err := comparePilotInputs(ctx, pilot, loaded, lastStep); err != nil {
		return nil, err
	} else if !isEqual {
		return nil, newMismatchError(fmt.Errorf("the scenario differs in the inputs up to step %d", lastStep))
	}
	recorder := workload.NewRecorder(planned.GetRules(), max(firstStep, lastStep-stepCount), int(spec.AgentCount))
	selection := api.Selection{FirstStep: firstStep, LastStep: lastStep}
	usage := planner.NewUsageRecorder(firstStep)
	usage.MaxAgents = options.MaxAgents
	scanSteps := pilot.ScanSteps
	if spec.HasBirths() {
		scanSteps = pilot.ScanRecords
	}
	err = scanSteps(ctx, pilot.RunReference, selection, func(record *world.Record) error {
		usage.AddRecord(record)
		if record.Step < lastStep-stepCount {
			return nil
		}
		return recorder.AddRecord(record)
	})
	if err != nil {
		return nil, err
	}
	options.Usage = usage.ExtrapolateUsage(options.StepCount)
	if plannedStep >= lastStep {
		options.FirstStepIndex = int(plannedStep - recorder.GetTrace().FirstStep)
		options.Usage = usage.ExtrapolateLaterUsage(int(plannedStep-firstStep), options.StepCount)
	}
	if err := planner.CheckPilotTrace(recorder.GetTrace(), spec.GetRules()); err != nil {
		return nil, newMismatchError(err)
	}
	return recorder.GetTrace(), nil
}

// getLastStepOfEarlierModels returns the step after which every record of run comes from its current model.
func getLastStepOfEarlierModels(run *api.RunStatus) world.Step {
	step := run.FirstStep
	for _, change := range run.ListAnswerChanges() {
		step = max(step, change.MaxStep+1)
	}
	return step
}

// comparePilotInputs reports whether the scenario lists the pilot's inputs for the steps that both have, up to
// lastStep. A scenario without a list is assumed to be sent inputs like the pilot's.
func comparePilotInputs(
	ctx context.Context, pilot openRun, loaded *scenario.Scenario, lastStep world.Step,
) (isEqual bool, err error) {
	if loaded.Inputs == nil {
		return true, nil
	}
	var planned, saved xxhash.Digest
	buildHasher := func(digest *xxhash.Digest) func(world.ExternalInput) error {
		digest.Reset()
		return func(input world.ExternalInput) (err error) {
			if input.Step > max(pilot.FirstStep, world.Step(loaded.Spec.FirstStep)) && input.Step <= lastStep {
				_, err = digest.Write(input.AppendJSON(nil))
			}
			return err
		}
	}
	if err := loaded.Inputs.Scan(buildHasher(&planned)); err != nil {
		return false, inputError{err}
	}
	err = pilot.ScanInputs(ctx, pilot.RunReference, buildHasher(&saved))
	return planned.Sum64() == saved.Sum64(), err
}

// comparePilotAgents describes the first difference between the initial agents of a scenario and of its pilot, or
// returns "". A fork has no initial agents of its own to compare.
func comparePilotAgents(
	ctx context.Context, pilot openRun, spec *pb.RunSpec, loaded *scenario.Scenario,
) (string, error) {
	if loaded.From != nil || pilot.FirstStep > 0 {
		return "", nil
	}
	snapshot, err := fork.ReadSnapshot(ctx, pilot.Client, pilot.RunStatus, 0)
	if err != nil {
		return "", err
	}
	// Generated states depend on the rules, which may differ.
	_, isGenerated := loaded.IsOverriddenByKey["agents.generate.count"]
	isComparable := !isGenerated || spec.GetRules() == loaded.Spec.GetRules()
	encodeAgent := func(agent world.Agent) string {
		return string(world.AppendRequest(nil, &world.Request{Agent: agent}))
	}
	for index, agent := range loaded.Agents {
		switch saved := snapshot.Agents[index]; {
		case agent.ID != saved.ID:
			return fmt.Sprintf("id of agent %q", agent.ID), nil
		case isComparable && agent.Position != saved.Position:
			return fmt.Sprintf("initial position of agent %q", agent.ID), nil
		case isComparable && encodeAgent(agent) != encodeAgent(saved):
			return fmt.Sprintf("initial state of agent %q", agent.ID), nil
		}
	}
	return "", nil
}
