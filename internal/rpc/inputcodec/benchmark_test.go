package inputcodec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/cli/scenario"
	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/referencerun"
)

type worldStep struct {
	states []world.State
	grid   *lockstep.Grid
}

// simulateExample returns the ids of an example town and stepCount of its steps from firstStep on.
func simulateExample(b *testing.B, name string, firstStep world.Step, stepCount int) (ids []string, steps []worldStep) {
	loaded, err := scenario.Load("../../../examples/" + name + ".yaml")
	require.NoError(b, err)
	config, err := stub.NewReference(name, loaded.Spec)
	require.NoError(b, err)
	var publics []*world.Value
	for _, agent := range loaded.Agents {
		ids, publics = append(ids, agent.ID), append(publics, &world.Value{Bytes: agent.Public})
	}
	for snapshot := referencerun.NewSnapshot(config, 0, loaded.Agents); len(steps) < stepCount; {
		snapshot, _, err = snapshot.ComputeNext(b.Context())
		require.NoError(b, err)
		states, positions := make([]world.State, len(ids)), make([]world.Position, len(ids))
		for index, agent := range snapshot.Agents {
			if !bytes.Equal(agent.Public, publics[index].Bytes) {
				publics[index] = &world.Value{Step: snapshot.Step, Bytes: agent.Public}
			}
			states[index] = world.State{Position: agent.Position, Public: publics[index]}
			positions[index] = agent.Position
		}
		if snapshot.Step >= firstStep {
			steps = append(steps, worldStep{states, lockstep.NewGrid(config.Rules, positions)})
		}
	}
	return ids, steps
}

// BenchmarkTown reports the bytes and times per task, with tasks given to random sessions.
func BenchmarkTown(b *testing.B) {
	for _, town := range []struct {
		name      string
		firstStep world.Step
		stepCount int
	}{{"festival", 240, 40}, {"crowd", 1, 10}} {
		b.Run(town.name, func(b *testing.B) {
			ids, steps := simulateExample(b, town.name, town.firstStep, town.stepCount)
			for _, sessionCount := range []int{1000, 150} {
				b.Run(fmt.Sprint("sessions=", sessionCount), func(b *testing.B) {
					for b.Loop() {
						measureSessions(b, ids, steps, sessionCount)
					}
				})
			}
		})
	}
}

// measureSessions decodes only one session, since a real decoder does not share the encoder's CPU cache.
func measureSessions(b *testing.B, ids []string, steps []worldStep, sessionCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	encoders, decoder, encoded := make([]Encoder, sessionCount), NewDecoder(), &pb.Input{}
	var (
		indexes                               []world.AgentIndex
		neighbors                             []world.Neighbor
		wire                                  []byte
		encodeTime, decodeTime                time.Duration
		byteCount, neighborCount, decodeCount int
	)
	for _, step := range steps {
		for _, agent := range random.Perm(len(ids)) {
			indexes, neighbors = step.grid.FindNeighbors(indexes, world.AgentIndex(agent)), neighbors[:0]
			for _, index := range indexes {
				neighbors = append(neighbors, world.Neighbor{Agent: index, State: step.states[index]})
			}
			session, startTime := random.IntN(sessionCount), time.Now()
			input := Input{State: step.states[agent], Neighbors: neighbors}
			encoded.States = encoders[session].AppendInput(encoded.States[:0], 1, ids, world.AgentIndex(agent), input)
			wire, _ = proto.MarshalOptions{}.MarshalAppend(wire[:0], encoded)
			encodeTime += time.Since(startTime)
			byteCount, neighborCount = byteCount+len(wire), neighborCount+len(neighbors)
			if session == 0 {
				startTime = time.Now()
				_, err := decoder.Decode(encoded)
				decodeTime, decodeCount = decodeTime+time.Since(startTime), decodeCount+1
				require.NoError(b, err)
			}
		}
	}
	taskCount := float64(len(steps) * len(ids))
	b.ReportMetric(float64(neighborCount)/taskCount, "neighbors/task")
	b.ReportMetric(float64(byteCount)/taskCount, "B/task")
	b.ReportMetric(float64(encodeTime)/taskCount, "encode-ns/task")
	b.ReportMetric(float64(decodeTime)/float64(decodeCount), "decode-ns/task")
}
