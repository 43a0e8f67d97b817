package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func (f *fixture) measureDisks(freeBytes uint64) {
	f.handleEvents(DisksMeasured{
		Routing:  &pb.Routing{Shards: []*pb.ShardRoute{{Replicas: []uint64{1}}}},
		Statuses: map[uint64]*pb.NodeStatus{1: {FreeDiskBytes: freeBytes, TotalDiskBytes: 100 << 30}},
	})
	f.echoBarrier(1)
}

func newFixtureWithFullDisks(t *testing.T) *fixture {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.measureDisks(1 << 20)
	require.Equal(t, paused, f.entry.State)
	return f
}

func TestAPauseForDiskSpaceEndsByItselfAlsoAfterAFailover(t *testing.T) {
	f := newFixtureWithFullDisks(t)
	f.startCore()
	f.openSession(1)
	f.measureDisks(pb.MaxDiskReserve)
	require.Equal(t, paused, f.entry.State, "within the margin")
	require.Empty(t, f.sent.Tasks)
	f.measureDisks(2 * pb.MaxDiskReserve)
	require.Equal(t, running, f.entry.State)
	require.Empty(t, f.entry.Reason)
	require.NotEmpty(t, f.sent.Tasks)
}

func TestDiskSpaceEndsNoRequestedPause(t *testing.T) {
	f := newFixtureWithFullDisks(t)
	f.requestState(paused)
	require.NoError(t, f.takeReply().Err)
	f.measureDisks(2 * pb.MaxDiskReserve)
	require.Equal(t, paused, f.entry.State)
}

func TestDiskSpacePassesNoPauseStep(t *testing.T) {
	f := newFixtureWithFullDisks(t)
	f.entry.PauseStep, f.shards[0].clock, f.shards[1].clock = 1, 1, 1
	f.startCore()
	f.openSession(1)
	f.measureDisks(2 * pb.MaxDiskReserve)
	require.Equal(t, paused, f.entry.State)
	require.Contains(t, f.entry.Reason, pauseStepReasonPrefix)
	require.Empty(t, f.sent.Tasks)
}
