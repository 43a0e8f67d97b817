package submission

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// revertLaterChanges undoes the changes that were made to entry during its backup, and apply only to steps that the
// backup lacks. earlier is the entry when the backup began, original the run's progress when it ended, and restored
// the progress of its records.
func revertLaterChanges(entry, earlier *pb.Run, original, restored *pb.Progress) {
	if step := earlier.GetPauseStep(); restored.GetMinStep() < step && restored.GetMaxStep() <= step &&
		step <= original.GetMinStep() {
		entry.PauseStep = step
	}
	// Only the backups of earlier releases can span a model change.
	count, changes := len(earlier.ListAnswerChanges()), entry.ListAnswerChanges()
	if len(changes) > count && restored.GetMaxStep() <= changes[count].GetMinStep() {
		model := proto.CloneOf(earlier.GetSpec().GetModel())
		model.Budget = entry.GetSpec().GetModel().GetBudget()
		entry.Spec.Model, entry.ModelChanges = model, changes[:count]
	}
}
