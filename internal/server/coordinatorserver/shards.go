package coordinatorserver

import (
	"context"
	"log/slog"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/routing"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/server/reuse"
	"outstep/internal/world"
)

// minLoggedFailureCount exceeds the failures that an ordinary failover causes.
const minLoggedFailureCount = 64

var stepBufferPool = sync.Pool{New: func() any { return new([]coordinator.SavedStep) }}

// decodeSteps returns a buffer of stepBufferPool.
func decodeSteps(response *pb.FollowResponse) (steps *[]coordinator.SavedStep, err error) {
	steps = stepBufferPool.Get().(*[]coordinator.SavedStep)
	*steps, err = coordinator.AppendSteps((*steps)[:0], response.GetRecords())
	return steps, err
}

// proposeCommand proposes to shard 0 within the driver's term. A failure leaves the outcome
// unknown, so it stops the driver. onApplied must not block.
func (driver *driver) proposeCommand(command *pb.Command, onApplied func()) {
	data, err := proto.Marshal(command)
	if err != nil {
		driver.stop(err)
	}
	if driver.ctx.Err() != nil {
		return
	}
	driver.group.Propose(driver.term, data, func(err error) {
		if err != nil {
			driver.stop(err)
		} else {
			onApplied()
		}
	})
}

// applyCommand is proposeCommand for goroutines other than the loop's. ctx must end with the driver.
func (driver *driver) applyCommand(ctx context.Context, command *pb.Command) error {
	applied := make(chan struct{})
	driver.proposeCommand(command, func() { close(applied) })
	if !contexts.Receive(ctx, applied) {
		return errNotCoordinator
	}
	return nil
}

func (driver *driver) startOperation(operation coordinator.Operation) {
	ctx, cancel := context.WithCancel(driver.ctx)
	driver.operations[operation.ID] = cancel
	go func() {
		if !contexts.Sleep(ctx, drawRetryDelay(operation.FailureCount)) {
			return
		}
		result := driver.performOperation(ctx, operation)
		switch code, count := status.Code(result.Err), uint(operation.FailureCount); {
		case code == codes.NotFound || code == codes.FailedPrecondition:
			result.Err = coordinator.ErrAbsent
		case code != codes.OK && count >= minLoggedFailureCount && bits.OnesCount(count) == 1:
			slog.Warn("requests to a shard keep failing; retrying", "shard", operation.Shard, "error", result.Err)
		}
		postAction := driver.postPriorityAction
		if operation.Kind == coordinator.Follow { // Its end must not overtake its steps.
			postAction = driver.postAction
		}
		postAction(func() {
			driver.endOperation(operation.ID)
			driver.core.Handle(driver.now, result)
		})
	}()
}

// drawRetryDelay returns 0 for the first attempt and the first retry.
func drawRetryDelay(failureCount int) (delay time.Duration) {
	backoff := routing.NewRequestBackoff()
	for range min(failureCount, minLoggedFailureCount) - 1 {
		delay = backoff.TakeDelay()
	}
	return delay
}

func (driver *driver) endOperation(id coordinator.OperationID) {
	if cancel := driver.operations[id]; cancel != nil {
		cancel()
		delete(driver.operations, id)
	}
}

func (driver *driver) performOperation(
	ctx context.Context, request coordinator.Operation,
) (result coordinator.OperationEnded) {
	defer catchPanic(request.Run, &result.Err)
	result.Operation = request.ID
	switch request.Kind {
	case coordinator.ReadIDs:
		result.IDs, result.Err = driver.standbys.getAgentIDs(ctx, request.Run)
	case coordinator.ReadLineage:
		result.Progress, result.Err = driver.cluster.GetShardLineage(ctx, request.Shard, request.Run)
	case coordinator.Propose:
		result.Err = driver.cluster.Propose(ctx, request.Shard, request.Command)
	case coordinator.Follow:
		result.Err = driver.followShard(ctx, request)
	case coordinator.LookUp:
		result.Lookups, result.Err = reuse.LookUp(ctx, driver.cluster, request.Batch)
		if result.Err == nil {
			result.Lookups, result.Err = reuse.MatchInputs(ctx, driver.cluster, request.Batch, result.Lookups)
		}
	case coordinator.ReadInput:
		read := request.Input
		result.Input, result.Err = driver.cluster.ReadKeptInput(ctx, request.Entry, read.Agent, read.PrefersAgent)
	case coordinator.ReadInputs:
		result.Inputs, result.Err = driver.cluster.ReadInputs(ctx, request.InputsRequest)
	case coordinator.UpdateRegion:
		result.Report, result.Err = driver.updateRegion(ctx, request)
	case coordinator.Load:
		result.Mirror, result.Err = driver.loadRun(ctx, request)
	}
	return result
}

func (driver *driver) updateRegion(ctx context.Context, request coordinator.Operation) (*pb.RegionReport, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinator.RegionTimeout)
	defer cancel()
	report, err := driver.cluster.UpdateRegion(ctx, request.Node, request.Update)
	if err != nil {
		return nil, err
	}
	return report, scoreboard.ValidateNeighborLists(report, len(request.IDs))
}

func (driver *driver) loadRun(ctx context.Context, request coordinator.Operation) (_ *coordinator.Mirror, err error) {
	generation := request.Mirror.Generation
	mirror := driver.standbys.takeMirror(ctx, request.Run, generation)
	if mirror == nil {
		feeder := startFeeder(ctx, request.Run, request.Mirror, driver.cluster.FollowShard, nil)
		mirror, err = feeder.takeMirror(ctx, generation)
		if err != nil {
			return nil, err
		}
	}
	if err := readMirrorInputs(mirror, request, func(request *pb.ReadInputsRequest) (*pb.ExternalInputList, error) {
		return driver.cluster.ReadInputs(ctx, request)
	}); err != nil {
		return nil, err
	}
	return mirror, mirror.Finish(request)
}

func newFollowRequest(shard int, uid world.RunUID, firstStep world.Step) *pb.FollowRequest {
	return &pb.FollowRequest{Run: &pb.ShardRun{Shard: int32(shard), RunUid: uint64(uid)}, FirstStep: int32(firstStep)}
}

func (driver *driver) followShard(ctx context.Context, operation coordinator.Operation) error {
	request := newFollowRequest(operation.Shard, operation.Run, operation.FirstStep)
	request.KnownClocks = operation.KnownClocks
	returnTime := time.Now()
	return driver.cluster.FollowShard(ctx, request, func(response *pb.FollowResponse) error {
		// Only a feed that has waited for its response pauses, so pauses cannot make it fall behind.
		hasWaited := time.Since(returnTime) >= minMessageInterval
		steps, err := decodeSteps(response)
		if err != nil {
			return err
		}
		followedSteps.Add(float64(len(*steps)))
		event := coordinator.StepsReceived{
			Operation: operation.ID, Steps: *steps, Progress: response.GetProgress(),
			Release: func() { stepBufferPool.Put(steps) },
		}
		if len(response.GetRecords()) <= maxSmallFeedBytes {
			driver.postSmallAction(func() { driver.core.Handle(driver.now, event) })
		} else {
			driver.postEvent(event)
		}
		if hasWaited {
			time.Sleep(time.Duration(driver.reportInterval.Load()) / feedBatchesPerReportInterval)
		}
		returnTime = time.Now()
		return nil
	})
}
