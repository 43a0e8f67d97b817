package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"outstep/internal/cli/client"
	"outstep/internal/cli/fork"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

// copyOriginAgents sets the initial agents, earlier totals and carried messages of a fork.
func (submission *submission) copyOriginAgents(ctx context.Context, cluster *client.Client) error {
	origin, isNew, err := submission.findSnapshotSource(ctx, cluster)
	if err == nil && origin.HasBirths() && !submission.Spec.HasBirths() {
		err = newInputError("from: run %q has max_agents, so its fork must set that too", origin.ID)
	}
	if err == nil && isNew && submission.From.Reuse {
		err = submission.checkReuse(ctx, cluster, origin)
	} else if err == nil && submission.From.Reuse {
		err = submission.reportEndOfReuse(ctx, cluster)
	}
	if err != nil {
		return err
	}
	snapshot, err := fork.ReadSnapshot(ctx, cluster, origin, submission.From.Step)
	if err != nil {
		return err
	}
	// An existing fork without a recorded test has taken its origin's periods as they were.
	if isNew || submission.Spec.GetOrigin().GetWakeTest() != nil {
		if err := snapshot.UndoWakeTest(ctx, cluster); err != nil {
			return err
		}
	}
	if err := submission.Edits.ClearReachedDestinations(submission.Spec, snapshot.Agents); err != nil {
		return err
	}
	agents, err := submission.Edits.Apply(snapshot.Agents, origin.ID == submission.runID)
	if err != nil {
		return inputError{err}
	}
	if submission.Spec.HasBirths() {
		if err := submission.inheritIDs(ctx, cluster, origin, snapshot, agents); err != nil {
			return err
		}
	}
	submission.scanMessages = func(visit func(*pb.Message) error) error {
		return snapshot.ScanMessages(ctx, cluster, submission.Spec, agents, visit)
	}
	if submission.Spec.GetLookahead() == 0 {
		// This refuses any message before the upload begins.
		err, submission.scanMessages = submission.scanMessages(nil), nil
		if err != nil && !errors.Is(err, fork.ErrNeedsLookahead) {
			return err
		}
	}
	err = cmp.Or(err, snapshot.CarryCounters(submission.Spec, agents),
		snapshot.CheckIdlePeriods(submission.Spec.GetRules(), agents))
	wakeTest, wakeErr := snapshot.WakeAgents(submission.Spec.GetRules(), agents)
	if err := cmp.Or(err, wakeErr); err != nil {
		return newInputError("from: step %d of run %q: %w", submission.From.Step, origin.ID, err)
	}
	if recorded := submission.Spec.GetOrigin(); recorded != nil {
		recorded.HistoryId, recorded.WakeTest = snapshot.GetHistoryID(), wakeTest
	}
	if shortenedCount := snapshot.TrimIdlePeriods(submission.Spec.GetRules(), agents); shortenedCount > 0 {
		submission.command.PrintErrf("Idle periods that end early, before a move that the new world, max_speed, "+
			"lookahead or metric forbids: %d.\n", shortenedCount)
	}
	submission.Agents, submission.Spec.AgentCount = agents, int32(len(agents))
	if index, err := scenario.FindUnusableAgent(submission.Spec, agents); err != nil {
		err = fmt.Errorf("from: step %d of run %q: %w", submission.From.Step, origin.ID, err)
		return inputError{submission.Edits.LocateError(agents[index].ID, err)}
	}
	if err := submission.Edits.ValidatePrivateStates(submission.Spec, agents); err != nil {
		return inputError{err}
	}
	if isNew {
		submission.scanInputs, err = submission.buildForkInputScan(ctx, cluster, origin, snapshot)
	}
	return err
}

// inheritIDs keeps the origin's ids valid as names in a fork with these initial agents.
func (submission *submission) inheritIDs(
	ctx context.Context, cluster *client.Client, origin *api.RunStatus, snapshot *fork.Snapshot,
	agents world.SortedAgents,
) error {
	ids, err := snapshot.ListIDs(ctx, cluster, origin)
	if err != nil {
		return err
	}
	for _, id := range ids {
		_, isInitial := agents.FindIndex(id)
		index, exists := world.SortedAgents(snapshot.Agents).FindIndex(id)
		if !isInitial {
			submission.inheritedIDs = append(submission.inheritedIDs, id)
		} else if (!exists || snapshot.Agents[index].IsRemoved) && submission.Edits.HasEdit(id) {
			return inputError{submission.Edits.LocateError(id,
				fmt.Errorf("run %q has removed agent %q, so an edit can neither change it nor take its id", origin.ID,
					id))}
		}
	}
	submission.Spec.InheritedIdCount = int32(len(submission.inheritedIDs))
	return nil
}

