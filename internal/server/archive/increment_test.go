package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const testAgentCount, testSkew, testIdentity = 4, 12, formatLine + "test"

var errInjected = errors.New("injected failure")

// memoryBucket fails the request at which failureCountdown reaches 0. A failed write may still take effect.
type memoryBucket struct {
	mutex            sync.Mutex
	objects          map[string][]byte
	failureCountdown int
}

func (bucket *memoryBucket) use(operation func()) error {
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if bucket.failureCountdown--; bucket.failureCountdown != 0 || len(bucket.objects)%2 == 0 {
		operation()
	}
	if bucket.failureCountdown == 0 {
		return errInjected
	}
	return nil
}

func (bucket *memoryBucket) PutObject(_ context.Context, key string, content []byte) error {
	return bucket.use(func() { bucket.objects[key] = content })
}

func (bucket *memoryBucket) GetObject(_ context.Context, key string) (content []byte, err error) {
	if err = bucket.use(func() { content = bucket.objects[key] }); err == nil && content == nil {
		err = fs.ErrNotExist
	}
	return content, err
}

func (bucket *memoryBucket) ListNames(_ context.Context, directory string, maxCount int) (names []string, err error) {
	err = bucket.use(func() {
		for _, key := range slices.Sorted(maps.Keys(bucket.objects)) {
			if rest, isInside := strings.CutPrefix(key, directory+"/"); isInside {
				name, _, _ := strings.Cut(rest, "/")
				names = append(names, name)
			}
		}
	})
	names = slices.Compact(names)
	return names[:min(len(names), maxCount)], err
}

func (bucket *memoryBucket) DeleteTree(_ context.Context, key string) error {
	return bucket.use(func() {
		maps.DeleteFunc(bucket.objects, func(other string, _ []byte) bool {
			return strings.HasPrefix(other+"/", key+"/")
		})
	})
}

// modelCluster has one run, whose records never repeat. Only their keys, positions and spans mean anything.
type modelCluster struct {
	Cluster
	random      *rand.Rand
	run         *pb.Run
	records     [testAgentCount][]world.Record
	generations []*pb.Generation
	inputs      []*pb.ExternalInput
	// duringScan, unless nil, is called after a scan has selected its records.
	duringScan func()
}

func newModelCluster(seed uint64) *modelCluster {
	spec := &pb.RunSpec{AgentCount: testAgentCount, Steps: 10_000}
	cluster := &modelCluster{
		random: rand.New(rand.NewPCG(seed, 0)),
		run:    &pb.Run{Uid: 7, Name: "town", Spec: spec, State: pb.RunState_RUN_STATE_RUNNING},
	}
	for agent := range cluster.records {
		cluster.records[agent] = []world.Record{{AgentStep: world.AgentStep{Agent: world.AgentIndex(agent)}}}
	}
	cluster.startGeneration()
	return cluster
}

func (cluster *modelCluster) getProgress() *pb.Progress {
	progress := &pb.Progress{MinStep: world.MaxStep, Inputs: &pb.InputProgress{Count: int32(len(cluster.inputs))}}
	for _, records := range cluster.records {
		clock := int32(records[len(records)-1].GetLastStep())
		progress.MinStep, progress.MaxStep = min(progress.MinStep, clock), max(progress.MaxStep, clock)
		progress.SavedSteps += int64(clock)
	}
	return progress
}

func (cluster *modelCluster) startGeneration() {
	added := &pb.Generation{Id: cluster.random.Uint64(), MinStep: cluster.getProgress().GetMinStep()}
	cluster.generations = append(cluster.generations, added)
}

func (cluster *modelCluster) advance() {
	for range cluster.random.IntN(40) {
		records := &cluster.records[cluster.random.IntN(testAgentCount)]
		record := world.Record{AgentStep: (*records)[0].AgentStep}
		record.Position.X = cluster.random.Int32N(1e6)
		record.Step = (*records)[len(*records)-1].GetLastStep() + 1
		if cluster.random.IntN(3) == 0 {
			remainingCount := record.Step.GetBlockStart() + world.SpanBlockSteps - record.Step
			record.IdleStepCount = min(world.Step(1+cluster.random.IntN(8)), remainingCount)
			record.Idle = world.IdlePeriod{SourceStep: record.Step - 1, LastStep: record.GetLastStep()}
		}
		if int32(record.GetLastStep()) <= cluster.getProgress().GetMinStep()+testSkew {
			*records = append(*records, record)
		}
	}
	if index := int32(len(cluster.inputs)); cluster.random.IntN(2) == 0 {
		cluster.inputs = append(cluster.inputs, &pb.ExternalInput{Index: index, Step: cluster.random.Int32()})
	}
}

