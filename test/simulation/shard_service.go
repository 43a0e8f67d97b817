package simulation

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// This file does what package shardserver does around a store, with the same timeouts.

const (
	maxAcknowledgmentDelay = 250 * time.Millisecond
	reopenTimeout          = time.Second
	reopenPollInterval     = 20 * time.Millisecond
	feedHeartbeatInterval  = 500 * time.Millisecond
)

func encodeCommand(command *pb.Command) []byte {
	return must(proto.MarshalOptions{Deterministic: true}.Marshal(command))
}

func isAbsent(err error) bool {
	return errors.Is(err, store.ErrRunNotFound) || errors.Is(err, store.ErrNotSaved)
}

func (r *replica) serveProposal(term uint64, command *pb.Command, respond func(error)) {
	if !r.status.IsLeading {
		respond(errUnavailable)
		return
	}
	err := r.machine.ValidateCommand(command)
	if err != nil && r.hasLostGeneration(command) {
		respond(err)
		return
	}
	check(err)
	r.propose(term, encodeCommand(command), respond)
}

// hasLostGeneration reports whether a rollback has removed a batch's generation from the shard. The shard may then
// lack an extension, and refuses a span past its last step until the coordinator's feed shows the rollback.
func (r *replica) hasLostGeneration(command *pb.Command) bool {
	return slices.ContainsFunc(command.GetSaveRecords().GetBatches(), func(batch *pb.RecordBatch) bool {
		run := r.history[r.shard].runs[world.RunUID(batch.RunUid)]
		return run != nil && run.generation != batch.Generation &&
			r.openTimes[batch.Generation] <= r.partialRollbackTimes[r.shard]
	})
}

// serveSave acknowledges batches under the rule of store.CheckSave. It waits until deadline for a sealed run.
func (r *replica) serveSave(term uint64, batches []*pb.RecordBatch, deadline time.Duration, respond func(error)) {
	checkBatches := func() (err error) {
		for _, batch := range batches {
			err = errors.Join(err, r.machine.CheckSave(world.RunUID(batch.RunUid), batch.Generation))
		}
		return err
	}
	if !r.status.IsLeading || r.status.Term != term {
		respond(errUnavailable)
	} else if err := checkBatches(); errors.Is(err, store.ErrSealed) && r.now < deadline {
		r.runLater(reopenPollInterval, func() { r.serveSave(term, batches, deadline, respond) })
	} else if err != nil {
		respond(err)
	} else {
		r.serveProposal(term, buildSaveCommand(batches...), func(err error) {
			r.runLater(r.drawDuration(0, maxAcknowledgmentDelay), func() { respond(errors.Join(err, checkBatches())) })
		})
	}
}

func buildSaveCommand(batches ...*pb.RecordBatch) *pb.Command {
	return &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{Batches: batches}}}
}

// feed is the server's side of a Follow stream. Store.FollowRun blocks, so it runs as a
// coroutine that is resumed only when the run has changed and a response is certain.
type feed struct {
	*socket
	uid       world.RunUID
	onMessage func(*pb.FollowResponse, error)
	getNext   func() (*pb.FollowResponse, error, bool)
	stop      func()
	// progress is that of the latest response that had one.
	progress *pb.Progress
}

// serveFollow calls onMessage in the client's process, last with an error.
func (r *replica) serveFollow(end *socket, request coordinator.Operation, onMessage func(*pb.FollowResponse, error)) {
	r.requestRead(func(err error) {
		if err != nil || !r.status.IsServing {
			end.close()
			return
		}
		f := &feed{socket: end, uid: request.Run, onMessage: onMessage}
		f.getNext, f.stop = iter.Pull2(func(yield func(*pb.FollowResponse, error) bool) {
			send := func(response *pb.FollowResponse) error {
				if !yield(response, nil) {
					return context.Canceled
				}
				return nil
			}
			err := r.machine.FollowRun(context.Background(), f.uid, request.FirstStep, request.KnownClocks, send)
			if !errors.Is(err, context.Canceled) {
				yield(nil, err)
			}
		})
		r.machine.feeds = append(r.machine.feeds, f)
		for f.progress == nil && !f.isClosed {
			f.sendNextResponse()
		}
		r.repeat(feedHeartbeatInterval, func() bool {
			if heartbeat := (&pb.FollowResponse{Progress: f.progress}); r.isRunning() {
				f.send(func() { onMessage(heartbeat, nil) })
			}
			return !f.isClosed
		})
	})
}

func (f *feed) sendNextResponse() {
	response, err, _ := f.getNext()
	f.progress = response.GetProgress()
	f.send(func() { f.onMessage(response, err) })
	if err != nil {
		f.close()
	}
}

func (m *machine) updateFeeds() {
	m.feeds = slices.DeleteFunc(m.feeds, func(f *feed) bool {
		if f.isClosed {
			f.stop()
			return true
		}
		progress, err := m.GetProgress(f.uid)
		if err != nil || progress.SavedSteps != f.progress.SavedSteps ||
			progress.GetOpening() != f.progress.GetOpening() || progress.Sealed != f.progress.Sealed {
			f.sendNextResponse()
		}
		return false
	})
}
