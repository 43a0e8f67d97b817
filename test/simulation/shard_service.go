package simulation

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/storage/datadir"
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
	if err := r.machine.ValidateCommand(command); err != nil {
		if !errors.Is(err, datadir.ErrCorrupt) || !r.mayLackKey() {
			check(r.findUnexpectedRefusal(command, err))
		}
		respond(err)
		return
	}
	r.propose(term, encodeCommand(command), respond)
}

// findUnexpectedRefusal returns nil if each refused batch of command has a span past the shard's last step, and a
// generation that the shard lost in a rollback. It may have lost an extension too, which the coordinator learns later.
func (r *replica) findUnexpectedRefusal(command *pb.Command, refusal error) error {
	for _, batch := range command.GetSaveRecords().GetBatches() {
		save := &pb.SaveRecords{Batches: []*pb.RecordBatch{batch}}
		err := r.machine.ValidateCommand(&pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: save}})
		if err == nil {
			continue
		}
		run, openTime := r.history[r.shard].runs[world.RunUID(batch.RunUid)], r.openTimes[batch.Generation]
		hasLostGeneration := run != nil && run.generation != batch.Generation &&
			0 < openTime && openTime <= r.partialRollbackTimes[r.shard]
		if !hasLostGeneration || !strings.Contains(err.Error(), "above last_step") || r.exceedsEveryExtension(batch) {
			return err
		}
		refusal = nil
	}
	return refusal
}

// exceedsEveryExtension reports whether a record of batch ends above the highest last step that was ever requested.
func (s *Simulation) exceedsEveryExtension(batch *pb.RecordBatch) bool {
	for encoded := batch.Records; len(encoded) > 0; {
		var record world.Record
		encoded = must(world.DecodeRecord(encoded, &record))
		if record.GetLastStep() > world.Step(s.getTown(world.RunUID(batch.RunUid)).spec.Steps) {
			return true
		}
	}
	return false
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