// findSnapshotSource returns the run whose snapshot the scenario describes, and sets Spec.Origin if that is the origin.
//
// An existing fork holds its own copy, so it can resume whatever has become of its origin. But servers only compare
// the submitted states with that copy. So it is the source only if it was made from the scenario's origin and edits.
func (submission *submission) findSnapshotSource(
	ctx context.Context, cluster *client.Client,
) (source *api.RunStatus, isNew bool, err error) {
	from, editsDigest := submission.From, submission.Edits.ComputeDigest()
	var savedSpec *pb.RunSpec
	existing, err := cluster.GetRun(ctx, api.RunReference{ID: submission.runID})
	if err == nil {
		savedSpec, err = cluster.GetSpec(ctx, existing.RunReference)
	}
	isNew = client.HasCode(err, api.CodeNotFound)
	if err != nil && !isNew {
		return nil, false, err
	}
	saved, hasCopy := savedSpec.GetOrigin(), !isNew && existing.FirstStep == from.Step
	if hasCopy && saved.GetRun() == from.Run && bytes.Equal(saved.GetEditsDigest(), editsDigest) {
		return existing, false, nil
	}
	switch origin, err := cluster.GetRun(ctx, api.RunReference{ID: from.Run}); {
	case err != nil && !client.HasCode(err, api.CodeNotFound):
		return nil, isNew, err
	case err == nil && origin.FirstStep <= from.Step && from.Step <= origin.MinStep:
		if origin.ID != submission.runID {
			submission.Spec.Origin = &pb.ForkOrigin{
				Run: origin.ID, Uid: origin.UID, RewindId: origin.RewindID, EditsDigest: editsDigest,
				WakeTest: saved.GetWakeTest(),
			}
		} else if from.Reuse { // The fork continues from its own copy, and keeps its origin.
			submission.Spec.ReusedRun = savedSpec.GetReusedRun()
		}
		return origin, isNew, nil
	case hasCopy && saved == nil:
		return nil, false, newInputError("run %q exists, and nothing shows that it is a fork of %q, whose step %d is "+
			"gone; use another run id, or continue that run with --set from.run=%[1]s",
			existing.ID, from.Run, from.Step)
	case hasCopy && saved.GetRun() == from.Run:
		return nil, false, newInputError("run %q exists with a different scenario: "+
			"the agents differ in their from.edits; use another run id", existing.ID)
	case hasCopy:
		return nil, false, newInputError("run %q exists with a different scenario: "+
			"from.run changed from %q to %q; use another run id", existing.ID, saved.GetRun(), from.Run)
	case err != nil:
		return nil, isNew, newInputError("from.run: this cluster or data directory has no run %q", from.Run)
	default:
		return nil, isNew, newInputError("from.step is %d, but run %q has snapshots only for steps %d to %d",
			from.Step, origin.ID, origin.FirstStep, origin.MinStep)
	}
}

// reportEndOfReuse tells the user of an existing fork if its origin now has another model.
func (submission *submission) reportEndOfReuse(ctx context.Context, cluster *client.Client) error {
	originSpec, err := cluster.GetSpec(ctx, api.RunReference{ID: submission.From.Run})
	if client.HasCode(err, api.CodeNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := settings.CheckSameModel(submission.Spec, originSpec); err != nil {
		submission.command.PrintErrf("Reuse ends at the origin's model change, so each later step is a call: %s.\n",
			escapeText(err.Error()))
	}
	return nil
}

// checkReuse refuses another model, and reports the steps that will be calls whatever their input.
func (submission *submission) checkReuse(ctx context.Context, cluster *client.Client, origin *api.RunStatus) error {
	spec, command := submission.Spec, submission.command
	originSpec, err := cluster.GetSpec(ctx, origin.RunReference)
	if err != nil {
		return err
	}
	if err := settings.CheckSameModel(spec, originSpec); err != nil {
		return inputError{err}
	}
	if !spec.CanHaveEqualRequests(originSpec) {
		command.PrintErrf("No step can be reused: seed or params differs from run %q, and so does every request.\n",
			origin.ID)
		return nil
	}
	changes := slices.DeleteFunc(slices.Clone(origin.ModelChanges), func(change api.ModelChange) bool {
		return change.Kind != api.FormatChangeKind(pb.ModelChangeKind_MODEL_CHANGE_KIND_SETTINGS)
	})
	if len(changes) > 0 && changes[len(changes)-1].MaxStep >= submission.From.Step {
		command.PrintErrf("No step up to %d is reused, because run %q may have computed it with an earlier model.\n",
			changes[len(changes)-1].MaxStep+1, origin.ID)
	}
	if origin.MinStep < world.Step(spec.GetSteps()) {
		command.PrintErrf("Run %q is complete only up to step %d. A step that it lacks when the fork gets there "+
			"is a call.\n", origin.ID, origin.MinStep)
	}
	return nil
}
