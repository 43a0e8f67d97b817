package admission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/numeric"

	"google.golang.org/protobuf/types/known/durationpb"
)

const defaultTimeout = time.Minute

// service drives a controller in virtual time, with no dispatcher. Each
// agent makes one call after another, and repeats a failed one after a backoff.
type service struct {
	controller *Adaptive
	// respond returns the latency and the report of a call.
	respond               func(*call) (time.Duration, *pb.CallReport)
	slotCount, agentCount int
	timeout               time.Duration

	now    time.Duration
	random *rand.Rand
	events []event // the earliest last
	// ready has the calls that wait for admission, retries first.
	ready     []call
	openCount int
	// These cover the latest serveCalls.
	maxOpenCount int
	counts       map[pb.Outcome]int
}

type event struct {
	deadline time.Duration
	callback func()
}

type call struct {
	agent, step, failureCount int
	startTime                 time.Duration
	snapshot                  Snapshot
	isOpen                    bool
}

// newService has an agent for each slot.
func newService(slotCount int) *service {
	service := &service{
		controller: NewAdaptive(nil).(*Adaptive), respond: respondInASecond, slotCount: slotCount,
		timeout: defaultTimeout, now: time.Hour, random: rand.New(rand.NewPCG(1, 0)),
	}
	service.addAgents(slotCount)
	return service
}

func (service *service) addAgents(count int) {
	for range count {
		service.ready = append(service.ready, call{agent: service.agentCount, step: 1})
		service.agentCount++
	}
}

func (service *service) schedule(delay time.Duration, callback func()) {
	added := event{service.now + delay, callback}
	index, _ := slices.BinarySearchFunc(service.events, added, func(a, b event) int {
		return cmp.Compare(b.deadline, a.deadline)
	})
	service.events = slices.Insert(service.events, index, added)
}

// serveCalls lets duration pass, and returns the number of calls that succeeded.
func (service *service) serveCalls(duration time.Duration) int {
	service.counts, service.maxOpenCount = map[pb.Outcome]int{}, 0
	for endTime := service.now + duration; service.now < endTime; {
		limits := service.controller.GetLimits()
		for len(service.ready) > 0 && service.openCount < service.slotCount &&
			limits.AdmitsCall(service.now, service.openCount) {
			service.startCall()
			limits = service.controller.GetLimits()
		}
		service.maxOpenCount = max(service.maxOpenCount, service.openCount)
		service.advanceTime(limits, endTime)
	}
	return service.counts[pb.Outcome_OUTCOME_SUCCEEDED]
}

// advanceTime moves to the next deadline, or to endTime if that is earlier.
func (service *service) advanceTime(limits Limits, endTime time.Duration) {
	if limits.NextStartTime > service.now {
		endTime = min(endTime, limits.NextStartTime)
	}
	if len(service.events) > 0 {
		endTime = min(endTime, service.events[len(service.events)-1].deadline)
	}
	service.now = endTime
	for len(service.events) > 0 && service.events[len(service.events)-1].deadline <= service.now {
		due := service.events[len(service.events)-1]
		service.events = service.events[:len(service.events)-1]
		due.callback()
	}
}

func (service *service) startCall() {
	started := service.ready[0]
	service.ready = service.ready[1:]
	started.startTime, started.isOpen = service.now, true
	started.snapshot = service.controller.ObserveStart(service.now, Start{RunningCount: service.openCount})
	service.openCount++
	latency, report := service.respond(&started)
	service.scheduleReport(&started, latency, report)
}

// scheduleReport ends the call after delay, unless another report has ended it by then.
func (service *service) scheduleReport(open *call, delay time.Duration, report *pb.CallReport) {
	service.schedule(delay, func() {
		if open.isOpen {
			service.endCall(open, report)
		}
	})
}

func (service *service) endCall(ended *call, report *pb.CallReport) {
	hasFailed := report.Outcome == pb.Outcome_OUTCOME_FAILED
	service.controller.ObserveEnd(service.now, End{
		Snapshot: ended.snapshot, StartTime: ended.startTime, IsStartTimeKnown: true, RunningCount: service.openCount,
		Timeout: service.timeout, Outcome: report.Outcome, RetryAfter: report.RetryAfter.AsDuration(),
		HasTimedOut:  hasFailed && service.now-ended.startTime >= service.timeout,
		ModelLatency: report.GetModelLatency(),
	})
	ended.isOpen = false
	service.openCount--
	service.counts[report.Outcome]++
	if report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		service.ready = append(service.ready, call{agent: ended.agent, step: ended.step + 1})
		return
	}
	retry := *ended
	retry.failureCount++
	maxBackoff := min(5*time.Second, 50*time.Millisecond<<min(ended.failureCount, 16))
	backoff := maxBackoff/2 + time.Duration(service.random.Int64N(int64(maxBackoff/2)))
	service.schedule(report.RetryAfter.AsDuration()+backoff, func() {
		service.ready = slices.Insert(service.ready, 0, retry)
	})
}

func respondInASecond(started *call) (time.Duration, *pb.CallReport) {
	random := rand.New(rand.NewPCG(uint64(started.agent), uint64(started.step)))
	return numeric.ConvertSeconds(0.5 + random.Float64()), &pb.CallReport{}
}

// respondAfter returns a responder whose latencies are within 10% of meanLatency.
func respondAfter(meanLatency time.Duration) func(*call) (time.Duration, *pb.CallReport) {
	random := rand.New(rand.NewPCG(1, 1))
	return func(*call) (time.Duration, *pb.CallReport) {
		return numeric.ConvertSeconds(meanLatency.Seconds() * (0.9 + 0.2*random.Float64())), &pb.CallReport{}
	}
}

func rejectCall(retryAfter time.Duration) (time.Duration, *pb.CallReport) {
	report := &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED, RetryAfter: durationpb.New(retryAfter)}
	return 2 * time.Millisecond, report
}

func timeOutCall(*call) (time.Duration, *pb.CallReport) {
	return defaultTimeout, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
}
