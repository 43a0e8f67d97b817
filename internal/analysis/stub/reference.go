package stub

import (
	"bytes"
	"context"
	"sync"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// NewReference returns the lockstep configuration of a run against the stub
// service. Its Model computes the service's responses in process, without delay.
func NewReference(run string, spec *pb.RunSpec) (lockstep.Config, error) {
	simulatedTown, err := town.ParseHeader(spec.GetModel().GetStub())
	bodies := sync.Pool{New: func() any { return new([]byte) }}
	config := lockstep.NewConfig(run, spec)
	config.Model = func(_ context.Context, _ world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		body := bodies.Get().(*[]byte)
		defer bodies.Put(body)
		*body = world.AppendRequest((*body)[:0], request)
		input, err := town.ParseInput(*body)
		response := simulatedTown.ComputeResponse(input)
		result := lockstep.Result{
			Position: response.Position, Public: response.Public, Output: response.Output, Idle: response.Idle,
			Private: bytes.Clone(response.Private), // it may alias body
		}
		if response.Remote != nil {
			result.Attributes = response.Remote.ApplyTo(request.Agent.Attributes)
			for _, recipient := range response.Remote.Recipients {
				result.Send = append(result.Send, world.NamedMessage{To: recipient, Body: response.MessageBody})
			}
		}
		if result.IsRemoved = response.IsRemoved; response.Child != nil {
			result.Spawn = []world.Agent{*response.Child}
		}
		return result, err
	}
	return config, err
}
