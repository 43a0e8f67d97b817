package replica

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

type machine[M statemachine.StateMachine] struct {
	state       M
	directory   string
	stateNumber uint64
	// instanceID is new each time a state machine is opened.
	instanceID string
	// isDisputed is set if the replicas differed when the state machine was fetched.
	isDisputed bool
	// isUncompared is set if a fetched state machine was not compared completely with the one that it replaces.
	isUncompared bool
	// sourceID is the node of which the state machine is a plain copy. It is 0 once the replica has served it, or it
	// has taken content from elsewhere.
	sourceID atomic.Uint64
	// isRepaired is set if the state machine has halted, and its files are intact again.
	isRepaired atomic.Bool
	// repairID is the content of the file repairIDName, or nil without that file.
	repairID     atomic.Pointer[[]byte]
	contentCheck contentCheck
	// uncomparedRepairCount is 0 without the file uncomparedName, and grows with each repair that writes it.
	uncomparedRepairCount atomic.Uint64
}

// repairIDName is a file in the directory of a state machine that has taken content from a peer. Each such repair
// writes a new random id to it.
const repairIDName = "REPAIRED"

// renewRepairID must precede the use of a peer's content, which may be wrong under valid checksums.
func (m *machine[M]) renewRepairID(fileSystem vfs.FS) error {
	m.sourceID.Store(0)
	repairID := []byte(rand.Text())
	m.repairID.Store(&repairID)
	path := fileSystem.PathJoin(m.directory, repairIDName)
	return datadir.WrapIOError("writing "+path, datadir.ReplaceFile(fileSystem, path, repairID))
}

func (m *machine[M]) isHalted() bool { return errors.Is(m.state.GetDamage(), statemachine.ErrHalted) }

// machineSet holds a replica's state machine and, briefly, its fetched replacement.
type machineSet[M statemachine.StateMachine] struct {
	host             *Host[M]
	shard            int
	current, fetched atomic.Pointer[machine[M]]

	// usage is held shared by flushes and checkpoints, and exclusively to close current.
	usage    sync.RWMutex
	isClosed bool
}

func openMachineSet[M statemachine.StateMachine](host *Host[M], shard int, stateNumber uint64) (*machineSet[M], error) {
	set := &machineSet[M]{host: host, shard: shard}
	current, err := set.open(stateNumber)
	if err != nil {
		return nil, err
	}
	set.current.Store(current)
	return set, nil
}

func (s *machineSet[M]) open(stateNumber uint64) (*machine[M], error) {
	directory := s.host.directory.GetStatePath(s.shard, stateNumber)
	stateMachine, err := s.host.config.OpenStateMachine(s.shard, s.host.config.FS, directory)
	if err != nil {
		return nil, err
	}
	opened := &machine[M]{state: stateMachine, directory: directory, stateNumber: stateNumber, instanceID: rand.Text()}
	repairID, err := datadir.ReadUncached(s.host.config.FS, s.host.config.FS.PathJoin(directory, repairIDName))
	if !errors.Is(err, fs.ErrNotExist) { // An unreadable file proves a repair too.
		opened.repairID.Store(&repairID)
	}
	opened.loadUncomparedMarker(s.host.config.FS)
	return opened, nil
}

func (s *machineSet[M]) getCurrent() M {
	return s.current.Load().state
}

// useCurrent keeps the current state machine open while use runs.
func (s *machineSet[M]) useCurrent(use func(*machine[M]) error) error {
	s.usage.RLock()
	defer s.usage.RUnlock()
	if s.isClosed {
		return ErrUnavailable
	}
	return use(s.current.Load())
}

// installFetched runs after the log has durably switched to the fetched state machine.
func (s *machineSet[M]) installFetched() error {
	s.usage.Lock()
	defer s.usage.Unlock()
	replaced := s.current.Swap(s.fetched.Swap(nil))
	mayLackRecords := s.getCurrent().GetDamage() != nil || s.current.Load().isDisputed
	if mayLackRecords && (replaced.state.GetAppliedIndex() > 0 || replaced.isHalted()) {
		return errors.Join(replaced.state.Close(), s.host.directory.KeepReplacedState(s.shard, replaced.directory))
	}
	if replaced.state.GetDamage() == nil && !s.current.Load().isUncompared || replaced.isRepaired.Load() {
		return s.destroy(replaced)
	}
	return errors.Join(replaced.state.Close(), s.host.directory.KeepDamagedState(s.shard, replaced.directory))
}

func (s *machineSet[M]) discardFetched() error {
	return s.destroy(s.fetched.Swap(nil))
}

func (s *machineSet[M]) destroy(machine *machine[M]) error {
	return errors.Join(machine.state.Close(), s.host.config.FS.RemoveAll(machine.directory))
}

func (s *machineSet[M]) close() error {
	s.usage.Lock()
	defer s.usage.Unlock()
	s.isClosed = true
	err := s.getCurrent().Close()
	if fetched := s.fetched.Load(); fetched != nil {
		err = errors.Join(err, fetched.state.Close())
	}
	return err
}
