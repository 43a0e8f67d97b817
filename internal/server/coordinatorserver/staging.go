package coordinatorserver

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/schedule/coordinator"
)

// measurementPollInterval applies only until a new coordinator has queried the servers for the first time.
const measurementPollInterval = 10 * time.Millisecond

// stagingSpace compares what the current uploads have staged with the free disk space. It is safe for concurrent use.
type stagingSpace struct {
	measurement atomic.Pointer[coordinator.DisksMeasured]
	// stagedBytes is indexed by shard.
	stagedBytes []atomic.Int64
}

// stagingReservation is one upload's part of stagingSpace.stagedBytes.
type stagingReservation struct {
	space       *stagingSpace
	stagedBytes []atomic.Int64
}

func (space *stagingSpace) newReservation() stagingReservation {
	return stagingReservation{space, make([]atomic.Int64, len(space.stagedBytes))}
}

// reserveBytes adds byteCount to the reservation, and returns a refusal if the disks of shard lack the space.
func (reservation stagingReservation) reserveBytes(ctx context.Context, shard int, byteCount int64) error {
	space := reservation.space
	reservation.stagedBytes[shard].Add(byteCount)
	space.stagedBytes[shard].Add(byteCount)
	for space.measurement.Load() == nil {
		if !contexts.Sleep(ctx, measurementPollInterval) {
			return errNotCoordinator
		}
	}
	getStagedBytes := func(shard int) uint64 { return uint64(space.stagedBytes[shard].Load()) }
	if reason := space.measurement.Load().FindStagingShortage(shard, getStagedBytes); reason != "" {
		return status.Error(codes.FailedPrecondition, reason)
	}
	return nil
}

// releaseBytes must follow the last call of reserveBytes.
func (reservation stagingReservation) releaseBytes() {
	for shard := range reservation.stagedBytes {
		reservation.space.stagedBytes[shard].Add(-reservation.stagedBytes[shard].Swap(0))
	}
}
