package resolver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

func buildPopulationStream() []world.Record {
	build := func(agent world.AgentIndex, step world.Step, id string, privateStep world.Step) world.Record {
		record := world.Record{
			AgentStep: world.AgentStep{Agent: agent, Step: step}, ID: []byte(id),
			Public: world.Value{Step: step, Bytes: []byte("0")}, Private: world.Value{Step: privateStep},
		}
		if privateStep == step {
			record.Private.Bytes = []byte(id)
		}
		return record
	}
	removal, birth, span := build(0, 1, "m", 0), build(0, 3, "a", 3), build(1, 1, "z", 0)
	removal.IsRemoved, birth.Parent = true, []byte("z")
	span.Public, span.IdleStepCount = world.Value{}, 2
	span.Idle = world.IdlePeriod{LastStep: 2, Path: world.Path{}.AppendMove(world.Position{}, world.Position{X: 4})}
	return []world.Record{build(0, 0, "m", 0), build(1, 0, "z", 0), removal, span, birth, build(1, 3, "z", 0)}
}

func resolvePopulation(stream []world.Record) (visited []string, err error) {
	resolver := New(0, func(record *world.Record) error {
		visited = append(visited, fmt.Sprintf("%d %s %d %s %s",
			record.Step, record.ID, record.Position.X, record.Public.Bytes, record.Private.Bytes))
		return nil
	})
	for index := range stream {
		if err := resolver.AddRecord(&stream[index]); err != nil {
			return nil, err
		}
	}
	err = resolver.Finish(3)
	return visited, err
}

func TestStepsOfARunWithBirthsAreVisitedInIDOrder(t *testing.T) {
	visited, err := resolvePopulation(buildPopulationStream())
	require.NoError(t, err)
	require.Equal(t, []string{
		"0 m 0 0 m", "0 z 0 0 z", "1 m 0 0 m", "1 z 0 0 z", "2 z 4 0 z", "3 a 0 0 a", "3 z 0 0 z",
	}, visited)
}

func TestMissingStepOfARunWithBirthsIsAnError(t *testing.T) {
	for _, index := range []int{0, 1, 2, 3, 5} { // Only the store can tell that a birth in the last step is missing.
		_, err := resolvePopulation(slices.Delete(buildPopulationStream(), index, index+1))
		require.Error(t, err, index)
	}
}
