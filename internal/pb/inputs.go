package pb

import "outstep/internal/world"

// NewInputCursor is the inverse of InputCursor.Convert.
func NewInputCursor(cursor world.InputCursor) *InputCursor {
	return &InputCursor{Step: int32(cursor.Step), Index: cursor.Index, BirthStep: int32(cursor.BirthStep)}
}

// Convert returns the zero value for nil.
func (cursor *InputCursor) Convert() world.InputCursor {
	key := world.InputKey{Step: world.Step(cursor.GetStep()), Index: cursor.GetIndex()}
	return world.InputCursor{InputKey: key, BirthStep: world.Step(cursor.GetBirthStep())}
}

// NewExternalInput returns an input without an index or a request id.
func NewExternalInput(input world.ExternalInput) *ExternalInput {
	return &ExternalInput{Agent: input.Agent, Step: int32(input.Step), Body: input.Body}
}

// Convert returns an input that shares the body.
func (input *ExternalInput) Convert() world.ExternalInput {
	key := world.InputKey{Step: world.Step(input.GetStep()), Index: input.GetIndex()}
	return world.ExternalInput{InputKey: key, Agent: input.GetAgent(), Body: input.GetBody()}
}

// NewDueInputsRequest returns the request for the inputs of a call. minCount is ReadInputsRequest.MinCount.
func NewDueInputsRequest(
	uid world.RunUID, generation uint64, minCount int32, selection *DueInputSelection,
) *ReadInputsRequest {
	return &ReadInputsRequest{
		RunUid: uint64(uid), Generation: generation, MinCount: minCount, Selection: &ReadInputsRequest_Due{selection},
	}
}

// SplitDueInputs is world.SplitDueInputs for the response to a DueInputSelection with cursor.
func (list *ExternalInputList) SplitDueInputs(cursor *InputCursor) ([]world.ExternalInput, world.InputReceipt) {
	due := make([]world.ExternalInput, len(list.GetInputs()))
	for index, input := range list.GetInputs() {
		due[index] = input.Convert()
	}
	return world.SplitDueInputs(due, world.Step(cursor.GetBirthStep()))
}

// KeepHighestMaxSkew prepares spec to replace previous, under whose rules steps may have been saved.
func (spec *RunSpec) KeepHighestMaxSkew(previous *RunSpec) {
	if spec.HighestMaxSkew = int32(previous.GetRules().MaxSkew); spec.HighestMaxSkew <= spec.GetMaxSkew() {
		spec.HighestMaxSkew = 0
	}
}

// GetCurrentSkewLimit is Rules.GetSkewLimit for the steps that have yet to begin.
func (spec *RunSpec) GetCurrentSkewLimit() world.Step {
	return min(spec.GetRules().GetSkewLimit(), world.Step(spec.GetMaxSkew()))
}
