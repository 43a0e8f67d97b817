package simulation

import "outstep/internal/world"

// This file has the settings and the checks of the seeds with a message_delay below the lookahead.

// From firstGuessSeed, most runs allow guesses. Everything else is that of a seed with remote effects or with births.
const firstGuessSeed = 12_000_000_000

const (
	guessEvent          = "guess"
	confirmedGuessEvent = "confirmed guess"
	canceledGuessEvent  = "canceled guess"
	recheckedGuessEvent = "guess that passed a recheck"
	wokenGuessEvent     = "guess of a step that ends an idle period"
)

// getGuessBaseSeed returns the seed that selects all other settings.
func getGuessBaseSeed(seed uint64) uint64 {
	index := seed - firstGuessSeed
	if index%3 == 2 {
		return firstBirthSeed + index/3
	}
	return firstRemoteSeed + index - index/3
}

// drawMessageDelay follows the choice of the lookahead, and raises that if necessary.
func (s *Simulation) drawMessageDelay() {
	s.messageDelay = drawElement(s, []world.Step{1, 1, 1, 2, 3})
	s.lookahead = max(s.lookahead, s.messageDelay+1)
}

func (s *Simulation) getMessageDelay() world.Step {
	if s.messageDelay > 0 {
		return s.messageDelay
	}
	return s.lookahead
}

// checkCertainty requires that the saved history determines the inboxes of a step that is saved, or called without a
// guess. slack is 1 for a guess.
func (s *Simulation) checkCertainty(t *town, step, slack world.Step) {
	if lowest := s.history.getLowestClock(t); s.messageDelay > 0 && step-lowest > s.messageDelay+slack {
		fail("uncertain inbox: step %d was computed while the lowest clock is %d", step, lowest)
	}
}

// wasGuessOfLostMessage reports whether a rollback may have removed the message for which the guess was canceled.
func (t *task) wasGuessOfLostMessage() bool { return t.Guessed && t.isCanceled && t.precedesRollback() }
