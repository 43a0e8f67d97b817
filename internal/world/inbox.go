package world

// GetInboxCursor returns a key that separates the agent's delivered messages from its undelivered ones, once the
// record is saved. The inbox of its next call, at step s, is the first MaxInboxCount messages from that key on that
// were sent by step s - lookahead. A span must have the InboxBacklog of its source, as the first step of a scan does.
func (record *Record) GetInboxCursor(firstStep, lookahead Step) MessageKey {
	step := record.GetLastStep() // A period that a message can end had none due at any of its steps.
	if record.IsSpan() && record.Idle.NeverWakes() {
		step = record.Idle.SourceStep
	}
	switch {
	case step == firstStep:
		return MessageKey{}
	case record.InboxBacklog.Step > 0:
		return record.InboxBacklog
	}
	return MessageKey{AgentStep: AgentStep{Step: max(step-lookahead+1, 0)}}
}