// discardSteps leaves each agent at keptStep plus up to spread steps.
func (cluster *modelCluster) discardSteps(spread int) {
	keptStep := world.Step(max(0, cluster.getProgress().GetMinStep()-cluster.random.Int32N(20)))
	for agent, records := range cluster.records {
		last := keptStep + world.Step(cluster.random.IntN(spread+1))
		records = slices.DeleteFunc(records, func(record world.Record) bool { return record.Step > last })
		if span := &records[len(records)-1]; span.GetLastStep() > last {
			span.ClipSpan(span.Step, last)
		}
		cluster.records[agent] = records
	}
	cluster.startGeneration()
}

func (*modelCluster) GetRouting() *pb.Routing                                 { return snapshot{}.GetRouting() }
func (*modelCluster) CheckHistory(context.Context, *pb.Run, world.Step) error { return nil }

func (cluster *modelCluster) GetRun(context.Context, string) (*pb.Run, error) {
	return proto.CloneOf(cluster.run), nil
}

func (*modelCluster) GetAgentIDs(context.Context, world.RunUID) ([]string, error) {
	return []string{"a", "b", "c", "d"}, nil
}

func (*modelCluster) GetInheritedIDs(context.Context, world.RunUID, int32) ([]string, error) {
	return nil, nil
}

func (cluster *modelCluster) GetShardLineage(context.Context, int, world.RunUID) (*pb.Progress, error) {
	return cluster.getProgress(), nil
}

func (cluster *modelCluster) ScanInputs(
	_ context.Context, _ *pb.Run, first int32, visit func([]*pb.ExternalInput) error,
) error {
	if int(first) >= len(cluster.inputs) {
		return nil
	}
	return visit(cluster.inputs[first:])
}

// GetHistoryID appends the step, which ConfirmHistoryID needs and the real id keeps in an unexported field.
func (cluster *modelCluster) GetHistoryID(
	_ context.Context, run *pb.Run, selection api.Selection,
) (*query.HistoryID, error) {
	var writer uint64
	for _, generation := range cluster.generations {
		if world.Step(generation.GetMinStep()) < selection.LastStep {
			writer = generation.GetId()
		}
	}
	header := api.FormatHistoryID(run.GetRewindGeneration(), writer, false)
	return &query.HistoryID{Header: fmt.Sprint(header, " ", selection.LastStep)}, nil
}

func (cluster *modelCluster) ConfirmHistoryID(ctx context.Context, run *pb.Run, id *query.HistoryID) error {
	var selection api.Selection
	_, _ = fmt.Sscan(id.Header, new(string), &selection.LastStep)
	if latest, _ := cluster.GetHistoryID(ctx, run, selection); latest.Header != id.Header {
		return query.ErrHistoryIDChanged
	}
	return nil
}

func (cluster *modelCluster) ScanHistory(
	_ context.Context, _ *pb.Run, request *api.ScanRequest, _ *query.HistoryID, visit world.RecordVisitor,
) error {
	var selected []world.Record
	for _, record := range slices.Concat(cluster.records[:]...) {
		if record.GetLastStep() >= request.ResumeStep && record.Step <= request.LastStep {
			if record.IsSpan() {
				record.ClipSpan(max(record.Step, request.ResumeStep), min(record.GetLastStep(), request.LastStep))
			}
			selected = append(selected, record)
		}
	}
	slices.SortFunc(selected, func(a, b world.Record) int { return a.Compare(b.AgentStep) })
	if cluster.duringScan != nil {
		cluster.duringScan()
	}
	for _, record := range selected {
		if err := visit(&record, world.AppendRecord(nil, &record)); err != nil {
			return err
		}
	}
	return nil
}

// history has the position of each step of each agent, and then the step of each input.
type history [testAgentCount + 1][]int32

func (history *history) addRecord(record *world.Record) {
	for range max(record.IdleStepCount, 1) {
		history[record.Agent] = append(history[record.Agent], record.Position.X)
	}
}

func (history *history) addInputs(inputs []*pb.ExternalInput) error {
	for _, input := range inputs {
		history[testAgentCount] = append(history[testAgentCount], input.GetStep())
	}
	return nil
}

func (history *history) isPrefixOf(other *history) bool {
	for index, values := range history {
		if len(values) > len(other[index]) || !slices.Equal(values, other[index][:len(values)]) {
			return false
		}
	}
	return true
}

