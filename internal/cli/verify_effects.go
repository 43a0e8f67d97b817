package cli

import (
	"context"
	"fmt"
	"os"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// maxBodyMemoryBytes bounds the bodies of undelivered messages that a verification keeps in memory.
const maxBodyMemoryBytes = 128 << 20

// createBodyStore returns a nil store, which keeps all bodies in memory, if there is no usable temporary directory.
func createBodyStore() (store *lockstep.BodyStore, closeStore func()) {
	file, err := os.CreateTemp("", "outstep-verify-")
	if err != nil {
		return nil, func() {}
	}
	_ = os.Remove(file.Name()) // The open file stays usable, and nothing remains if the process is killed.
	return lockstep.NewBodyStore(file, maxBodyMemoryBytes), func() { _ = file.Close() }
}

// readEarlierEffects reads what is in no record that the verifier gets: the inputs, and the messages and totals that
// precede the first verified step.
func (check *verification) readEarlierEffects(ctx context.Context) (err error) {
	run, config := check.run, &check.config
	if err := check.readInputs(ctx); err != nil {
		return err
	}
	if config.Rules.Lookahead == 0 || config.FirstStep == 0 {
		return nil
	}
	if config.FirstStep > run.FirstStep {
		firstStep := max(0, config.FirstStep-config.Rules.Lookahead)
		config.EarlierTotals, err = run.GetTotals(ctx, run.RunReference, firstStep, config.FirstStep-1)
		if err != nil {
			return err
		}
	}
	addMessage := func(recipientID string, message world.InboxMessage) error {
		recipient, exists := check.ids.FindIndex(recipientID)
		if !exists {
			return fmt.Errorf("an undelivered message has the unknown recipient %q", recipientID)
		}
		carried := lockstep.Message{Recipient: recipient, From: message.From, Body: message.Body}
		carried.Key.Step = message.Step
		config.CarriedMessages = append(config.CarriedMessages, config.Bodies.Keep(carried))
		return nil
	}
	return run.ScanUndeliveredMessages(ctx, run.RunReference, config.FirstStep, addMessage)
}
