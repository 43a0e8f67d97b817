package backup

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/internal/world"
)

// memorySource is a cluster of one shard with three agents. a and b are neighbors at step 1, and c is far, at step 2.
type memorySource struct {
	run       *pb.Run
	ids       []string
	records   []world.Record
	lineage   []*pb.Generation
	afterScan func(*memorySource)
}

func newMemorySource() *memorySource {
	source := &memorySource{
		run: &pb.Run{Uid: 1, Name: "town", Spec: &pb.RunSpec{
			AgentCount: 3, Steps: 5, Width: 100, Height: 1, Radius: 5, MaxSpeed: 1, MaxSkew: 8,
			Model: &pb.Model{Urls: []string{"http://127.0.0.1/step"}, Timeout: &durationpb.Duration{Seconds: 1}},
		}},
		ids: []string{"a", "b", "c"}, lineage: []*pb.Generation{{Id: 1, HasRecords: true}, {Id: 2}},
	}
	for _, key := range [][2]int32{{0, 0}, {1, 0}, {2, 0}, {0, 1}, {1, 1}, {2, 1}, {2, 2}} {
		source.addRecord(key[0], key[1])
	}
	return source
}

func (source *memorySource) addRecord(agent, step int32) {
	record := newRecord(world.AgentIndex(agent), world.Step(step), world.Position{X: agent / 2 * 90})
	source.records = append(source.records, record)
}

// declareWalk makes steps 2 and 3 of agent c idle, and returns their span.
func (source *memorySource) declareWalk(path world.Path) *world.Record {
	source.records[5].Idle = world.IdlePeriod{SourceStep: 1, LastStep: 4, Path: path}
	source.records[6] = newSpan(source.records[5], 2, 3)
	return &source.records[6]
}

func (source *memorySource) GetRouting() *pb.Routing {
	return &pb.Routing{Shards: make([]*pb.ShardRoute, 1)}
}

func (source *memorySource) GetRun(context.Context, string) (*pb.Run, error) { return source.run, nil }

func (source *memorySource) GetAgentIDs(context.Context, world.RunUID) ([]string, error) {
	return source.ids, nil
}

func (source *memorySource) GetShardLineage(context.Context, int, world.RunUID) (*pb.Progress, error) {
	return &pb.Progress{
		MinStep: 1, MaxStep: 2, SavedSteps: 4,
		Generation: source.lineage[len(source.lineage)-1].GetId(), Lineage: &pb.Lineage{Generations: source.lineage},
	}, nil
}

func (*memorySource) CheckHistory(context.Context, *pb.Run, world.Step) error { return nil }

func (*memorySource) ScanUndeliveredMessages(context.Context, *pb.Run, world.Step, func(*pb.Message) error) error {
	return nil
}

func (*memorySource) ScanInputs(context.Context, *pb.Run, int32, func([]*pb.ExternalInput) error) error {
	return nil
}

func (source *memorySource) ScanStoredRecords(
	_ context.Context, _ *pb.Run, _, _ world.Step, visit func(*world.Record, []byte) error,
) (err error) {
	for _, record := range source.records {
		err = cmp.Or(err, visit(&record, world.AppendRecord(nil, &record)))
	}
	if change := source.afterScan; change != nil {
		source.afterScan = nil
		change(source)
	}
	return err
}

// replaceRecord changes the last record of step, as a rollback would.
func (source *memorySource) replaceRecord(step int) {
	source.records[min(3*step+2, 6)].Latency += time.Second
}

func TestABackupFailsIfTheHistoryMayHaveChanged(t *testing.T) {
	addGeneration := func(generation *pb.Generation) func(*memorySource) {
		return func(source *memorySource) {
			if source.lineage = append(source.lineage, generation); generation.GetHasRecords() {
				source.replaceRecord(min(int(generation.GetMinStep())+1, 2))
			}
		}
	}
	for name, testCase := range map[string]struct {
		change   func(*memorySource)
		expected codes.Code
	}{
		"new settings":        {func(source *memorySource) { source.run.Spec.Model.Version = "2" }, codes.OK},
		"new idle generation": {addGeneration(&pb.Generation{Id: 3}), codes.OK},
		"new used generation": {addGeneration(&pb.Generation{Id: 3, HasRecords: true}), codes.Unavailable},
		"rolled back":         {func(source *memorySource) { source.lineage = source.lineage[:1] }, codes.Unavailable},

		"among the steps": {addGeneration(&pb.Generation{Id: 3, HasRecords: true, MinStep: 1}), codes.Unavailable},
		"above the steps": {addGeneration(&pb.Generation{Id: 3, HasRecords: true, MinStep: 2}), codes.OK},
		"failover": {func(source *memorySource) {
			source.lineage = append(source.lineage, &pb.Generation{Id: 3, HasRecords: true})
			source.records = slices.Insert(source.records, 6, newRecord(0, 2, world.Position{}))
		}, codes.OK},
		"lost step": {func(source *memorySource) {
			source.lineage = append(source.lineage, &pb.Generation{Id: 3, HasRecords: true, MinStep: 1})
			source.records = source.records[:6]
		}, codes.Unavailable},
		"rewound":     {func(source *memorySource) { source.run.RewindGeneration = 3 }, codes.Unavailable},
		"resubmitted": {func(source *memorySource) { source.run.Uid++ }, codes.NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			source := newMemorySource()
			source.afterScan = testCase.change
			var file bytes.Buffer
			err := WriteRun(t.Context(), source, proto.CloneOf(source.run), &file)
			require.Equal(t, testCase.expected, status.Code(err), err)
			_, checkErr := backupfile.CheckFile(&file)
			require.Equal(t, err == nil, checkErr == nil, checkErr)
		})
	}
}

