package cli

import (
	"context"
	"fmt"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

// readEarlierEffects reads the messages and totals that precede the first verified step, and so are in no record
// that the verifier gets. A run that is verified from step 0 has none.
func (check *verification) readEarlierEffects(ctx context.Context) (err error) {
	run, config := check.run, &check.config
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
		config.CarriedMessages = append(config.CarriedMessages, carried)
		return nil
	}
	return run.ScanUndeliveredMessages(ctx, run.RunReference, config.FirstStep, addMessage)
}
