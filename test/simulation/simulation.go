// Package simulation runs a cluster in virtual time, under faults drawn from a seed.
//
// The replica core, Raft log, record store, dispatcher and scoreboard are the
// real ones, on in-memory disks that lose unsynced writes in a crash. What does
// I/O around them is replaced: the replica's driver, the coordinator's loop, the
// workers and the model service. Equal seeds give equal executions.
package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/consensus"
)

const (
	faultDuration = 20 * time.Second
	// recoveryTimeout bounds the time from the last fault to the completion of the run.
	recoveryTimeout = 2 * time.Minute
)

// Simulation is one cluster of three servers, with its workers and one run.
type Simulation struct {
	scheduler
	network
	faultState

	logger     *slog.Logger
	shardCount int
	limits     consensus.Limits
	town       *town
	servers    []*server
	workers    []*worker
	oracle     *oracle

	// backgroundWriteRate is the probability that a leader proposes an extra entry at a tick.
	backgroundWriteRate float64
	// counts has the number of times that each kind of fault and recovery occurred.
	counts map[string]int
}

// Result describes an execution that violated nothing.
type Result struct {
	// Trace is a hash of every message and applied entry, and of their times.
	Trace  uint64
	Counts map[string]int
}

// Run simulates one seed. It returns the first violation of a promise as an
// error, and writes the events to log unless that is nil.
func Run(seed uint64, log io.Writer) (Result, error) {
	return runScript(seed, log, func(s *Simulation) { s.injectFaults(faultDuration) })
}

// runScript starts a cluster, runs script, ends all faults and requires the run to complete.
func runScript(seed uint64, log io.Writer, script func(*Simulation)) (result Result, err error) {
	s := newSimulation(seed, log)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %w", seed, s.now, cause.error)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, s.now, cause, debug.Stack())
		}
		for _, server := range s.servers {
			s.crashServer(server, false)
		}
	}()
	s.heal()
	for i := range s.workers {
		s.replaceWorker(i)
	}
	script(s)
	s.heal()
	if !s.runUntil(recoveryTimeout, s.isComplete) {
		fail("no progress: the lowest clock is %d of %d, %v after the last fault", s.oracle.getLowestClock(), lastStep, recoveryTimeout)
	}
	s.checkFinalState()
	return Result{Trace: s.trace, Counts: s.counts}, nil
}

func newSimulation(seed uint64, log io.Writer) *Simulation {
	s := &Simulation{logger: slog.New(slog.DiscardHandler), counts: map[string]int{}}
	s.random = rand.New(rand.NewPCG(seed, seed))
	if log != nil {
		s.logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.now)
			}
			return attribute
		}}))
	}
	// Limits of a few entries make truncation, checkpoints and flow control frequent.
	drawLimit := func() uint64 { return 512 << s.random.IntN(6) }
	s.limits = consensus.Limits{
		MessageBytes: 512, InflightBytes: drawLimit(), BacklogBytes: drawLimit(),
		CacheBytes: drawLimit(), UnflushedBytes: 8 * drawLimit(), RetainedBytes: drawLimit(), SegmentBytes: 3000,
	}
	s.shardCount = 1 + s.random.IntN(2)
	s.backgroundWriteRate = drawElement(s, []float64{0, 0.05, 0.3})
	s.town = drawTown(s)
	s.oracle = newOracle(s.shardCount, len(s.town.ids))
	s.workers = make([]*worker, 2+s.random.IntN(3))
	for id := range uint64(serverCount) {
		s.servers = append(s.servers, &server{id: id + 1, disk: vfs.NewCrashableMem()})
	}
	return s
}

// runUntil reports whether isDone held within timeout.
func (s *Simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.runNextEvent() {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *Simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *Simulation) isComplete() bool {
	if s.oracle.getLowestClock() < lastStep {
		return false
	}
	return !slices.ContainsFunc(s.listReplicas(), func(replica *replica) bool {
		return !replica.status.IsReady || replica.machine.GetAppliedIndex() < s.oracle.getAppliedIndex(replica.shard)
	})
}

// violation is the panic value that ends a simulation.
type violation struct{ error }

func fail(format string, arguments ...any) {
	check(fmt.Errorf(format, arguments...))
}

func check(err error) {
	if err != nil {
		panic(violation{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