// interruptedSource fails each scan after two further records.
type interruptedSource struct {
	*memorySource
	limit int
}

func (source *interruptedSource) ScanStoredRecords(
	_ context.Context, _ *pb.Run, _, _ world.Step, visit func(*world.Record, []byte) error,
) error {
	source.limit += 2
	for index, record := range source.records {
		if index == source.limit {
			return status.Error(codes.Unavailable, "the replica has failed")
		} else if err := visit(&record, world.AppendRecord(nil, &record)); err != nil {
			return err
		}
	}
	return nil
}

func TestABackupContinuesAnInterruptedScan(t *testing.T) {
	var expected, actual bytes.Buffer
	source := newMemorySource()
	require.NoError(t, WriteRun(t.Context(), source, source.run, &expected))
	require.NoError(t, WriteRun(t.Context(), &interruptedSource{memorySource: source}, source.run, &actual))
	require.Equal(t, expected.Bytes(), actual.Bytes())
}

type divergedSource struct{ *memorySource }

func (divergedSource) CheckHistory(context.Context, *pb.Run, world.Step) error {
	return status.Error(codes.FailedPrecondition, "the shards hold different histories")
}

func TestShardsWithDifferentHistoriesAreNotBackedUp(t *testing.T) {
	source := divergedSource{newMemorySource()}
	err := WriteRun(t.Context(), source, source.run, io.Discard)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(t, err, "different histories")
}

func TestABackupHasNoCredentialsAndTheLatestSettings(t *testing.T) {
	source := newMemorySource()
	source.run.Spec.Model.Urls = []string{"http://ada:secret@127.0.0.1/step?key=secret"}
	source.afterScan = func(source *memorySource) { source.run.Spec.Model.Version = "2" }
	var file bytes.Buffer
	require.NoError(t, WriteRun(t.Context(), source, proto.CloneOf(source.run), &file))

	reader, err := backupfile.NewReader(&file)
	require.NoError(t, err)
	var blocks []*pb.BackupBlock
	for payload, err := reader.ReadPayload(); err == nil; payload, err = reader.ReadPayload() {
		block, err := backupfile.DecodeBlock(payload)
		require.NoError(t, err)
		require.NotContains(t, block.String(), "secret")
		blocks = append(blocks, block)
	}
	require.NoError(t, readBlocks(blocks))
	require.Equal(t, "2", blocks[len(blocks)-1].GetTrailer().GetRun().GetSpec().GetModel().GetVersion())
}

func TestABackupWithACredentialThatItsReleaseMissedIsRead(t *testing.T) {
	blocks := newMemorySource().buildBlocks()
	models := []*pb.Model{blocks[0].GetHeader().Run.Spec.Model, blocks[len(blocks)-1].GetTrailer().Run.Spec.Model}
	for _, model := range models {
		model.Urls = []string{"http://127.0.0.1/step?pool=a;key=secret"}
	}
	require.NoError(t, readBlocks(blocks))
	require.NotContains(t, models[1].String(), "secret")
}

// buildBlocks returns the header, ids, records and trailer of the source, without any check.
func (source *memorySource) buildBlocks() []*pb.BackupBlock {
	var records []byte
	for _, record := range source.records {
		records = world.AppendRecord(records, &record)
	}
	return []*pb.BackupBlock{
		{Kind: &pb.BackupBlock_Header{Header: &pb.BackupHeader{Run: source.run, MinStep: 1}}},
		{Kind: &pb.BackupBlock_Ids{Ids: &pb.AgentIDs{Ids: source.ids}}},
		{Kind: &pb.BackupBlock_Records{Records: records}},
		{Kind: &pb.BackupBlock_Trailer{Trailer: &pb.BackupTrailer{Run: newMemorySource().run}}},
	}
}

