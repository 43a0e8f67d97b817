package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// readWithBirths is the rest of readInput for a run with births. It needs the whole step before the request's.
func (reader *inputReader) readWithBirths(ctx context.Context, agentID string) error {
	run, request := reader.run, &reader.request
	if reader.stateStep > run.MinStep {
		return fmt.Errorf("with max_agents, the input of step %d can be read once every agent has saved step %d",
			request.Step, reader.stateStep)
	}
	var own struct {
		Private jsontext.Value `json:"private"`
		Removed bool           `json:"removed"`
	}
	body, err := run.GetRecord(ctx, run.RunReference, agentID, reader.stateStep)
	if err == nil {
		err = json.Unmarshal(body, &own, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	}
	if err == nil && own.Removed {
		err = newInputError("agent %q was removed at step %d", agentID, reader.stateStep)
	}
	if err != nil {
		return err
	}
	selection := api.Selection{
		FirstStep: reader.stateStep, LastStep: reader.stateStep,
		Omitted: api.Omission{Private: true, Output: true, Costs: true},
	}
	var agents world.SortedAgents
	var positions []world.Position
	var rooms []world.Attributes
	err = run.ScanRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
		room, _, _ := record.Attributes.Split()
		agent := world.Agent{ID: string(record.ID), Position: record.Position, Public: bytes.Clone(record.Public.Bytes)}
		if agent.ID == agentID {
			request.Agent = agent
			request.Agent.Private, request.Agent.Attributes = own.Private,
				slices.Clone(record.Attributes).ResolveIDs(nil)
		}
		agents, positions = append(agents, agent), append(positions, record.Position)
		rooms = append(rooms, world.EncodeAttributes(room, nil, nil))
		return nil
	})
	rank, exists := agents.FindIndex(agentID)
	if err == nil && !exists {
		err = fmt.Errorf("run %q was rewound", run.ID)
	}
	if err != nil {
		return err
	}
	neighbors := lockstep.NewGrid(reader.rules, positions).WithAttributes(rooms).FindNeighbors(nil, rank)
	for index := 0; request.Agent.Attributes != nil && index < len(request.Agent.Attributes.Follows); index++ {
		if followed, exists := agents.FindIndex(request.Agent.Attributes.Follows[index]); exists {
			neighbors = append(neighbors, followed)
		}
	}
	slices.Sort(neighbors)
	for _, neighbor := range slices.Compact(neighbors) {
		request.Neighbors = append(request.Neighbors, agents[neighbor])
	}
	if reader.rules.Lookahead == 0 {
		return nil
	}
	return reader.readRemoteEffects(ctx, true)
}
