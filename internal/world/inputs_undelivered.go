package world

// InputFilter reduces a run's list to the inputs that a continuation from one step needs.
type InputFilter struct {
	firstStep, step Step
	// cursors omits an agent that has no undelivered input up to step, unless its id is that of a later child.
	cursors map[string]InputCursor
	// laggingIDs has the agents that may lack an input to all, in the order of AddRecord.
	laggingIDs []string
}

// NewInputFilter returns the filter for a continuation from step of a run that begins at firstStep.
func NewInputFilter(firstStep, step Step) *InputFilter {
	return &InputFilter{firstStep: firstStep, step: step, cursors: map[string]InputCursor{}}
}

// AddRecord takes each agent's record of the filter's step. See Record.GetInputCursor.
func (filter *InputFilter) AddRecord(id string, record *Record) {
	cursor := record.GetInputCursor(filter.firstStep)
	if record.IsRemoved {
		cursor.Step = filter.step + 1
	}
	if cursor.Step <= filter.step {
		filter.cursors[id], filter.laggingIDs = cursor, append(filter.laggingIDs, id)
	} else if filter.hasIDOfLaterChild(id) {
		filter.cursors[id] = cursor
	}
}

func (filter *InputFilter) hasIDOfLaterChild(id string) bool {
	birthStep, _ := ParseChildID(id)
	return birthStep > filter.step
}

// AppendUndelivered appends input, unless it has been delivered or dropped. An input to all agents that is due by the
// filter's step becomes one for each agent that has yet to receive it.
func (filter *InputFilter) AppendUndelivered(inputs []ExternalInput, input ExternalInput) []ExternalInput {
	switch cursor, hasCursor := filter.cursors[input.Agent]; {
	case input.Step > filter.step, hasCursor && cursor.IsUndelivered(&input),
		!hasCursor && filter.hasIDOfLaterChild(input.Agent):
		return append(inputs, input)
	case input.Agent == "":
		for _, id := range filter.laggingIDs {
			if filter.cursors[id].IsUndelivered(&input) {
				inputs = append(inputs, ExternalInput{input.InputKey, id, input.Body})
			}
		}
	}
	return inputs
}
