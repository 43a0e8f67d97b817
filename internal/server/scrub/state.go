package scrub

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

// saveInterval bounds the work that a restart repeats. The first step after a start is saved at once.
const saveInterval = 2 * time.Second

// taskKind selects one of the maps of a state.
type taskKind func(*pb.ScrubState) map[int32]*pb.ScrubTask

var (
	verifications taskKind = (*pb.ScrubState).GetVerifications
	comparisons   taskKind = (*pb.ScrubState).GetComparisons
)

// stateTable holds this server's state, and the last one received from each other server. Stored tasks are immutable.
type stateTable struct {
	config Config
	// saveMutex guards saveTime, and is held during a save.
	saveMutex sync.Mutex
	saveTime  time.Time

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	own   *pb.ScrubState
	peers map[uint64]*pb.ScrubState
}

func loadStateTable(config Config) *stateTable {
	saved, err := config.Storage.LoadScrubState()
	if err != nil {
		slog.Warn("cannot load the progress of the scrub, so it starts again", "error", err)
	}
	return &stateTable{config: config, own: copyState(saved), peers: map[uint64]*pb.ScrubState{}}
}

// copyState returns maps that are not nil, with the same tasks.
func copyState(state *pb.ScrubState) *pb.ScrubState {
	copied := &pb.ScrubState{
		Verifications: map[int32]*pb.ScrubTask{}, Comparisons: map[int32]*pb.ScrubTask{},
		Divergences: map[int32]*pb.DivergenceReport{},
	}
	maps.Copy(copied.Verifications, state.GetVerifications())
	maps.Copy(copied.Comparisons, state.GetComparisons())
	maps.Copy(copied.Divergences, state.GetDivergences())
	return copied
}

func (table *stateTable) saveIfDueWithin(duration time.Duration) {
	table.saveMutex.Lock()
	defer table.saveMutex.Unlock()
	if time.Since(table.saveTime) < saveInterval-duration {
		return
	}
	table.saveTime = time.Now()
	if err := table.config.Storage.SaveScrubState(table.getOwnState()); err != nil {
		slog.Warn("cannot save the progress of the scrub", "error", err)
	}
}

func (table *stateTable) getOwnState() *pb.ScrubState {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return copyState(table.own)
}

func (table *stateTable) getStates() map[uint64]*pb.ScrubState {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	states := maps.Clone(table.peers)
	states[table.config.NodeID] = copyState(table.own)
	return states
}

func (table *stateTable) copyTask(kind taskKind, shard int32) *pb.ScrubTask {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return cmp.Or(proto.CloneOf(kind(table.own)[shard]), &pb.ScrubTask{})
}

// storeTask takes ownership of task.
func (table *stateTable) storeTask(kind taskKind, shard int32, task *pb.ScrubTask) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	task.Sequence++
	table.adoptTask(kind, shard, task)
}

// adoptTask keeps the task that has had more steps. If two leaders have advanced a comparison, either result is valid.
func (table *stateTable) adoptTask(kind taskKind, shard int32, task *pb.ScrubTask) {
	if tasks := kind(table.own); task.GetSequence() > tasks[shard].GetSequence() {
		tasks[shard] = task
	}
}

func (table *stateTable) storeDivergence(report *pb.DivergenceReport) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.own.Divergences[report.GetShard()] = report
}

func (table *stateTable) storePeerState(nodeID uint64, state *pb.ScrubState) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.peers[nodeID] = state
	for shard, task := range state.GetComparisons() {
		table.adoptTask(comparisons, shard, task)
	}
}

// retainVerifications forgets the replicas that have moved away.
func (table *stateTable) retainVerifications(shards []int32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.own.Verifications, func(shard int32, _ *pb.ScrubTask) bool {
		return !slices.Contains(shards, shard)
	})
}
