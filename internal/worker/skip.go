package worker

import (
	"outstep/internal/worker/model"
	"outstep/internal/world"
)

// buildSkippedResult returns the result of the response {}. Its task never reaches calltable.Table.BeginCall, so it is
// reported as unbilled, and no later session announces it.
func buildSkippedResult(request *request) model.Result {
	defer request.releaseNeighbors()
	agent := &request.Agent
	return model.Result{
		Position: agent.Position, Public: agent.Public, Private: agent.Private, Attributes: agent.Attributes,
		InputDigest: world.ComputeRequestDigest(&request.Request),
	}
}
