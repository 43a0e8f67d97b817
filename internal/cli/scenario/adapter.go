package scenario

import (
	"fmt"
	"runtime"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

// RevisionKey is the scenario key that selects the rules of the adapter.
const RevisionKey = "model.openai.revision"

func newAdapterDefaults() *pb.OpenAI {
	return &pb.OpenAI{MaxTokens: 1024, StructuredOutput: true, MaxMemories: 20, Revision: openai.LatestRevision}
}

// InheritRevision replaces the default of RevisionKey with the revision of saved, which may be nil.
func (scenario *Scenario) InheritRevision(saved *pb.RunSpec) {
	options, savedOptions := scenario.Spec.GetModel().GetOpenai(), saved.GetModel().GetOpenai()
	if _, isGiven := scenario.IsOverriddenByKey[RevisionKey]; !isGiven && options != nil && savedOptions != nil {
		options.Revision = savedOptions.GetRevision()
	}
}

// ParseWithEarlierRevision returns the scenario with the latest revision that allows what Parse has refused with err,
// or nil. InheritRevision may still replace that revision.
func (input Input) ParseWithEarlierRevision(err error, overrides ...string) (loaded *Scenario) {
	for revision := openai.LatestRevision - 1; revision >= 0 && openai.DependsOnRevision(err); revision-- {
		loaded, err = input.Parse(append([]string{fmt.Sprint(RevisionKey, "=", revision)}, overrides...)...)
		if err == nil {
			delete(loaded.IsOverriddenByKey, RevisionKey)
			return loaded
		}
	}
	return nil
}

// newAdapter checks the model settings that servers treat as opaque, such as prompt
// templates. It returns nil unless the model's kind is openai.
func newAdapter(spec *pb.RunSpec) (*openai.Adapter, error) {
	if spec.GetModel().GetKind() != pb.ModelKind_MODEL_KIND_OPENAI {
		return nil, nil
	}
	return openai.NewAdapter(spec)
}

// ClearReachedDestinations prepares the agents of snapshot that edits move. With kind openai, one that has arrived in
// an idle step still has its destination, and would walk back to it.
func (edits *Edits) ClearReachedDestinations(spec *pb.RunSpec, snapshot world.SortedAgents) error {
	adapter, err := newAdapter(spec)
	if adapter == nil || edits == nil {
		return err
	}
	for _, entry := range edits.entries {
		if index, exists := snapshot.FindIndex(entry.ID); exists {
			agent := &snapshot[index]
			if entry.hasX && entry.Position.X != agent.Position.X ||
				entry.hasY && entry.Position.Y != agent.Position.Y {
				agent.Private = adapter.ClearReachedDestination(agent)
			}
		}
	}
	return nil
}

// ValidatePrivateStates checks the agents, a result of Apply, whose private state an edit has replaced.
func (edits *Edits) ValidatePrivateStates(spec *pb.RunSpec, agents world.SortedAgents) error {
	adapter, err := newAdapter(spec)
	if adapter == nil || edits == nil {
		return err
	}
	for _, entry := range edits.entries {
		if index, exists := agents.FindIndex(entry.ID); exists && entry.Private != nil {
			if err := adapter.ValidateEditedAgent(&agents[index]); err != nil {
				return edits.LocateError(entry.ID, fmt.Errorf("agent %q: %w", entry.ID, err))
			}
		}
	}
	return nil
}

// FindUnusableAgent returns the index of the first agent from whose state the
// model of spec cannot start, and the reason. The error is nil if there is none.
func FindUnusableAgent(spec *pb.RunSpec, agents []world.Agent) (int, error) {
	adapter, err := newAdapter(spec)
	if adapter == nil {
		return 0, err
	}
	// Each goroutine checks every nth agent, up to its first error.
	agentErrors, goroutineCount := make([]error, len(agents)), runtime.GOMAXPROCS(0)
	var goroutines sync.WaitGroup
	for first := range goroutineCount {
		goroutines.Go(func() {
			var err error
			for index := first; index < len(agents) && err == nil; index += goroutineCount {
				err = adapter.ValidateAgent(&agents[index], world.Step(spec.GetFirstStep()))
				agentErrors[index] = err
			}
		})
	}
	goroutines.Wait()
	for index, err := range agentErrors {
		if err != nil {
			return index, err
		}
	}
	return 0, adapter.ValidateParamChanges(&agents[0])
}
