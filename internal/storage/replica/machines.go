package replica

import (
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
)

type machine struct {
	StateMachine
	directory string
	// instanceID is new each time a state machine is opened.
	instanceID string
}

// machineSet holds a replica's state machine and, briefly, its fetched replacement.
type machineSet struct {
	host             *Host
	shard            int
	current, fetched atomic.Pointer[machine]

	// usage is held shared by flushes and checkpoints, and exclusively to close current.
	usage    sync.RWMutex
	isClosed bool
}

func openMachineSet(host *Host, shard int, generation uint64) (*machineSet, error) {
	set := &machineSet{host: host, shard: shard}
	current, err := set.open(generation)
	if err != nil {
		return nil, err
	}
	set.current.Store(current)
	return set, nil
}

func (s *machineSet) open(generation uint64) (*machine, error) {
	directory := s.host.directory.GetStatePath(s.shard, generation)
	stateMachine, err := s.host.config.OpenStateMachine(s.shard, directory)
	if err != nil {
		return nil, err
	}
	return &machine{StateMachine: stateMachine, directory: directory, instanceID: rand.Text()}, nil
}

func (s *machineSet) getCurrent() StateMachine {
	return s.current.Load().StateMachine
}

// useCurrent keeps the current state machine open while use runs.
func (s *machineSet) useCurrent(use func(*machine) error) error {
	s.usage.RLock()
	defer s.usage.RUnlock()
	if s.isClosed {
		return ErrUnavailable
	}
	return use(s.current.Load())
}

// installFetched runs after the log has durably switched to the fetched generation.
func (s *machineSet) installFetched() error {
	s.usage.Lock()
	defer s.usage.Unlock()
	return s.destroy(s.current.Swap(s.fetched.Swap(nil)))
}

func (s *machineSet) discardFetched() error {
	return s.destroy(s.fetched.Swap(nil))
}

func (s *machineSet) destroy(machine *machine) error {
	return errors.Join(machine.Close(), s.host.config.FS.RemoveAll(machine.directory))
}

func (s *machineSet) close() error {
	s.usage.Lock()
	defer s.usage.Unlock()
	s.isClosed = true
	err := s.getCurrent().Close()
	if fetched := s.fetched.Load(); fetched != nil {
		err = errors.Join(err, fetched.Close())
	}
	return err
}
