package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const recordReadConcurrency = 16

func init() { registerCommand(newInputCommand) }

func newInputCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "input ID AGENT STEP",
		Short:   "Print the exact model request that computes a step",
		Example: "  outstep input town mei 12 | curl --json @- http://127.0.0.1:9000/step",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(3),
	}
	command.Flags().Bool("json", false, "no effect: the request is always JSON")
	var step world.Step
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		parsed, err := strconv.ParseUint(arguments[2], 10, 31)
		if step = world.Step(parsed); err != nil {
			return newInputError("STEP must be a step number, got %q", arguments[2])
		}
		return nil
	}
	return bindRun(command, func(ctx context.Context, run openRun) error {
		agentID := command.Flags().Arg(1)
		if step <= run.FirstStep || step > run.Steps {
			return newInputError("STEP must be between %d and %d, got %d", run.FirstStep+1, run.Steps, step)
		}
		if err := checkInputDetermined(ctx, run, agentID, step); err != nil {
			return err
		}
		body, err := buildInput(ctx, run, agentID, step-1)
		if err == nil {
			_, err = protectTerminal(command.OutOrStdout()).Write(append(body, '\n'))
		}
		return err
	})
}

// checkInputDetermined returns nil if no agent whose clock is below step-1 can become a neighbor.
func checkInputDetermined(ctx context.Context, run openRun, agentID string, step world.Step) error {
	if step-1 <= run.MinStep {
		return nil
	}
	if _, err := run.GetRecord(ctx, run.RunReference, agentID, step); !client.HasCode(err, api.CodeNotSavedYet) {
		return err
	}
	explanation, err := run.ExplainAgent(ctx, run.RunReference, agentID)
	if err != nil {
		return fmt.Errorf("step %d of agent %q is not saved, and its input is unknown: %w", step, agentID, err)
	}
	next, root := explanation.Chain[0], explanation.Chain[len(explanation.Chain)-1]
	if next.Step > step || next.Step == step && next.Phase != "blocked" && next.Phase != "throttled" {
		return nil
	}
	return fmt.Errorf("the input of step %d is not determined yet: it waits for step %d of agent %q",
		step, root.Step, root.AgentID)
}

// buildInput returns the request that the agents' saved states at stateStep form.
func buildInput(ctx context.Context, run openRun, agentID string, stateStep world.Step) ([]byte, error) {
	spec, err := run.GetSpec(ctx, run.RunReference)
	if err != nil {
		return nil, err
	}
	ids, err := listPossibleNeighbors(ctx, run, spec.GetRules(), agentID, stateStep)
	if err != nil {
		return nil, err
	}
	agents := make([]world.Agent, len(ids))
	err = lockstep.ForEachAgent(len(ids), recordReadConcurrency, func(_ *struct{}, index world.AgentIndex) (err error) {
		if agents[index], err = readAgent(ctx, run, ids[index], stateStep); client.HasCode(err, api.CodeNotSavedYet) {
			return nil
		}
		if ids[index] != agentID {
			agents[index].Private = nil // not part of the request, and possibly large
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	agents = slices.DeleteFunc(agents, func(agent world.Agent) bool { return agent.ID == "" })
	index := slices.IndexFunc(agents, func(agent world.Agent) bool { return agent.ID == agentID })
	var input lockstep.Input
	lockstep.NewSnapshot(buildLockstepConfig(run.ID, spec), stateStep, agents).
		BuildInput(&input, world.AgentIndex(index))
	return world.AppendRequest(nil, &input.Request), nil
}

// listPossibleNeighbors returns, in id order, the agent itself and all that can be within its radius at stateStep.
func listPossibleNeighbors(
	ctx context.Context, run openRun, rules world.Rules, agentID string, stateStep world.Step,
) (nearby []string, err error) {
	agent, err := readAgent(ctx, run, agentID, stateStep)
	if err != nil {
		return nil, err
	}
	ids, err := run.GetAgentIDs(ctx, run.RunReference)
	if err != nil {
		return nil, err
	}
	snapshotStep := min(stateStep, run.MinStep)
	err = run.ScanRecords(ctx, run.RunReference, snapshotStep, snapshotStep, func(record *world.Record) error {
		if rules.Metric.IsWithin(agent.Position, record.Position, rules.GetReach(stateStep-snapshotStep)) {
			nearby = append(nearby, ids[record.Agent])
		}
		return nil
	})
	return nearby, err
}

func readAgent(ctx context.Context, run openRun, agentID string, step world.Step) (world.Agent, error) {
	body, err := run.GetRecord(ctx, run.RunReference, agentID, step)
	if err != nil {
		return world.Agent{}, err
	}
	var record struct {
		world.Position
		Public, Private json.RawMessage
	}
	err = json.Unmarshal(body, &record)
	return world.Agent{ID: agentID, Position: record.Position, Public: record.Public, Private: record.Private}, err
}
