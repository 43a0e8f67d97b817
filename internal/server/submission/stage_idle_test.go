package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestAnInitialIdlePeriodMustBeLegal(t *testing.T) {
	spec := &pb.RunSpec{FirstStep: 7, Width: 10, Height: 1, MaxSpeed: 1}
	for message, initial := range map[string]*pb.InitialAgent{
		"idle_steps":              {IdleSteps: world.MaxIdleSteps + 1},
		"malformed":               {IdleSteps: 1, IdlePath: []byte{0x80}},
		"move 2 of the idle path": {IdleSteps: 2, IdlePath: []byte{2, 0, 4, 0}},
		"move 1 of the idle path": {IdleSteps: 1, IdlePath: []byte{0, 2}},
		"2 moves for 1 steps":     {IdleSteps: 1, IdlePath: make([]byte, 4)},
	} {
		initial.Id = "a"
		_, err := convertAgent(spec, initial, "")
		require.ErrorContains(t, err, message)
	}
}
