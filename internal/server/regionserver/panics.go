package regionserver

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"outstep/internal/forkjoin"
	"outstep/internal/pb"
)

// A region checks the range of each number of an update, but relies on the histories being legal ones. An update that
// breaks that would reach several servers at once, which may be a shard's majority. A region shares no state, and the
// coordinator needs none of it, so a panic ends only the region.

var errRegionPanicked = errors.New("the region has panicked; the server's log has the cause")

func (hosted *hostedRegion) applyUpdate(update *pb.RegionUpdate) (report *pb.RegionReport, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a region has panicked", "cause", cause, "stack", string(debug.Stack()))
			report, err = nil, errRegionPanicked
		}
	}()
	return hosted.region.ApplyUpdate(update)
}

// runTasks is forkjoin.Run, but repeats the panic of any task on the calling goroutine.
func runTasks(taskCount int, runTask func(index int)) {
	var failure atomic.Pointer[string]
	forkjoin.Run(taskCount, func(index int) {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
			}
		}()
		runTask(index)
	})
	if cause := failure.Load(); cause != nil {
		panic(*cause)
	}
}
