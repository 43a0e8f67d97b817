// Package pb holds the generated wire and storage messages, and their
// conversions to the types of package world.
package pb

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/world"
)

//go:generate go tool -modfile=../../tools/buf/go.mod buf generate ../../proto --template ../../proto/buf.gen.yaml

// GetRules returns the dependency parameters of the run.
func (spec *RunSpec) GetRules() world.Rules {
	return world.Rules{
		Width: spec.GetWidth(), Height: spec.GetHeight(),
		Radius: spec.GetRadius(), MaxSpeed: spec.GetMaxSpeed(),
		Metric:       world.Metric(spec.GetMetric()),
		MaxSkew:      world.Step(max(spec.GetMaxSkew(), spec.GetHighestMaxSkew())),
		MaxNeighbors: int(spec.GetMaxNeighbors()),
		Lookahead:    world.Step(spec.GetLookahead()),
		MessageDelay: world.Step(spec.GetMessageDelay()),
		HasBirths:    spec.HasBirths(),
	}
}

// ResolveMessageDelay returns MessageDelay or its default.
func (spec *RunSpec) ResolveMessageDelay() world.Step {
	return world.Step(cmp.Or(spec.GetMessageDelay(), spec.GetLookahead()))
}

// HasBirths reports whether responses may spawn and remove agents.
func (spec *RunSpec) HasBirths() bool { return spec.GetMaxAgents() != 0 }

// CouldSpawn reports whether id has the form of a child's of a step after the run's first.
func (spec *RunSpec) CouldSpawn(id string) bool {
	firstStep, _ := world.ParseChildID(id)
	return spec.HasBirths() && firstStep > world.Step(spec.GetFirstStep())
}

// FindParams returns the params of the requests of step.
func (spec *RunSpec) FindParams(step world.Step) string {
	changes := spec.GetParamChanges()
	count := sort.Search(len(changes), func(index int) bool { return world.Step(changes[index].GetStep()) > step })
	if count == 0 {
		return spec.GetParams()
	}
	return changes[count-1].GetParams()
}

// ComputeAnswerDigest identifies the settings that can change answers within a run. Equal
// digests imply equal settings. The converse holds only among builds that encode them alike.
func (model *Model) ComputeAnswerDigest() uint64 {
	settings := &Model{
		Version: model.GetVersion(), Openai: model.GetOpenai().CopyAnswerSettings(), Stub: model.GetStub(),
	}
	// Marshal fails only on invalid UTF-8, which no received message contains.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(settings)
	return xxhash.Sum64(encoded)
}

// CopyAnswerSettings returns the settings that can change answers, or nil if options is nil.
func (options *OpenAI) CopyAnswerSettings() *OpenAI {
	if options == nil {
		return nil
	}
	copied := proto.CloneOf(options)
	copied.PromptCacheKey, copied.Stream, copied.AllowProse = false, false, false
	copied.ServedModels, copied.ContextTokens = nil, 0
	return copied
}

// FindFirstParamsStep returns the lowest step above the run's first at which isMatch holds for its params and those of
// other, or 0 if there is none.
func (spec *RunSpec) FindFirstParamsStep(other *RunSpec, isMatch func(own, other string) bool) world.Step {
	steps := []world.Step{world.Step(spec.GetFirstStep() + 1)}
	for _, change := range slices.Concat(spec.GetParamChanges(), other.GetParamChanges()) {
		steps = append(steps, max(steps[0], world.Step(change.GetStep())))
	}
	slices.Sort(steps)
	for _, step := range slices.Compact(steps) {
		if isMatch(spec.FindParams(step), other.FindParams(step)) {
			return step
		}
	}
	return 0
}

// CanHaveEqualRequests reports whether two runs have the same seed, and the same params in some step.
func (spec *RunSpec) CanHaveEqualRequests(other *RunSpec) bool {
	isEqual := func(own, other string) bool { return own == other }
	return spec.GetSeed() == other.GetSeed() && spec.FindFirstParamsStep(other, isEqual) > 0
}

// GetSubmissionUID returns the UID that the run shares with its restored copies.
func (run *Run) GetSubmissionUID() uint64 { return cmp.Or(run.GetOriginalUid(), run.GetUid()) }

// IsVisible reports whether the run exists for users.
func (run *Run) IsVisible() bool {
	return run.GetState() != RunState_RUN_STATE_STAGING && run.GetState() != RunState_RUN_STATE_DELETING
}

// IsActive reports whether the run may still make calls.
func (run *Run) IsActive() bool {
	return run.GetState() == RunState_RUN_STATE_RUNNING || run.GetState() == RunState_RUN_STATE_PAUSED
}

// LostCompletionReason is the reason of a run that is paused because it is no longer complete.
const LostCompletionReason = "the run had completed, but a shard has lost steps; resume it to compute them again"

// HasLostCompletion reports whether a completed run lacks steps. progress must have been read after run.
func (run *Run) HasLostCompletion(progress *Progress) bool {
	return run.GetState() == RunState_RUN_STATE_COMPLETED && progress.GetMinStep() < run.GetSpec().GetSteps()
}

// HasLeader reports whether the route names a leader.
func (route *ShardRoute) HasLeader() bool { return route.GetLeader() != 0 }

// FindReopeningAfter returns the first listed reopening of shard with a number above the given one, or nil.
func (generation *Generation) FindReopeningAfter(shard int, number uint64) *Reopening {
	for _, reopening := range generation.GetReopenings() {
		if int(reopening.GetShard()) == shard && reopening.GetNumber() > number {
			return reopening
		}
	}
	return nil
}

// SumProgress combines the progress of a run's shards.
func SumProgress(shards []*Progress) *Progress {
	total := &Progress{MinStep: world.MaxStep, Usage: map[string]float64{}}
	for _, shard := range shards {
		total.MinStep, total.MaxStep = min(total.MinStep, shard.GetMinStep()), max(total.MaxStep, shard.GetMaxStep())
		total.SavedSteps += shard.GetSavedSteps()
		total.IdleSteps += shard.GetIdleSteps()
		total.ReusedSteps += shard.GetReusedSteps()
		total.SkippedSteps += shard.GetSkippedSteps()
		total.RewoundSteps += shard.GetRewoundSteps()
		total.BirthCount += shard.GetBirthCount()
		total.RemovalCount += shard.GetRemovalCount()
		if inputs := shard.GetInputs(); inputs != nil {
			total.Inputs = &InputProgress{
				Count:         max(total.Inputs.GetCount(), inputs.GetCount()),
				RequiredCount: max(total.Inputs.GetRequiredCount(), inputs.GetRequiredCount()),
			}
		}
		total.IsUsageIncomplete = total.IsUsageIncomplete || shard.GetIsUsageIncomplete()
		for name, amount := range shard.GetUsage() {
			total.Usage[name] += amount
		}
	}
	return total
}

// RemoveWorkerAccounts removes the part of each ledger that only a coordinator needs.
func RemoveWorkerAccounts(runs ...*Run) {
	for _, run := range runs {
		if ledger := run.GetLedger(); ledger != nil {
			ledger.WorkerIds, ledger.WorkerSessionNumbers, ledger.WorkerCalls = nil, nil, nil
			ledger.WorkerListId, ledger.AccountSums = 0, nil
		}
	}
}
