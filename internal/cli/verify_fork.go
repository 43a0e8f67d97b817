package cli

import (
	"context"
	"encoding/hex"
	"fmt"

	"outstep/internal/cli/client"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// checkCarriedMessages checks the messages that a fork has taken from its origin, which the replay has to trust. They
// must be those of its submission, and those of the origin if that still has the same history.
func (check *verification) checkCarriedMessages(ctx context.Context, spec *pb.RunSpec) error {
	run, saved := check.run, spec.GetOrigin()
	if !spec.CanCarryMessages() {
		return nil
	}
	sources := []api.RunReference{run.RunReference}
	if saved != nil {
		origin, err := run.GetRun(ctx, api.RunReference{ID: saved.GetRun(), UID: saved.GetUid()})
		if err != nil && !client.HasCode(err, api.CodeNotFound) {
			return err
		}
		if err == nil && origin.RewindID == saved.GetRewindId() && origin.MinStep >= run.FirstStep {
			sources = append(sources, origin.RunReference)
		}
	}
	for _, source := range sources {
		digest, err := check.computeAgentsDigest(ctx, spec, source)
		isUnreadable := client.HasCode(err, api.CodeNotFound) || client.HasCode(err, api.CodeInvalidState) ||
			client.IsHistoryChange(err)
		switch {
		case isUnreadable && source != run.RunReference: // The origin was just deleted, or has lost steps.
		case err != nil:
			return err
		case digest != run.AgentsDigest:
			return fmt.Errorf("the undelivered messages of run %q at step %d differ from those with which run %q "+
				"was submitted; fork the origin again", source.ID, run.FirstStep, run.ID)
		}
	}
	return nil
}

// computeAgentsDigest returns the digest of the fork's initial states, and of the messages of source to its agents.
func (check *verification) computeAgentsDigest(
	ctx context.Context, spec *pb.RunSpec, source api.RunReference,
) (string, error) {
	run, digest := check.run, pb.NewAgentsDigest(spec)
	selection := api.Selection{FirstStep: run.FirstStep, LastStep: run.FirstStep}
	err := run.ScanStoredRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
		digest.AddAgent(check.ids[record.Agent], record)
		return nil
	})
	if err != nil {
		return "", err
	}
	if source != run.RunReference {
		ctx = client.WithHistoryGuard(ctx, client.NewHistoryGuard(spec.GetOrigin().GetHistoryId()))
	}
	err = run.ScanUndeliveredMessages(ctx, source, run.FirstStep, func(id string, message world.InboxMessage) error {
		if recipient, exists := check.ids.FindIndex(id); exists {
			digest.AddMessage(recipient, message)
		}
		return nil
	})
	return hex.EncodeToString(digest.Sum()), err
}
