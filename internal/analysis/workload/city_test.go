package workload_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub"
	"outstep/internal/analysis/workload"
	"outstep/internal/cli/scenario"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/referencerun"
)

func TestGeneratedCityEqualsAVerifiedLockstepRun(t *testing.T) {
	for _, lookahead := range []int32{1, 2, 4, 8, 32} {
		t.Run(fmt.Sprint(lookahead), func(t *testing.T) {
			spec, agents := referencerun.NewSmallCity(lookahead)
			config, err := stub.NewReference("city", spec)
			require.NoError(t, err)
			for index := range lookahead / 8 * spec.Steps { // These wake agents, and some go to all.
				var input world.ExternalInput
				input.Step, input.Index = world.Step(1+index*7%spec.Steps), index
				if index%50 != 9 {
					input.Agent = agents[int(index)*13%len(agents)].ID
				}
				config.Inputs = append(config.Inputs, input)
			}
			snapshot := referencerun.NewSnapshot(config, 0, agents)
			verifier := lockstep.NewVerifier(config, lockstep.ListIDs(agents))
			recorder, counts := workload.NewRecorder(config.Rules, 0, len(agents)), map[string]int{}
			walkingRules := config.Rules
			walkingRules.Lookahead = 0
			for records := snapshot.BuildInitialRecords(); snapshot.Step <= world.Step(spec.Steps); {
				for _, record := range records {
					require.NoError(t, verifier.AddRecord(t.Context(), &record))
					require.NoError(t, recorder.AddRecord(&record))
					require.NoError(t, config.Rules.CheckPath(record.Position, &record.Idle))
					room, _, counters := record.Attributes.Split()
					for feature, isUsed := range map[string]bool{
						"travel":  walkingRules.CheckPath(record.Position, &record.Idle) != nil,
						"backlog": record.InboxBacklog.Step > 0, "counters": len(counters) > 0,
						"absence": record.Idle.Wake == world.WakeOnMessage, "room": len(room) > 0,
					} {
						if isUsed {
							counts[feature]++
						}
					}
				}
				snapshot, records, err = snapshot.ComputeNext(t.Context())
				require.NoError(t, err)
			}
			require.Len(t, counts, 5)
			generated, err := workload.GenerateTrace(spec, agents, config.Inputs...)
			require.NoError(t, err)
			for index, frame := range recorder.GetTrace().Frames {
				frame.LatencyMicroseconds = generated.Frames[index].LatencyMicroseconds
				require.Equal(t, frame, generated.Frames[index])
			}
		})
	}
}

// The scenarios were fixed before any scheduler ran on them. A change here invalidates every published figure.
func TestCitiesKeepTheirSteps(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, test := range []struct{ name, steps, expectedDigest string }{
		{"city", "288", "df6c00863c5c8835"},
		{"scale/follows", "2", "289d49e1bde6f1ae"},
		{"scale/million-messages", "6", "edb2661e4c900ad9"},
	} {
		t.Run(test.name, func(t *testing.T) {
			loaded, err := scenario.Load("../../../examples/"+test.name+".yaml", "steps="+test.steps)
			require.NoError(t, err)
			generator, err := workload.NewGenerator(loaded.Spec, loaded.Agents)
			require.NoError(t, err)
			digest := xxhash.New()
			for frame := range generator.GenerateFrames() {
				require.NoError(t, binary.Write(digest, binary.LittleEndian, frame.Positions))
				require.NoError(t, binary.Write(digest, binary.LittleEndian, frame.LatencyMicroseconds))
				for _, effects := range frame.Effects {
					fmt.Fprintf(digest, "%d %x %x,", effects.Agent, effects.Attributes, effects.Send)
				}
			}
			require.Equal(t, test.expectedDigest, fmt.Sprintf("%016x", digest.Sum64()))
		})
	}
}
