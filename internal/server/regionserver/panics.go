package regionserver

import (
	"errors"
	"log/slog"
	"runtime/debug"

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
