package feed

import (
	"context"
	"errors"
	"fmt"
	"io"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

var errRolledBack = &api.Error{
	Code: api.CodeInvalidState, Message: "the run has lost steps in a rollback, so the steps that were sent may differ",
}

const checkpointFormat = "%d-%d-%x-%s"

// Checkpoint identifies the steps that all agents had saved at one time. Its zero value identifies none.
type Checkpoint struct {
	completeStep world.Step
	historyID    string
	// lastRecord stands for the steps of a single agent above completeStep, whose history id changes at any election.
	lastRecord recordMark
}

// recordMark identifies a record, unless digest is 0.
type recordMark struct {
	step   world.Step
	digest uint64
}

// ParseCheckpoint takes a result of Checkpoint.String, or "".
func ParseCheckpoint(text string) (checkpoint Checkpoint, err error) {
	if text != "" {
		_, err = fmt.Sscanf(text, checkpointFormat,
			&checkpoint.completeStep, &checkpoint.lastRecord.step, &checkpoint.lastRecord.digest, &checkpoint.historyID)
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
	return fmt.Sprintf(checkpointFormat,
		checkpoint.completeStep, checkpoint.lastRecord.step, checkpoint.lastRecord.digest, checkpoint.historyID)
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

// checkSameRecord fails unless the agent still has the record that a viewer received last.
func (cursor *Cursor) checkSameRecord(ctx context.Context, current *progress, expected recordMark) error {
	cache, key := cursor.hub.pages, cursor.next
	if expected.digest == 0 {
		return nil
	}
	if expected.step < key.agent.FirstStep || expected.step > world.Step(current.run.GetSpec().GetSteps()) {
		return errRolledBack
	}
	key.first.Step = expected.step
	pages, err := cache.readRecord(ctx, current, key, cursor.encoder, cache.replayReads)
	if errors.Is(err, io.EOF) || err == nil && (len(pages) == 0 || pages[0].recordDigest != expected.digest) {
		return errRolledBack
	}
	return err
}

func (hub *Hub) getHistoryID(ctx context.Context, run *pb.Run, lastStep world.Step) (string, error) {
	id, err := hub.cluster.GetHistoryID(ctx, run, api.Selection{LastStep: lastStep})
	if err != nil {
		return "", err
	}
	return id.Header, nil
}
