package api

import (
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ModelChange records an accepted change of what answers a run's calls, and the range of clocks at that time.
type ModelChange struct {
	MinStep     world.Step `json:"min_step"`
	MaxStep     world.Step `json:"max_step"`
	Description string     `json:"description"`
	// Kind is the result of FormatChangeKind.
	Kind string `json:"kind"`
}

const changeKindPrefix = "MODEL_CHANGE_KIND_"

// FormatChangeKind returns the name of kind in lowercase, such as service_version.
func FormatChangeKind(kind pb.ModelChangeKind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), changeKindPrefix))
}

// ListAnswerChanges returns the model changes for which pb.ModelChange.MayChangeAnswers holds.
func (status *RunStatus) ListAnswerChanges() []ModelChange {
	return slices.DeleteFunc(slices.Clone(status.ModelChanges), func(change ModelChange) bool {
		kind := pb.ModelChangeKind_value[changeKindPrefix+strings.ToUpper(change.Kind)]
		return !(&pb.ModelChange{Kind: pb.ModelChangeKind(kind)}).MayChangeAnswers()
	})
}
