package coordinatorserver

import (
	"context"
	"errors"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// mirrorQueueLength lets the streams continue while the scoreboard is being built.
const mirrorQueueLength = 128

// standbyTimeout is the longest wait for the next step of a standby, whose replica may be partitioned.
const standbyTimeout = time.Second

var errStaleStandby = errors.New("a feed does not report the new generation")

type followFunc func(context.Context, *pb.FollowRequest, func(*pb.FollowResponse) error) error

// mirrorFeeder feeds one coordinator.Mirror on its own goroutine, until it is taken or a stream fails.
type mirrorFeeder struct {
	ctx  context.Context
	stop context.CancelCauseFunc
	// lastStep is that of the Mirror's spec.
	lastStep int32
	// standby is nil in a load.
	standby *standbySource
	// takeMirror sends the generation that the Mirror must reach.
	generation chan uint64
	caughtUp   chan *coordinator.Mirror
}

type feedMessage struct {
	shard    int
	steps    *[]coordinator.SavedStep
	response *pb.FollowResponse
}

func startFeeder(
	ctx context.Context, uid world.RunUID, config coordinator.MirrorConfig, follow followFunc, standby *standbySource,
) *mirrorFeeder {
	feeder := &mirrorFeeder{generation: make(chan uint64, 1), caughtUp: make(chan *coordinator.Mirror)}
	feeder.lastStep, feeder.standby = config.Spec.GetSteps(), standby
	feeder.ctx, feeder.stop = context.WithCancelCause(ctx)
	go func() { feeder.stop(feeder.feedMirror(uid, config, follow)) }()
	return feeder
}

func (feeder *mirrorFeeder) feedMirror(
	uid world.RunUID, config coordinator.MirrorConfig, follow followFunc,
) (err error) {
	defer catchPanic(uid, &err)
	mirror, messages := coordinator.NewMirror(config), make(chan feedMessage, mirrorQueueLength)
	for shard := range config.ShardCount {
		request := newFollowRequest(shard, uid, mirror.GetFirstStep())
		go func() {
			feeder.stop(follow(feeder.ctx, request, func(response *pb.FollowResponse) error {
				steps, err := decodeSteps(response)
				if err != nil {
					return err
				}
				return sendValue(feeder.ctx, messages, feedMessage{shard, steps, response})
			}))
		}()
	}
	for generation, advanceTime := uint64(0), time.Now(); feeder.ctx.Err() == nil; {
		select {
		case message := <-messages:
			mirror.AddCarriedKeys(message.response.GetCarriedKeys())
			if err := mirror.ApplySteps(message.shard, *message.steps, message.response.GetProgress()); err != nil {
				return err
			}
			if len(*message.steps) > 0 {
				advanceTime = time.Now()
			}
			stepBufferPool.Put(message.steps)
		case generation = <-feeder.generation:
			advanceTime = time.Now()
		case <-feeder.ctx.Done():
		}
		switch {
		case generation == 0:
			feeder.standby.readInputs(uid, mirror)
		case mirror.IsCaughtUp(generation):
			return sendValue(feeder.ctx, feeder.caughtUp, mirror)
		case config.Generation == 0 && time.Since(advanceTime) > standbyTimeout:
			return errStaleStandby
		}
	}
	return nil
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// takeMirror returns the Mirror once it has caught up with generation. It ends the feeder.
func (feeder *mirrorFeeder) takeMirror(ctx context.Context, generation uint64) (*coordinator.Mirror, error) {
	defer feeder.stop(nil)
	feeder.generation <- generation
	select {
	case mirror := <-feeder.caughtUp:
		return mirror, nil
	case <-feeder.ctx.Done():
		return nil, context.Cause(feeder.ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
