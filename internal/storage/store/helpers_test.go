package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

const testUID world.RunUID = 7

// testingT is the part of testing.TB that *rapid.T implements too.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// sampleCases keeps every tenth case with -short, which the race detector's run sets.
func sampleCases[T any](cases []T) (sampled []T) {
	if !testing.Short() {
		return cases
	}
	for chunk := range slices.Chunk(cases, 10) {
		sampled = append(sampled, chunk[0])
	}
	return sampled
}

// makeConfig uses small memtables, so that small tests reach the files.
func makeConfig(fs vfs.FS) Config {
	return Config{Directory: "/records", FS: fs, ShardCount: 1, Resources: NewResources(1000, 1000)}
}

func openStore(t testingT, config Config) *Store {
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// newTerm stands for the empty entry with which a leader begins its term.
var newTerm = new(pb.Command)

func tryCommands(store *Store, commands ...*pb.Command) error {
	entries := make([]statemachine.Entry, len(commands))
	index, term := store.GetAppliedIndex(), max(store.appliedTerm, 1)
	for offset, command := range commands {
		data, err := proto.Marshal(command)
		if err != nil {
			return err
		}
		index++
		if command == newTerm {
			term++
		}
		entries[offset] = statemachine.Entry{Index: index, Term: term, Data: data}
	}
	return store.Apply(entries)
}

func applyCommands(t testingT, store *Store, commands ...*pb.Command) {
	require.NoError(t, tryCommands(store, commands...))
}

func makeCreate(uid world.RunUID, agentCount int, first, last world.Step) *pb.Command {
	return &pb.Command{Kind: &pb.Command_CreateRun{CreateRun: &pb.CreateRun{
		RunUid: uint64(uid), AgentCount: int32(agentCount), FirstStep: int32(first), LastStep: int32(last),
	}}}
}

func makePut(uid world.RunUID, name string, state pb.RunState) *pb.Command {
	return &pb.Command{Kind: &pb.Command_PutRun{PutRun: &pb.Run{Uid: uint64(uid), Name: name, State: state}}}
}

func makeDrop(uid world.RunUID) *pb.Command {
	return &pb.Command{Kind: &pb.Command_DropRun{DropRun: uint64(uid)}}
}

func makeSave(uid world.RunUID, records ...world.Record) *pb.Command {
	return makeFencedSave(uid, 0, records...)
}

func makeFencedSave(uid world.RunUID, generation uint64, records ...world.Record) *pb.Command {
	batch := &pb.RecordBatch{RunUid: uint64(uid), Records: encodeRecords(records...), Generation: generation}
	return &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{Batches: []*pb.RecordBatch{batch}}}}
}

func makeStage(uid world.RunUID, first int32, ids []string, records ...world.Record) *pb.Command {
	batch := &pb.RecordBatch{RunUid: uint64(uid), Records: encodeRecords(records...)}
	stage := &pb.StageAgents{Batch: batch, FirstAgent: first, Ids: ids}
	return &pb.Command{Kind: &pb.Command_StageAgents{StageAgents: stage}}
}

func makeOpen(uid world.RunUID, previous uint64, generation *pb.Generation, minSavedSteps int64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: &pb.OpenRun{
		RunUid: uint64(uid), PreviousGeneration: previous, Generation: generation, MinSavedSteps: minSavedSteps,
	}}}
}

func makeRewind(uid world.RunUID, previous uint64, generation *pb.Generation) *pb.Command {
	rewind := &pb.RewindRun{RunUid: uint64(uid), PreviousGeneration: previous, Generation: generation}
	return &pb.Command{Kind: &pb.Command_RewindRun{RewindRun: rewind}}
}

func encodeRecords(records ...world.Record) (encoded []byte) {
	for index := range records {
		if index == 0 {
			encoded = make([]byte, 0, len(records)*(2*len(records[0].Output)+64))
		}
		encoded = world.AppendRecord(encoded, &records[index])
	}
	return encoded
}

// makeRecord returns a record whose values all change, with an output of outputBytes.
func makeRecord(agent int, step world.Step, outputBytes int) world.Record {
	return world.Record{
		AgentStep: world.AgentStep{Agent: world.AgentIndex(agent), Step: step},
		Position:  world.Position{X: int32(agent), Y: int32(step)},
		Public:    world.Value{Step: step, Bytes: fmt.Appendf(nil, `"public %d %d"`, agent, step)},
		Private:   world.Value{Step: step, Bytes: fmt.Appendf(nil, `"private %d %d"`, agent, step)},
		Output:    bytes.Repeat([]byte{'1' + byte(agent%9)}, outputBytes),
	}
}

func makeSteps(agentCount int, first, last world.Step, outputBytes int) (records []world.Record) {
	for step := first; step <= last; step++ {
		for agent := range agentCount {
			records = append(records, makeRecord(agent, step, outputBytes))
		}
	}
	return records
}

func scanRecords(store *Store, uid world.RunUID, first, last world.Step) ([]byte, error) {
	return scanRequest(store, uid, ScanRequest{FirstStep: first, LastStep: last})
}

func scanRequest(store *Store, uid world.RunUID, request ScanRequest) (encoded []byte, err error) {
	err = store.Scan(uid, request, func(batch *pb.RecordBatch) error {
		encoded = append(encoded, batch.GetRecords()...)
		return nil
	})
	return encoded, err
}

var errStopFollowing = errors.New("received all stored records")

// followStored passes the stored summaries to receive, and returns the progress that ends them.
func followStored(
	store *Store, uid world.RunUID, first world.Step, receive func([]byte), knownClocks ...byte,
) (*pb.Progress, error) {
	var progress *pb.Progress
	err := store.FollowRun(context.Background(), uid, first, knownClocks, func(response *pb.FollowResponse) error {
		receive(response.GetRecords())
		progress = response.GetProgress()
		if progress != nil {
			return errStopFollowing
		}
		return nil
	})
	if errors.Is(err, errStopFollowing) {
		err = nil
	}
	return progress, err
}

func requireEqualMessages(t testingT, expected, actual proto.Message) {
	require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
}
