package scenario

import (
	"errors"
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

// IsAmbiguousText reports whether an error of Load refuses a condition or a comparison that revision 0 allows.
func IsAmbiguousText(err error) bool { return errors.Is(err, openai.ErrAmbiguousText) }

// newAdapter checks the model settings that servers treat as opaque, such as prompt
// templates. It returns nil unless the model's kind is openai.
func newAdapter(spec *pb.RunSpec) (*openai.Adapter, error) {
	if spec.GetModel().GetKind() != pb.ModelKind_MODEL_KIND_OPENAI {
		return nil, nil
	}
	return openai.NewAdapter(spec)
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
