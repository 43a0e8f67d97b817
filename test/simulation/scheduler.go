package simulation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// scheduler runs callbacks in virtual time, and is the only source of randomness.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	// events is sorted with the next event last. Equal times run in order of scheduling.
	events []event
	// trace is a hash of everything that was recorded, and of when.
	trace uint64
}

type event struct {
	at  time.Duration
	run func()
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	at := s.now + delay
	index, _ := slices.BinarySearchFunc(s.events, at, func(e event, at time.Duration) int {
		return cmp.Compare(at, e.at)
	})
	s.events = slices.Insert(s.events, index, event{at: at, run: run})
}

// repeat calls run every interval for as long as it returns true.
func (s *scheduler) repeat(interval time.Duration, run func() bool) {
	var callback func()
	callback = func() {
		if run() {
			s.schedule(interval, callback)
		}
	}
	s.schedule(s.drawDuration(0, interval), callback)
}

func (s *scheduler) runNextEvent() {
	next := s.events[len(s.events)-1]
	s.events, s.now = s.events[:len(s.events)-1], next.at
	next.run()
}

func (s *scheduler) record(values ...uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	for _, value := range values {
		s.trace = (s.trace^s.trace>>32^value)*multiplier + uint64(s.now)
	}
}

func (s *scheduler) drawBool(probability float64) bool {
	return s.random.Float64() < probability
}

func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawLogDuration makes every order of magnitude between low and high equally likely.
func (s *scheduler) drawLogDuration(low, high time.Duration) time.Duration {
	// Integer arithmetic gives the same result on every architecture.
	doublings := math.Ilogb(float64(high / low))
	low <<= s.random.IntN(doublings + 1)
	return s.drawDuration(low, min(2*low, high))
}

func drawElement[T any](s *Simulation, elements []T) T {
	return elements[s.random.IntN(len(elements))]
}

// pipe runs callbacks in order, like a stream or the queue of a disk.
type pipe struct {
	freeAt time.Duration
}

func (p *pipe) send(s *Simulation, delay time.Duration, run func()) {
	p.freeAt = max(p.freeAt, s.now+delay)
	s.schedule(p.freeAt-s.now, run)
}
