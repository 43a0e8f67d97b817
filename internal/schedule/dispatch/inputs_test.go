package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestStepBetweenTheTwoCapsWaitsUntilCallsAreAllowed(t *testing.T) {
	fixture := newFixture(t, 2)
	run := fixture.addIsolatedAgents(2, &pb.Model{})
	run.SetStepCaps(1, 5)
	fixture.saveSteps(fixture.takeStarts(time.Second)...)
	require.Empty(t, fixture.takeStarts(time.Second))
	run.SetStepCaps(2, 2)
	require.Len(t, fixture.takeStarts(time.Second), 2)
}
