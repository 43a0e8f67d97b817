package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// No other input can be read in a run with births, so a step that all agents wait for would never get a witness.
func TestLoadKeepsTheReplayInputOfARemovedAgent(t *testing.T) {
	for _, maxAgents := range []int32{0, 100} {
		spec, _ := buildRow(1, 1000, &pb.Model{})
		spec.MaxAgents = maxAgents
		state := world.State{Public: &world.Value{}}
		config := scoreboard.Config{Rules: spec.GetRules(), LastStep: 1000}
		if spec.HasBirths() {
			config.IDs = []string{"ada"}
		}
		board := scoreboard.New(config, []world.State{state})
		board.Advance(0, state)
		ledger := &pb.Ledger{KeptInput: &pb.KeptInput{Agent: 50, Step: 1}}
		run := newFixture(t, 1).AddRun(&pb.Run{Uid: 1, Spec: spec, Ledger: ledger})
		run.Load(board)
		require.Equal(t, spec.HasBirths(), run.exportKeptInput() != nil)
		require.Equal(t, spec.HasBirths(), len(run.agents) > 50)
	}
}