func (cluster *modelCluster) getHistory() *history {
	result := new(history)
	for _, record := range slices.Concat(cluster.records[:]...) {
		result.addRecord(&record)
	}
	_ = result.addInputs(cluster.inputs)
	return result
}

// readArchive requires that each agent's records follow each other, in the order of a scan.
func readArchive(t *testing.T, bucket *memoryBucket) (*history, error) {
	catalog, err := ReadCatalog(t.Context(), bucket)
	if err != nil {
		return nil, err
	} else if len(catalog.Runs) == 0 {
		return new(history), catalog.Err
	}
	return readHistory(t, catalog.Runs[0])
}

func readHistory(t *testing.T, run *Run) (*history, error) {
	result, previous := new(history), world.AgentStep{Step: -1}
	manifests, err := run.readChain(t.Context())
	if err != nil {
		return nil, err
	}
	source := snapshot{run, manifests}
	_, err = source.GetAgentIDs(t.Context(), 0)
	err = errors.Join(err, source.ScanInputs(t.Context(), nil, 0, result.addInputs),
		source.ScanStoredRecords(t.Context(), nil, 0, world.Step(run.GetProgress().GetMaxStep()),
			func(record *world.Record, _ []byte) error {
				require.Positive(t, record.Compare(previous))
				require.Len(t, result[record.Agent], int(record.Step))
				previous = record.AgentStep
				result.addRecord(record)
				return nil
			}))
	for agent := 0; agent < testAgentCount && err == nil; agent++ {
		require.Greater(t, len(result[agent]), int(run.GetProgress().GetMinStep()))
	}
	return result, err
}

// modelArchive is one run of the model and its archive.
type modelArchive struct {
	*modelCluster
	bucket *memoryBucket
	// chain is nil after a change of leader.
	chain *chain
}

func newModelArchive(seed uint64) *modelArchive {
	bucket := &memoryBucket{objects: map[string][]byte{identityKey: []byte(testIdentity)}}
	return &modelArchive{modelCluster: newModelCluster(seed), bucket: bucket}
}

func (model *modelArchive) writeIncrement(t *testing.T, maxBytes int64) (err error) {
	previous := model.chain
	if previous == nil {
		if previous, err = (layout{model.bucket}).loadChain(t.Context(), model.run.GetUid()); err != nil {
			return err
		}
	}
	extended, err := (&increment{
		cluster: model.modelCluster, layout: layout{model.bucket}, identity: testIdentity, maxBytes: maxBytes,
		run: proto.CloneOf(model.run),
	}).extendChain(t.Context(), previous)
	if err == nil {
		model.chain = extended
	}
	return err
}

func (model *modelArchive) applyRandomEvent() {
	switch model.random.IntN(12) {
	case 0:
		model.startGeneration()
		model.chain = nil
	case 1: // Another shard than 0 is rolled back, or reopened.
		model.discardSteps(testSkew)
	case 2:
		model.discardSteps(testSkew)
		model.inputs, model.chain = slices.Clone(model.inputs[:model.random.IntN(len(model.inputs)+1)]), nil
	case 3:
		model.discardSteps(0)
		model.run.RewindGeneration = model.generations[len(model.generations)-1].GetId()
	}
	model.advance()
}

// Whatever fails, the archive holds a prefix of one history that the cluster has had, and after a whole increment
// everything that was saved before it.
func TestIncrements_KeepOneHistoryThroughFailuresRollbacksAndRewinds(t *testing.T) {
	seedCount, outcomeCounts := uint64(30), map[string]int{}
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		model, archived := newModelArchive(seed), new(history)
		for round := range 30 {
			model.applyRandomEvent()
			before, maxBytes := model.getHistory(), []int64{100, 1 << 20}[model.random.IntN(2)]
			model.duringScan = []func(){nil, model.advance, func() { model.discardSteps(3) }}[model.random.IntN(7)/3]
			model.bucket.failureCountdown = model.random.IntN(20)
			err := model.writeIncrement(t, maxBytes)
			model.bucket.failureCountdown = 0

			latest, readErr := readArchive(t, model.bucket)
			require.NoError(t, readErr)
			isUnchanged := latest.isPrefixOf(archived) && archived.isPrefixOf(latest)
			require.True(t, err != nil && isUnchanged || latest.isPrefixOf(model.getHistory()),
				"seed %d, round %d", seed, round)
			switch archived = latest; {
			case err != nil:
				outcomeCounts["failed"]++
			case model.chain.head.GetCoveredSteps() < 0:
				outcomeCounts["partial"]++
			default:
				outcomeCounts["whole"]++
				require.True(t, before.isPrefixOf(latest) || !before.isPrefixOf(model.getHistory()))
			}
		}
	}
	require.Len(t, outcomeCounts, 3)
}

