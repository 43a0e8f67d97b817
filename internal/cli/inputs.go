package cli

import (
	"context"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/cli/fork"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// buildForkInputScan returns the inputs that the fork carries, and those of its later steps.
func (submission *submission) buildForkInputScan(
	ctx context.Context, cluster *client.Client, origin *api.RunStatus, snapshot *fork.Snapshot,
) (client.InputScan, error) {
	agents, step, own := world.SortedAgents(submission.Agents), submission.From.Step, submission.Inputs
	mayReceive := func(id string) bool {
		index, exists := agents.FindIndex(id)
		return id == "" || exists && !agents[index].IsRemoved || !exists && submission.Spec.CouldSpawn(id)
	}
	err := own.CheckRecipients(func(input *world.ExternalInput) bool {
		_, wasInOrigin := world.SortedAgents(snapshot.Agents).FindIndex(input.Agent)
		_, isInherited := slices.BinarySearch(submission.inheritedIDs, input.Agent)
		_, isChildID := world.ParseChildID(input.Agent)
		return input.Step <= step || mayReceive(input.Agent) || wasInOrigin || isInherited ||
			isChildID && submission.Spec.HasBirths()
	})
	if err != nil {
		return nil, inputError{err}
	}
	return func(visit func(world.ExternalInput) error) error {
		visitIf := func(isSelected func(input *world.ExternalInput) bool) func(world.ExternalInput) error {
			return func(input world.ExternalInput) error {
				if !isSelected(&input) || !mayReceive(input.Agent) {
					return nil
				}
				return visit(input)
			}
		}
		err := snapshot.ScanInputs(ctx, cluster, origin,
			visitIf(func(input *world.ExternalInput) bool { return own == nil || input.Step <= step }))
		if err != nil || own == nil {
			return err
		}
		return own.Scan(visitIf(func(input *world.ExternalInput) bool { return input.Step > step }))
	}, nil
}

// readInputs reads those that the verified steps can receive.
func (check *verification) readInputs(ctx context.Context) error {
	run, config := check.run, &check.config
	if run.InputCount == 0 { // A later one is for a step that was not complete.
		return nil
	}
	addInput := func(input world.ExternalInput) error {
		if input.Step <= check.lastStep {
			config.Inputs = append(config.Inputs, input)
		}
		return nil
	}
	if config.FirstStep == run.FirstStep {
		return run.ScanInputs(ctx, run.RunReference, addInput)
	}
	return run.ScanUndeliveredInputs(ctx, run.RunStatus, config.FirstStep, addInput)
}

// readDueInputs completes a request whose agent has saved the step before.
func readDueInputs(ctx context.Context, run openRun, request *world.Request) error {
	if run.InputCount == 0 {
		return nil
	}
	var due []world.ExternalInput
	err := run.ScanUndeliveredInputs(ctx, run.RunStatus, request.Step-1, func(input world.ExternalInput) error {
		if input.Step <= request.Step && (input.Agent == "" || input.Agent == request.Agent.ID) {
			due = append(due, input)
		}
		return nil
	})
	slices.SortFunc(due, func(a, b world.ExternalInput) int { return a.Compare(b.InputKey) })
	request.Inputs, _ = world.SplitDueInputs(due, 0)
	return err
}
