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
	table := &stateTable{config: config, own: copyState(saved), peers: map[uint64]*pb.ScrubState{}}
	clear(table.own.Conflicts) // The next leader finds them again.
	return table
}

// copyState returns maps that are not nil, with the same tasks.
func copyState(state *pb.ScrubState) *pb.ScrubState {
	copied := &pb.ScrubState{
		Verifications: map[int32]*pb.ScrubTask{}, Comparisons: map[int32]*pb.ScrubTask{},
		Conflicts: map[int32]string{},
	}
	maps.Copy(copied.Verifications, state.GetVerifications())
	maps.Copy(copied.Comparisons, state.GetComparisons())
	maps.Copy(copied.Conflicts, state.GetConflicts())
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
	reports := table.config.Storage.GetDigestReports()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := copyState(table.own)
	state.DigestReports = reports
	return state
}

func (table *stateTable) getStates() map[uint64]*pb.ScrubState {
	own := table.getOwnState()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	states := maps.Clone(table.peers)
	states[table.config.NodeID] = own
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
	kind(table.own)[shard] = task
}

// storeConflict removes the shard's conflict if the new one is empty.
func (table *stateTable) storeConflict(shard int32, conflict string) (isChanged bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	isChanged = table.own.Conflicts[shard] != conflict
	if table.own.Conflicts[shard] = conflict; conflict == "" {
		delete(table.own.Conflicts, shard)
	}
	return isChanged
}

func (table *stateTable) storePeerState(nodeID uint64, state *pb.ScrubState) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.peers[nodeID] = state
}

// retainTasks forgets the replicas that have moved away.
func (table *stateTable) retainTasks(shards []int32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	hasMoved := func(shard int32, _ *pb.ScrubTask) bool { return !slices.Contains(shards, shard) }
	maps.DeleteFunc(table.own.Verifications, hasMoved)
	maps.DeleteFunc(table.own.Comparisons, hasMoved)
}