func countRecords(t *testing.T, bucket *memoryBucket) (count int) {
	for key, content := range bucket.objects {
		for readBlock := openBlocks(key, content); strings.Contains(key, "/records-"); {
			block, err := readBlock()
			if errors.Is(err, io.EOF) {
				break
			}
			for records := block.GetRecords(); len(records) > 0 && err == nil; count++ {
				records, err = world.DecodeRecord(records, new(world.Record))
			}
			require.NoError(t, err)
		}
	}
	return count
}

func TestIncrements_StoreEachRecordOnceAndRepeatOnlyTheTailAfterAFailover(t *testing.T) {
	model := newModelArchive(1)
	for range 30 {
		model.advance()
		require.NoError(t, model.writeIncrement(t, 1<<20))
	}
	savedCount := len(slices.Concat(model.records[:]...))
	require.Equal(t, savedCount, countRecords(t, model.bucket))

	objectCount := len(model.bucket.objects)
	model.chain = nil
	require.NoError(t, model.writeIncrement(t, 1<<20))
	require.Len(t, model.bucket.objects, objectCount, "nothing has changed")
	model.startGeneration()
	require.NoError(t, model.writeIncrement(t, 1<<20))
	require.LessOrEqual(t, countRecords(t, model.bucket), savedCount+testAgentCount*testSkew)
}

func TestReader_NamesEachLostObject(t *testing.T) {
	model := newModelArchive(2)
	for range 5 {
		model.advance()
		require.NoError(t, model.writeIncrement(t, 1<<20))
	}
	for _, key := range slices.Sorted(maps.Keys(model.bucket.objects)) {
		content := model.bucket.objects[key]
		for _, replacement := range [][]byte{nil, content[1:]} {
			bucket := &memoryBucket{objects: maps.Clone(model.bucket.objects)}
			bucket.objects[key] = replacement // A listing still has the key.
			_, err := readArchive(t, bucket)
			require.ErrorContains(t, err, key)
		}
	}
}

func TestCatalog_PrefersAnOriginalUntilItsRestoredCopyHasCaughtUp(t *testing.T) {
	newRun := func(uid, originalUID uint64, isCatchingUp bool) *Run {
		entry := &pb.Run{Name: "town", Uid: uid, OriginalUid: originalUID}
		head := &pb.ArchiveManifest{Run: entry, CreationTime: int64(uid), IsCatchingUp: isCatchingUp}
		return &Run{Entry: entry, head: &manifest{ArchiveManifest: head}}
	}
	original := newRun(1, 0, false)
	for newer, isSelected := range map[*Run]bool{
		newRun(2, 1, true): false, newRun(2, 1, false): true, newRun(2, 0, true): true,
	} {
		require.Equal(t, isSelected, selectNewestRuns([]*Run{newer, original})[0] == newer)
	}
	unreadable := newRun(2, 0, false)
	unreadable.Entry = nil
	require.Empty(t, selectNewestRuns([]*Run{unreadable, original}))
}

func TestRollback_LeavesTheLongerHistoryReadableUntilItIsOvertakenOrRewound(t *testing.T) {
	for _, isRewound := range []bool{false, true} {
		model := newModelArchive(3)
		readLongest := func() *history {
			require.NoError(t, model.writeIncrement(t, 1<<20))
			catalog, err := ReadCatalog(t.Context(), model.bucket)
			require.NoError(t, err)
			run, err := catalog.Runs[0].SelectLongestHistory(t.Context())
			require.NoError(t, err)
			longest, err := readHistory(t, run)
			require.NoError(t, err)
			return longest
		}
		for model.getProgress().GetMinStep() < 100 {
			model.advance()
		}
		expected, step := readLongest(), model.getProgress().GetMinStep()
		for model.getProgress().GetMinStep() > 20 {
			model.discardSteps(0)
			require.Equal(t, expected, readLongest())
		}
		if isRewound {
			model.discardSteps(0)
			model.run.RewindGeneration = 1
		}
		for !isRewound && model.getProgress().GetMinStep() < step {
			require.Equal(t, expected, readLongest())
			model.advance()
		}
		require.Equal(t, model.getHistory(), readLongest())
	}
}
