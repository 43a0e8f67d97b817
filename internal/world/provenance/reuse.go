package provenance

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world/settings"
)

// period is an inclusive range of steps, any of which version may have computed. No other step of the run has that
// version, unless another period says so.
type period struct {
	version             string
	firstStep, lastStep int32
}

// openEnd is the lastStep of a version that may still compute steps.
const openEnd = math.MaxInt32

// listPeriods attributes the steps before the first response with a version to that version.
func listPeriods(run *pb.Run) (periods []period) {
	initial := run.GetProvenance().GetServiceVersions()
	if changes := listVersionChanges(run); len(changes) > 0 {
		initial = changes[0].GetReplacedVersions()
	}
	for _, version := range initial {
		periods = append(periods, period{version, 0, openEnd})
	}
	var copied []period
	for _, change := range run.GetModelChanges() {
		added := period{change.GetServiceVersion(), change.GetMinStep() + 1, openEnd}
		switch change.GetKind() {
		case pb.ModelChangeKind_MODEL_CHANGE_KIND_COPIED_VERSION:
			copied = append(copied, added)
		case pb.ModelChangeKind_MODEL_CHANGE_KIND_SERVICE_VERSION:
			for index, earlier := range periods {
				if earlier.lastStep == openEnd && slices.Contains(change.GetReplacedVersions(), earlier.version) {
					periods[index].lastStep = change.GetMaxStep() + 1
				}
			}
			periods = append(periods, added)
		}
	}
	return append(periods, copied...)
}

// NeedsProbe reports whether fork must make a call before it copies a step of origin.
func NeedsProbe(fork, origin *pb.Run) bool {
	state := fork.GetProvenance()
	return (len(state.GetServiceVersions()) == 0 || state.GetHasStaleVersion()) &&
		slices.ContainsFunc(listPeriods(origin), func(period period) bool { return period.version != "" })
}

// AddProbeResult precedes AddResponder. A fork that has no service version gets that of responder, even if it is empty.
func AddProbeResult(fork *pb.Run, responder *pb.Responder) {
	getOrCreate(fork).HasStaleVersion = false
	if len(fork.GetProvenance().GetServiceVersions()) == 0 {
		addVersion(fork, responder, nil)
	}
}

// ReuseDecision says what a fork does with a step whose request equals its origin's.
type ReuseDecision uint8

const (
	// CopyStep saves the origin's response.
	CopyStep ReuseDecision = iota
	// CallModel ignores it.
	CallModel
	// AwaitProbe repeats the lookup once NeedsProbe is false.
	AwaitProbe
	// RecordCopy repeats it once the result of RecordCopiedVersions is durable.
	RecordCopy
	// PauseFork repeats it after PauseForReuse and a resume.
	PauseFork
)

// compareVersions returns the periods of origin that include step and whose version is not a current one of fork.
// hasOwn says whether any period that includes step has such a version.
func compareVersions(fork, origin *pb.Run, step int32) (others []period, hasOwn bool) {
	for _, period := range listPeriods(origin) {
		switch {
		case step < period.firstStep || step > period.lastStep:
		case period.version != anyVersion && slices.Contains(fork.GetProvenance().GetServiceVersions(), period.version):
			hasOwn = true
		default:
			others = append(others, period)
		}
	}
	return others, hasOwn
}

func hasRecordedCopy(fork *pb.Run, version string) bool {
	return slices.ContainsFunc(fork.GetModelChanges(), func(change *pb.ModelChange) bool {
		return change.GetKind() == pb.ModelChangeKind_MODEL_CHANGE_KIND_COPIED_VERSION &&
			change.GetServiceVersion() == version
	})
}

// DecideReuse calls the model for the few steps that were in flight when origin changed to the fork's version.
func DecideReuse(fork, origin *pb.Run, step int32) ReuseDecision {
	others, hasOwn := compareVersions(fork, origin, step)
	isOpen := func(other period) bool { return other.lastStep == openEnd }
	isUnrecorded := func(other period) bool { return !hasRecordedCopy(fork, other.version) }
	switch state := fork.GetProvenance(); {
	case NeedsProbe(fork, origin):
		return AwaitProbe
	case len(others) == 0 || len(state.GetServiceVersions()) == 0:
		return CopyStep
	case state.GetMayCopyOtherVersions() && slices.ContainsFunc(others, isUnrecorded):
		return RecordCopy
	case state.GetMayCopyOtherVersions():
		return CopyStep
	case state.GetRecomputesOtherVersions(), hasOwn && !slices.ContainsFunc(others, isOpen):
		return CallModel
	default:
		return PauseFork
	}
}

// RecordCopiedVersions follows the decision RecordCopy. progress is the fork's.
func RecordCopiedVersions(fork, origin *pb.Run, step int32, progress *pb.Progress) {
	others, _ := compareVersions(fork, origin, step)
	for _, other := range others {
		if !hasRecordedCopy(fork, other.version) {
			description := fmt.Sprintf("copies steps that run %q computed with %s",
				origin.GetName(), formatVersions(other.version))
			change := addChange(fork, pb.ModelChangeKind_MODEL_CHANGE_KIND_COPIED_VERSION, progress, description)
			change.ServiceVersion = other.version
		}
	}
}

// PauseForReuse follows the decision PauseFork.
func PauseForReuse(fork, origin *pb.Run, step int32) {
	others, _ := compareVersions(fork, origin, step)
	var versions []string
	for _, other := range others {
		versions = append(versions, other.version)
	}
	state := getOrCreate(fork)
	fork.State, state.HasPendingReuse = pb.RunState_RUN_STATE_PAUSED, true
	fork.Reason = fmt.Sprintf("the code has changed: run %q computed step %d with %s, but this fork has %s; "+
		"resume it to call the model for such steps, or pass --allow-model-change to copy them",
		origin.GetName(), step, formatVersions(versions...), formatVersions(state.ServiceVersions...))
}

// StepRange is an inclusive range of steps.
type StepRange struct{ FirstStep, LastStep int32 }

// ListSameModelRanges returns, in ascending order, the steps that origin computes only with the model settings of fork.
func ListSameModelRanges(fork *pb.RunSpec, origin *pb.Run) (ranges []StepRange) {
	firstStep := origin.GetSpec().GetFirstStep() + 1
	addRange := func(lastStep int32, originSpec *pb.RunSpec) {
		if firstStep <= lastStep && settings.CheckSameModel(fork, originSpec) == nil {
			ranges = append(ranges, StepRange{firstStep, lastStep})
		}
	}
	for _, change := range origin.GetModelChanges() {
		if change.GetKind() != pb.ModelChangeKind_MODEL_CHANGE_KIND_SETTINGS {
			continue
		}
		if model := fork.GetModel(); change.GetReplacedSettingsDigest() == model.ComputeAnswerDigest() {
			earlier := proto.CloneOf(origin.GetSpec())
			earlier.Model.Version, earlier.Model.Openai, earlier.Model.Stub = model.Version, model.Openai, model.Stub
			addRange(change.GetMinStep(), earlier)
		}
		firstStep = max(firstStep, change.GetMaxStep()+2)
	}
	addRange(origin.GetSpec().GetSteps(), origin.GetSpec())
	return ranges
}
