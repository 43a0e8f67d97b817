package openai

import "outstep/internal/world"

type promptInput struct {
	Step world.Step
	Body any
}

// newPromptInputs returns nil for none, so that a template that prints its whole dot keeps its bytes.
func newPromptInputs(inputs []world.ExternalInput) (converted []promptInput) {
	for _, input := range inputs {
		converted = append(converted, promptInput{input.Step, decodeBody(input.Body)})
	}
	return converted
}
