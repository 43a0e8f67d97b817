package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackpressureDefersTasksAndRechecks(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.addIsolatedAgents(10, nil)
	running := fixture.takeStarts(0)[0]
	fixture.failOver()
	fixture.addWorker(1, 10, running)
	fixture.SetBackpressure(1, true)
	require.Empty(t, fixture.takeStarts(time.Second))
	require.Empty(t, fixture.rechecks)
	fixture.SetBackpressure(1, false)
	require.Len(t, fixture.takeStarts(time.Second), 9)
	require.Len(t, fixture.rechecks, 1)
}
