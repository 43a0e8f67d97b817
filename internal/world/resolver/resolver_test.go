package resolver

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// The property test of package store compares the resolver with a naive model on intact streams.

func buildStream() []world.Record {
	value, period := world.Value{Bytes: []byte("1")}, world.IdlePeriod{LastStep: 9}
	return []world.Record{
		{AgentStep: world.AgentStep{Agent: 2}, Public: value, Private: value, Idle: period},
		{AgentStep: world.AgentStep{Agent: 5}, Public: value, Private: value, Idle: period},
		{AgentStep: world.AgentStep{Agent: 2, Step: 1}, IdleStepCount: 2, Idle: period},
		{AgentStep: world.AgentStep{Agent: 5, Step: 1}, IdleStepCount: 3, Idle: period},
		{AgentStep: world.AgentStep{Agent: 2, Step: 3}, Public: value},
	}
}

func resolveStream(stream []world.Record) error {
	resolver := New(0, func(*world.Record) error { return nil })
	for _, record := range stream {
		if err := resolver.AddRecord(&record); err != nil {
			return err
		}
	}
	return resolver.Finish(3)
}

func TestAMissingOrRepeatedRecordIsAnError(t *testing.T) {
	stream := buildStream()
	require.NoError(t, resolveStream(stream))
	for index := range stream {
		require.Error(t, resolveStream(slices.Concat(stream[:index], stream[index+1:])), index)
		require.ErrorContains(t, resolveStream(slices.Concat(stream[:index+1], stream[index:])), "repeated", index)
	}
}

func TestAnInconsistentRecordIsAnError(t *testing.T) {
	for message, corrupt := range map[string]func([]world.Record){
		"step 3 of agent 2 is repeated": func(stream []world.Record) { stream[2].IdleStepCount++ },
		"step 3 of agent 5 is missing":  func(stream []world.Record) { stream[3].IdleStepCount-- },
		"does not keep its values":      func(stream []world.Record) { stream[2].Private.Step++ },
		"the latest is of step 0":       func(stream []world.Record) { stream[4].Private.Step++ },
		"has base step 1": func(stream []world.Record) {
			stream[4].Private.Step, stream[4].PrivateDelta = 3, world.Delta{Bytes: []byte{0}, BaseStep: 1}
		},
	} {
		stream := buildStream()
		corrupt(stream)
		require.ErrorContains(t, resolveStream(stream), message)
	}
}
