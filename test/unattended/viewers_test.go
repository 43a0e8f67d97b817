//go:build linux

package unattended

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/cli/client"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// viewer follows the positions within a box. Its slices have an element for each step from 1.
type viewer struct {
	low, high    world.Position
	digests      []uint64
	arrivalTimes []time.Time
}

type viewerGroup struct {
	*job
	token   string
	checker eventChecker
	group   sync.WaitGroup
}

// newViewers gives each viewer a fortieth of the world's area.
func newViewers(job *job) *viewerGroup {
	viewers := &viewerGroup{job: job, token: job.createToken("read")}
	worldSize := int32(job.config.Scenario.Spec.Width)
	for boxSize := worldSize * 16 / 100; len(viewers.checker.viewers) < *viewerCount; {
		low := world.Position{X: rand.N(worldSize - boxSize), Y: rand.N(worldSize - boxSize)}
		viewers.checker.viewers = append(viewers.checker.viewers,
			&viewer{low: low, high: world.Position{X: low.X + boxSize, Y: low.Y + boxSize}})
	}
	return viewers
}

func (viewers *viewerGroup) start(run *api.RunStatus) {
	for index, viewer := range viewers.checker.viewers {
		connection, position := viewers.connectClient(viewers.token, index), &client.StreamPosition{NextStep: 1}
		box := fmt.Sprintf("%d,%d,%d,%d", viewer.low.X, viewer.low.Y, viewer.high.X, viewer.high.Y)
		viewers.group.Go(func() {
			assert.NoError(viewers.b, connection.FollowSteps(viewers.b.Context(), run, position,
				url.Values{"fields": {"id,x,y"}, "box": {box}}, viewer.addEvent))
		})
	}
}

func (viewer *viewer) addEvent(step world.Step, records []byte) error {
	if int(step) != len(viewer.digests)+1 {
		return fmt.Errorf("step %d follows step %d", step, len(viewer.digests))
	}
	viewer.digests = append(viewer.digests, xxhash.Sum64(records))
	viewer.arrivalTimes = append(viewer.arrivalTimes, time.Now())
	return nil
}

// finish waits for the end of the streams, and returns the delay of each event.
func (viewers *viewerGroup) finish(completionTimes []time.Time) (delays []time.Duration) {
	viewers.group.Wait()
	for _, viewer := range viewers.checker.viewers {
		require.Len(viewers.b, viewer.arrivalTimes, len(completionTimes))
		for index, arrivalTime := range viewer.arrivalTimes {
			delays = append(delays, arrivalTime.Sub(completionTimes[index]))
		}
	}
	return delays
}

// eventChecker compares the events with the run's records, which it takes in the order of step and id.
type eventChecker struct {
	viewers []*viewer
	step    world.Step
	// These have an element for each record of step so far.
	positions []world.Position
	objects   []string
}

func (checker *eventChecker) addRecord(record *world.Record) (err error) {
	if record.Step != checker.step {
		err, checker.step = checker.finishStep(), record.Step
	}
	checker.positions = append(checker.positions, record.Position)
	checker.objects = append(checker.objects,
		fmt.Sprintf(`{"id":%q,"x":%d,"y":%d}`, record.ID, record.Position.X, record.Position.Y))
	return err
}

func (checker *eventChecker) finishStep() error {
	positions, objects := checker.positions, checker.objects
	if checker.positions, checker.objects = nil, nil; len(positions) == 0 {
		return nil
	}
	return lockstep.ForEachAgent(len(checker.viewers), 0, func(buffer *[]byte, index world.AgentIndex) error {
		viewer, expected := checker.viewers[index], append((*buffer)[:0], '[')
		for rank, position := range positions {
			if viewer.low.X <= position.X && position.X <= viewer.high.X &&
				viewer.low.Y <= position.Y && position.Y <= viewer.high.Y {
				if len(expected) > 1 {
					expected = append(expected, ',')
				}
				expected = append(expected, objects[rank]...)
			}
		}
		if *buffer = append(expected, ']'); xxhash.Sum64(*buffer) != viewer.digests[checker.step-1] {
			return fmt.Errorf("the event of viewer %d for step %d differs from the records", index, checker.step)
		}
		return nil
	})
}

func TestTheCheckerRequiresEachEventToHaveTheRecordsInItsBox(t *testing.T) {
	checkEvent := func(event string) error {
		followed := &viewer{high: world.Position{X: 5, Y: 5}}
		require.Error(t, followed.addEvent(2, nil))
		require.NoError(t, followed.addEvent(1, []byte(event)))
		checker := eventChecker{viewers: []*viewer{followed}}
		for index, id := range []string{"a", "b", "c"} {
			require.NoError(t, checker.addRecord(&world.Record{
				AgentStep: world.AgentStep{Step: 1}, ID: []byte(id), Position: world.Position{X: int32(4 + index)},
			}))
		}
		return checker.finishStep()
	}
	require.NoError(t, checkEvent(`[{"id":"a","x":4,"y":0},{"id":"b","x":5,"y":0}]`))
	require.Error(t, checkEvent(`[{"id":"a","x":4,"y":0}]`))
}
