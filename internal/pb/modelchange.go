package pb

import "slices"

// MayChangeAnswers reports whether the run's own calls may be answered differently after the change.
func (change *ModelChange) MayChangeAnswers() bool {
	return change.GetKind() == ModelChangeKind_MODEL_CHANGE_KIND_SETTINGS ||
		change.GetKind() == ModelChangeKind_MODEL_CHANGE_KIND_SERVICE_VERSION
}

// ListAnswerChanges returns the model changes for which MayChangeAnswers holds, oldest first.
func (run *Run) ListAnswerChanges() []*ModelChange {
	return slices.DeleteFunc(slices.Clone(run.GetModelChanges()), func(change *ModelChange) bool {
		return !change.MayChangeAnswers()
	})
}
