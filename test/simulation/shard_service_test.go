package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestOnlyASpanPastALostExtensionMayBeRefused(t *testing.T) {
	t.Parallel()
	seed := findSeed(func(s *Simulation) bool { return s.shardCount == 2 && s.failureRate == 0 })
	_, err := runScript(seed, getLog(), func(s *Simulation) {
		getGeneration := func() uint64 { return s.history[1].runs[firstRunUID].generation }
		require.True(t, s.runUntil(time.Minute, func() bool { return s.history[1].countSavedSteps() > 0 }))
		source, keptGeneration, lastStep := s.takeSnapshot(), getGeneration(), world.Step(s.towns[0].spec.Steps)
		s.findLeader(0).getCoordinator().requestExtension(s.towns[0], 1)
		require.True(t, s.runUntil(time.Minute, func() bool { return getGeneration() != keptGeneration }))
		lostGeneration := getGeneration()
		s.rollBackShard(source, 1, 0)
		require.True(t, s.runUntil(time.Minute, func() bool { return s.findLeader(1) != nil }))

		encodeSpan := func(stepCount world.Step) []byte {
			return world.AppendRecord(nil, &world.Record{
				AgentStep: world.AgentStep{Agent: 1, Step: lastStep}, IdleStepCount: stepCount,
				Idle: world.IdlePeriod{SourceStep: lastStep - 1, LastStep: lastStep + stepCount - 1},
			})
		}
		span := encodeSpan(2)
		checkRefusal := func(generation uint64, recordsOfBatches ...[]byte) error {
			leader, save := s.findLeader(1), &pb.SaveRecords{}
			for _, records := range recordsOfBatches {
				batch := &pb.RecordBatch{RunUid: firstRunUID, Generation: generation, Records: records}
				save.Batches = append(save.Batches, batch)
			}
			command := &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: save}}
			refusal := leader.machine.ValidateCommand(command)
			require.ErrorContains(t, refusal, "above last_step")
			return leader.findUnexpectedRefusal(command, refusal)
		}
		require.NoError(t, checkRefusal(lostGeneration, span))
		require.ErrorContains(t, checkRefusal(lostGeneration, span, span[:1]), "malformed")
		require.Error(t, checkRefusal(lostGeneration, encodeSpan(3)), "no extension reached that step")
		require.Error(t, checkRefusal(keptGeneration, span))
		require.Error(t, checkRefusal(lostGeneration+1, span), "that generation was never opened")
	})
	require.NoError(t, err)
}
