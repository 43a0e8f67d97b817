package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkSimulate measures the scoreboard and dispatcher together, with the
// simulated workers and the initial load, at 20,000 slots.
func BenchmarkSimulate(b *testing.B) {
	for _, town := range [][]string{
		{"agents.generate.count=20000", "steps=100", "world={width: 2e5, height: 2e5}", "model.stub.venues=1000"},
		{
			"agents.generate.count=1000000", "steps=5", "world={width: 1414e3, height: 1414e3}",
			"model.stub.venues=50000",
		},
	} {
		b.Run(town[0], func(b *testing.B) {
			trace, config := loadTown(b, town...)
			config.SlotCount = 20_000
			callCount := int64(0)
			for b.Loop() {
				outcome, err := Simulate(b.Context(), trace, config)
				require.NoError(b, err)
				callCount += outcome.CallCount
			}
			b.ReportMetric(float64(b.Elapsed())/float64(callCount), "ns/step")
		})
	}
}