func readBlocks(blocks []*pb.BackupBlock) error {
	reader, err := NewReader(func() (block *pb.BackupBlock, err error) {
		if len(blocks) == 0 {
			return nil, io.EOF
		}
		block, blocks = blocks[0], blocks[1:]
		return block, nil
	})
	if err == nil {
		err = reader.ReadIDs(func(world.AgentIndex, []string) error { return nil })
	}
	if err == nil {
		err = reader.ReadCarriedMessages(func([]*pb.Message) error { return nil })
	}
	if err == nil {
		err = reader.ReadRecords(func(*world.Record, []byte) error { return nil })
	}
	if err == nil {
		_, err = reader.ReadTrailer()
	}
	return err
}

func TestTheReaderRefusesAnImpossibleRun(t *testing.T) {
	require.NoError(t, readBlocks(newMemorySource().buildBlocks()))
	for _, testCase := range []struct {
		expected string
		corrupt  func(*memorySource)
	}{
		{"header: run id", func(source *memorySource) { source.run.Name = "../town" }},
		{"header: agent count", func(source *memorySource) { source.run.Spec.AgentCount = -1 }},
		{"header: min_step", func(source *memorySource) { source.run.Spec.Steps = 0 }},
		{"different runs", func(source *memorySource) { source.run.Spec.Seed++ }},
		{"found 2 ids", func(source *memorySource) { source.ids = source.ids[:2] }},
		{`id "a" is out of order`, func(source *memorySource) { source.ids[1] = "a" }},
		{"1 of agent 1 is missing", func(source *memorySource) { source.records = source.records[:4] }},
		{"0 of agent 0 is missing", func(source *memorySource) { source.records = source.records[1:] }},
		{"2 of agent 2 is out of order", func(source *memorySource) { source.addRecord(2, 2) }},
		{"outside the run", func(source *memorySource) { source.addRecord(3, 2) }},
		{"4 of agent 2 may depend on a missing step", func(source *memorySource) { source.addRecord(2, 4) }},
		{"3 of agent 0 may depend on a missing step", func(source *memorySource) {
			source.records = source.records[:6]
			source.addRecord(0, 2)
			source.addRecord(0, 3)
		}},
		{"outside the world", func(source *memorySource) { source.records[0].Position.Y = 1 }},
		{"exceeds max_speed", func(source *memorySource) { source.records[6].Position.X += 2 }},
		{"latest change", func(source *memorySource) { source.records[6].Private.Step = 1 }},
		{"lacks its public or private", func(source *memorySource) { source.records[0].Private.Bytes = nil }},
		{"oversized", func(source *memorySource) { source.records[6].Public.Bytes = make([]byte, 1<<15) }},
		{"base of a delta", func(source *memorySource) {
			source.records[6].Private = world.Value{Step: 2}
			source.records[6].PrivateDelta = world.Delta{Bytes: []byte{1}, BaseStep: 1, Depth: 1}
		}},
		{"move 1 of the idle path", func(source *memorySource) { source.declareWalk(world.Path{4, 0}) }},
		{"4 moves for 3 steps", func(source *memorySource) { source.declareWalk(make(world.Path, 8)) }},
		{"did not declare", func(source *memorySource) { source.declareWalk(nil).Idle.Wake = world.WakeNever }},
		{"leaves the declared path", func(source *memorySource) { source.declareWalk(nil).Position.X++ }},
		{"leaves the declared path", func(source *memorySource) { source.declareWalk(nil).Idle.Path = []byte{2, 0} }},
		{"3 of agent 2 is repeated", func(source *memorySource) {
			source.declareWalk(nil)
			source.addRecord(2, 3)
		}},
	} {
		source := newMemorySource()
		testCase.corrupt(source)
		err := readBlocks(source.buildBlocks())
		require.ErrorContains(t, err, testCase.expected)
		require.ErrorIs(t, err, backupfile.ErrInvalid)
	}
}

func TestTheReaderRefusesAMissingOrRepeatedBlock(t *testing.T) {
	blocks := newMemorySource().buildBlocks()
	for index := range blocks {
		require.ErrorIs(t, readBlocks(slices.Concat(blocks[:index], blocks[index+1:])), backupfile.ErrInvalid)
		require.ErrorIs(t, readBlocks(slices.Concat(blocks[:index+1], blocks[index:])), backupfile.ErrInvalid)
	}
}

func (*memorySource) GetInheritedIDs(context.Context, world.RunUID, int32) ([]string, error) {
	return nil, nil
}
