package cli

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
)

// benchScenarioFlags adds short forms of the overrides that benchmarks vary most.
type benchScenarioFlags struct {
	scenarioFlags
	agentCount uint
}

func (flags *benchScenarioFlags) register(command *cobra.Command) {
	flags.scenarioFlags.register(command)
	for name, key := range map[string]string{
		"steps":        "steps",
		"max-skew":     "max_skew",
		"time-scale":   "model.stub.time_scale",
		"redraw-share": "model.stub.redraw_share",
		"record-bytes": "model.stub.record_bytes",
		"hedging":      "model.hedging.budget",
	} {
		command.Flags().Func(name, "short for --set "+key+"=`VALUE`", func(value string) error {
			return command.Flags().Set("set", key+"="+value)
		})
	}
	command.Flags().Func("prediction", "turn on prediction with budget `VALUE`", func(value string) error {
		return command.Flags().Set("set", "model.prediction={no_side_effects: true, budget: "+value+"}")
	})
	command.Flags().UintVar(&flags.agentCount, "agents", 0,
		"generate `N` agents, and scale the world's area and venue count in proportion")
}

func (flags *benchScenarioFlags) loadScenario(path string) (*scenario.Scenario, error) {
	loaded, err := flags.scenarioFlags.loadScenario(path)
	if err != nil {
		return nil, err
	}
	spec := loaded.Spec
	if spec.Model.Kind != pb.ModelKind_MODEL_KIND_STUB || loaded.From != nil || spec.Steps == 0 {
		return nil, newInputError(
			"%s: a benchmark needs model.kind stub, at least one step, and agents instead of from", path)
	}
	if flags.agentCount == 0 {
		return loaded, nil
	}
	original, err := town.ParseHeader(spec.Model.Stub)
	if err != nil {
		return nil, err
	}
	areaScale := float64(flags.agentCount) / float64(spec.AgentCount)
	flags.overrides = append(flags.overrides,
		fmt.Sprintf("agents.generate.count=%d", flags.agentCount),
		fmt.Sprintf("world.width=%.0f", math.Ceil(float64(spec.Width)*math.Sqrt(areaScale))),
		fmt.Sprintf("world.height=%.0f", math.Ceil(float64(spec.Height)*math.Sqrt(areaScale))),
		fmt.Sprintf("model.stub.venues=%.0f", math.Ceil(float64(original.GetSettings().VenueCount)*areaScale)),
	)
	if count := original.GetSettings().City.TransientCount; count > 0 {
		flags.overrides = append(flags.overrides,
			fmt.Sprintf("model.stub.city.transients=%.0f", math.Floor(float64(count)*areaScale)))
	}
	return flags.scenarioFlags.loadScenario(path)
}
