package scenario

import (
	"runtime"
	"sync"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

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
	return 0, nil
}
