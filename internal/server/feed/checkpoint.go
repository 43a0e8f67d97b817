package feed

import (
	"context"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var errRolledBack = &api.Error{
	Code: api.CodeInvalidState, Message: "the run has lost steps in a rollback, so the steps that were sent may differ",
}

// Checkpoint identifies the steps that all agents had saved at one time. Its zero value identifies none.
type Checkpoint struct {
	completeStep world.Step
	historyID    string
}

// ParseCheckpoint takes a result of Checkpoint.String, or "".
func ParseCheckpoint(text string) (checkpoint Checkpoint, err error) {
	if text != "" {
		_, err = fmt.Sscanf(text, "%d-%s", &checkpoint.completeStep, &checkpoint.historyID)
	}
	return checkpoint, err
}

// IncludeStep records that the viewer has received step. Without a history id, a rollback then shows only until
// the run has saved that step again.
func (checkpoint *Checkpoint) IncludeStep(step world.Step) {
	if checkpoint.historyID == "" {
		checkpoint.completeStep = step
	}
}

func (checkpoint Checkpoint) String() string {
	return fmt.Sprintf("%d-%s", checkpoint.completeStep, checkpoint.historyID)
}

// checkSameHistory detects a rollback of all shards, which leaves them consistent and needs no rewind.
func (hub *Hub) checkSameHistory(ctx context.Context, previous Checkpoint, current *progress) (err error) {
	if current.completeStep < previous.completeStep {
		return errRolledBack
	}
	if previous.historyID == "" {
		return nil
	}
	historyID := current.historyID
	if current.completeStep > previous.completeStep {
		if historyID, err = hub.getHistoryID(ctx, current.run, previous.completeStep); err != nil {
			return err
		}
	}
	if !api.IsSameHistory(historyID, previous.historyID) {
		return errRolledBack
	}
	return nil
}

func (hub *Hub) getHistoryID(ctx context.Context, run *pb.Run, lastStep world.Step) (string, error) {
	id, err := hub.cluster.GetHistoryID(ctx, run, api.Selection{LastStep: lastStep})
	if err != nil {
		return "", err
	}
	return id.Header, nil
}
