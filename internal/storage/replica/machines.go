package replica

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"

	"outstep/internal/storage/statemachine"
)

type machine[M statemachine.StateMachine] struct {
	state       M
	directory   string
	stateNumber uint64
	// instanceID is new each time a state machine is opened.
	instanceID string
	// isRepaired is set if the state machine has halted, and its files are intact again.
	isRepaired atomic.Bool
	// unverified is nil unless the state machine is a copy that has yet to be compared with its digests.
	unverified atomic.Pointer[unverifiedCopy]
	// verifyMutex guards hasMatchedDigests, and is held during that comparison.
	verifyMutex       sync.Mutex
	hasMatchedDigests bool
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
	opened.loadUnverifiedMarker(s.host.config.FS)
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
	replaced := s.current.Swap(s.fetched.Load())
	s.fetched.Store(nil)
	switch {
	case replaced.isRepaired.Load(), replaced.state.GetAppliedIndex() == 0 && !replaced.isHalted():
		return s.destroy(replaced)
	case replaced.state.GetDamage() != nil && s.getCurrent().GetDamage() == nil:
		return errors.Join(replaced.state.Close(), s.host.directory.KeepDamagedState(s.shard, replaced.directory))
	}
	return errors.Join(replaced.state.Close(), s.host.directory.KeepReplacedState(s.shard, replaced.directory),
		s.removeIntermediateCopies(replaced))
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
