package lockstep_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// newDeltaHistory has agents that call at steps 1, 10 and 19, and append to a private value of privateBytes.
// Its values are as stored.
func newDeltaHistory(t testing.TB, agentCount, privateBytes int) *history {
	config := lockstep.Config{Rules: world.Rules{Width: int64(agentCount), Height: 1}}
	config.Model = func(_ context.Context, _ world.AgentIndex, request *world.Request) (lockstep.Result, error) {
		return lockstep.Result{
			Position: request.Agent.Position, Private: fmt.Appendf(nil, "%s%d", request.Agent.Private, request.Step),
			Idle: world.IdlePeriod{SourceStep: request.Step, LastStep: request.Step + 8},
		}, nil
	}
	agents, private := make([]world.Agent, agentCount), bytes.Repeat([]byte("1"), privateBytes)
	for index := range agents {
		id := fmt.Sprintf("%04d", index)
		agents[index] = world.Agent{ID: id, Position: world.Position{X: int32(index)}, Private: private}
	}
	saved := runLockstep(t, config, agents, 27)
	for step := len(saved.steps) - 1; step > 0; step-- {
		for index := range agents {
			record, base := &saved.steps[step][index], saved.steps[step-1][index].Private
			if value := record.Private.Bytes; !record.IsSpan() {
				difference, _ := delta.Append(nil, base.Bytes, value, world.ComputeDigest(value), math.MaxInt)
				record.PrivateDelta = world.Delta{Bytes: difference, BaseStep: base.Step}
			}
			record.Private.Bytes = nil
		}
	}
	return saved
}

func TestVerifierAppliesDeltasAndNamesAWrongOne(t *testing.T) {
	require.NoError(t, verifyHistory(t, newDeltaHistory(t, 3, 2000)))

	saved := newDeltaHistory(t, 3, 2000)
	saved.steps[19][1].PrivateDelta.BaseStep = 1
	require.ErrorContains(t, verifyHistory(t, saved), `"0001" step 19: refers to the private value of step 1`)

	saved.steps[10][2].PrivateDelta.Bytes = saved.steps[19][2].PrivateDelta.Bytes
	require.ErrorContains(t, verifyHistory(t, saved), `"0002" step 10: the stored difference does not apply`)

	saved.steps[10][0].PrivateDelta.Bytes = saved.steps[1][0].PrivateDelta.Bytes
	require.ErrorContains(t, verifyHistory(t, saved), `"0000" step 10: private differs at byte 2001`)
}

func BenchmarkVerifierWithIdleStepsAndDeltas(b *testing.B) {
	for _, privateBytes := range []int{2000, 200_000} {
		b.Run(fmt.Sprint("private=", privateBytes), func(b *testing.B) {
			measureVerifier(b, newDeltaHistory(b, 2000, privateBytes))
		})
	}
}
