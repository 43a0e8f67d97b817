package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
)

// Every estimate must expire, also one that rests on a single slow response.
func TestNoHistoryOfFaultsKeepsAHealthyEndpointIdle(t *testing.T) {
	outcomes := []pb.Outcome{
		pb.Outcome_OUTCOME_SUCCEEDED, pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_FAILED,
		pb.Outcome_OUTCOME_UNREACHABLE, pb.Outcome_OUTCOME_CANCELED,
	}
	latencies := []time.Duration{time.Millisecond, 5 * time.Second, time.Minute}
	rapid.Check(t, func(property *rapid.T) {
		service := newService(rapid.IntRange(1, 24).Draw(property, "slot_count"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(property, "seed"), 0))
		for range 3 {
			faultShare := rapid.SampledFrom([]float64{0, 0.1, 0.5, 1}).Draw(property, "fault_share")
			service.respond = func(started *call) (time.Duration, *pb.CallReport) {
				if random.Float64() >= faultShare {
					return respondInASecond(started)
				}
				latency := latencies[random.IntN(len(latencies))]
				return latency, &pb.CallReport{Outcome: outcomes[random.IntN(len(outcomes))]}
			}
			service.serveCalls(time.Minute)
		}
		service.respond = respondInASecond
		service.serveCalls(5 * time.Minute)
		require.Greater(property, service.serveCalls(time.Minute), 51*service.slotCount, "%+v", service.controller)
	})
}
