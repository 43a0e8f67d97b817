package dispatch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/numeric"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// service answers a fixture's calls in virtual time.
type service struct {
	*fixture
	// respond returns the latency and the report of a call.
	respond func(Start) (time.Duration, *pb.CallReport)
	// observeReport, unless nil, sees each report before the dispatcher does.
	observeReport func(Start, *pb.CallReport)
	responses     timerHeap
	open          map[CallID]Start
	maxOpenCount  int
	// counts is by outcome, and covers the latest serveCalls.
	counts  map[pb.Outcome]int
	skipped []world.AgentStep
}

// newService has one run with an agent for each slot, and endpoints about which nothing is known.
func newService(t *testing.T, model *pb.Model, slotCounts ...int32) *service {
	fixture := newFixture(t, slotCounts...)
	setWindows(fixture.addRun(int32(fixture.statistics.SlotCount), 200, model), admission.InitialWindow)
	return &service{fixture: fixture, open: map[CallID]Start{}, respond: respondInASecond}
}

func respondInASecond(start Start) (time.Duration, *pb.CallReport) {
	random := rand.New(rand.NewPCG(uint64(start.Agent), uint64(start.Step)))
	return numeric.ConvertSeconds(0.5 + random.Float64()), &pb.CallReport{}
}

func rejectCall(retryAfter time.Duration) (time.Duration, *pb.CallReport) {
	report := &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED, RetryAfter: durationpb.New(retryAfter)}
	return 2 * time.Millisecond, report
}

// serveCalls lets duration pass, and returns the number of calls that succeeded.
func (service *service) serveCalls(duration time.Duration) int {
	service.counts, service.maxOpenCount = map[pb.Outcome]int{}, 0
	for endTime := service.now + duration; service.now < endTime; service.responses.fireExpired(service.now) {
		for _, start := range service.takeStarts(0) {
			service.open[start.Call] = start
			if start.SkipError != "" {
				service.scheduleReport(start.Call)(time.Millisecond, &pb.CallReport{Unbilled: true})
			} else {
				service.scheduleReport(start.Call)(service.respond(start))
			}
		}
		for _, canceled := range service.Cancels {
			service.scheduleReport(canceled.Call)(0, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED})
		}
		service.Cancels, service.maxOpenCount = nil, max(service.maxOpenCount, len(service.open))
		service.now = endTime
		for _, getDeadline := range []func() (time.Duration, bool){service.GetDeadline, service.responses.getEarliest} {
			if deadline, ok := getDeadline(); ok {
				service.now = min(service.now, deadline)
			}
		}
	}
	return service.counts[pb.Outcome_OUTCOME_SUCCEEDED]
}

func (service *service) scheduleReport(id CallID) func(time.Duration, *pb.CallReport) {
	return func(latency time.Duration, report *pb.CallReport) {
		service.responses.schedule(service.now+latency, func() {
			start, isOpen := service.open[id]
			if !isOpen {
				return
			}
			delete(service.open, id)
			service.counts[report.Outcome]++
			if service.observeReport != nil {
				service.observeReport(start, report)
			}
			service.sendReport(start, report)
			if run := service.findRun(start.Run); report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && !start.IsReplay {
				run.Advance(start.Agent, run.GetState(start.Agent))
				if start.SkipError != "" {
					service.skipped = append(service.skipped, start.AgentStep)
					added := &pb.Progress{SavedSteps: 1, SkippedSteps: 1}
					run.SetProgress(pb.SumProgress([]*pb.Progress{run.ledger.GetProgress(), added}))
				}
			}
		})
	}
}

func TestRetryAfterPausesTheEndpointForAllWorkersAndRuns(t *testing.T) {
	for status, expectedCount := range map[int32]int{429: 0, statusConflict: 9 - routing.FailureThreshold} {
		fixture, model := newFixture(t, routing.FailureThreshold), &pb.Model{Urls: []string{"http://a.invalid"}}
		fixture.addIsolatedAgents(4, model)
		_, report := rejectCall(10 * time.Second)
		report.HttpStatus = status
		for _, start := range fixture.takeStarts(0) {
			fixture.sendReport(start, report)
		}
		fixture.addWorker(2, 20)
		fixture.addIsolatedAgents(5, model)
		require.Len(t, fixture.takeStarts(9*time.Second), expectedCount)
		fixture.addIsolatedAgents(3, &pb.Model{Urls: []string{"http://b.invalid"}})
		require.Len(t, fixture.takeStarts(0), 3)
		require.Len(t, fixture.takeStarts(2*time.Second), 9-expectedCount)
	}
}

func TestRetryAfterDoesNotPauseAnotherModelAtTheSameURL(t *testing.T) {
	buildModel := func(name string) *pb.Model {
		return &pb.Model{Urls: []string{"http://a.invalid"}, Openai: &pb.OpenAI{Model: name}}
	}
	fixture := newFixture(t, routing.FailureThreshold)
	fixture.addIsolatedAgents(4, buildModel("large"))
	_, report := rejectCall(time.Hour)
	for _, start := range fixture.takeStarts(0) {
		fixture.sendReport(start, report)
	}
	fixture.addWorker(2, 20)
	waiting := fixture.addIsolatedAgents(5, buildModel("large"))
	fixture.addIsolatedAgents(3, buildModel("small"))
	require.Len(t, fixture.takeStarts(time.Second), 3)
	waiting.SetModel(buildModel("small"))
	require.Len(t, fixture.takeStarts(time.Second), 5)
}

func TestALoopbackURLIsAnEndpointOnEachMachine(t *testing.T) {
	for url, expectedCount := range map[string]int{
		"http://localhost:1": 2 * admission.InitialWindow, "http://[::1]:1": 2 * admission.InitialWindow,
		"http://a.invalid": admission.InitialWindow,
	} {
		fixture := newFixture(t)
		run := fixture.addIsolatedAgents(300, &pb.Model{Urls: []string{url}})
		for id, machine := range []string{"a", "a", "b"} {
			fixture.AddWorker(fixture.now, &pb.Announcement{WorkerId: uint64(id), SlotCount: 100, Machine: machine})
		}
		setWindows(run, admission.InitialWindow)
		require.Len(t, fixture.takeStarts(0), expectedCount, url)
		fixture.RemoveWorker(fixture.now, 2)
		fixture.takeStarts(machineRetention)
		require.Len(t, run.routes.List(), 1)
	}
}

func TestFailoverKeepsTheWindowAndTheRate(t *testing.T) {
	const interval = 10 * time.Millisecond
	for _, kind := range []string{"unlimited", "queue", "rate"} {
		service, freeTime := newService(t, nil, 1000), time.Duration(0)
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			latency, report := respondInASecond(start)
			delay := max(0, freeTime-service.now)
			if kind == "rate" && delay > 10*interval {
				return rejectCall(0)
			} else if kind != "unlimited" {
				freeTime = service.now + delay + interval
			}
			return latency + delay, report
		}
		service.serveCalls(2 * time.Minute)
		expectedCount := service.serveCalls(3 * time.Second)
		setWindows(service.failOver(), admission.InitialWindow)
		var running []Start
		for _, id := range slices.Sorted(maps.Keys(service.open)) {
			running = append(running, service.open[id])
		}
		service.addWorker(1, 1000, running...)
		assert.InEpsilon(t, expectedCount, service.serveCalls(3*time.Second), 0.07, kind)
		assert.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 10, kind)
		assert.Equal(t, kind == "unlimited", service.maxOpenCount > 600, kind)
	}
}

func TestTheCallsOfAnUnresponsiveWorkerAreRepeatedWithTheSameKey(t *testing.T) {
	service := newService(t, nil, 16, 16, 16, 16)
	service.serveCalls(10 * time.Second)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		require.Zero(t, start.KeyVariant)
		if start.Worker == 4 {
			return time.Minute, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED}
		}
		return respondInASecond(start)
	}
	for range 20 {
		clock := service.runs[0].GetLowestClock()
		service.serveCalls(10 * time.Second)
		require.Greater(t, service.runs[0].GetLowestClock(), clock)
	}
}

func TestSlowCallsOnHealthyPathsAreNeverCanceled(t *testing.T) {
	for _, share := range []float64{0.01, 0.1, 0.5, 1} {
		model := &pb.Model{Urls: []string{"http://a.invalid", "http://b.invalid"}}
		service, random := newService(t, model, 16, 16, 16, 16), rand.New(rand.NewPCG(1, 1))
		service.serveCalls(10 * time.Second)
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if random.Float64() < share {
				return 50 * time.Second, &pb.CallReport{}
			}
			return respondInASecond(start)
		}
		require.Positive(t, service.serveCalls(3*time.Minute))
		assert.Zero(t, service.counts[pb.Outcome_OUTCOME_CANCELED], share)
	}
}

func TestAWorkerThatAloneLostItsPathGetsNoRetry(t *testing.T) {
	service, lostCount := newService(t, nil, 1, 1, 1, 1), 0
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.Worker != 4 {
			return respondInASecond(start)
		}
		lostCount++
		return 7 * time.Second, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_FAILED, IsPathLost: true}
	}
	service.serveCalls(time.Minute)
	require.Equal(t, 1, lostCount)
}

func TestMaxUsagePerSecondHoldsWhateverShareOfStepsIsFree(t *testing.T) {
	service := newService(t, &pb.Model{MaxUsagePerSecond: usageMap{"tokens": 30_000}}, 500)
	random := rand.New(rand.NewPCG(1, 1))
	for _, paidShare := range []float64{1, 0.1, 1} {
		total := 0.0
		service.respond = func(Start) (time.Duration, *pb.CallReport) {
			if random.Float64() > paidShare {
				return time.Millisecond, &pb.CallReport{}
			}
			cost := 1000 * random.ExpFloat64()
			total += cost
			return time.Second, &pb.CallReport{Usage: usageMap{"tokens": cost}}
		}
		service.serveCalls(100 * time.Second)
		assert.InDelta(t, 0.985, total/100/30_000, 0.025, paidShare)
		assert.Less(t, service.maxOpenCount, 100)
	}
}

func TestMaxUsagePerSecondNamesATotalThatIsNeverReported(t *testing.T) {
	service := newService(t, &pb.Model{MaxUsagePerSecond: usageMap{"tokns": 1}}, 50)
	service.serveCalls(2 * time.Minute)
	require.Contains(t, service.runs[0].GetStatistics().LastError, `cannot limit "tokns"`)
}

func TestBottleneckOfAnOutageIsTheBackendWhateverTheEarlierOverhead(t *testing.T) {
	service := newService(t, nil, 50, 50)
	service.respond = func(Start) (time.Duration, *pb.CallReport) {
		return time.Second, &pb.CallReport{LatencyMicroseconds: 1000}
	}
	service.serveCalls(10 * time.Second)
	service.respond = outagesByName["502"]
	service.serveCalls(10 * time.Second)
	require.Equal(t, BottleneckBackend, service.runs[0].GetBottleneck(service.now))
}

func TestBottleneckNamesWhatHoldsTheRunBack(t *testing.T) {
	for expected, prepare := range map[Bottleneck]func(*service){
		BottleneckDependencies: func(*service) {},
		BottleneckNone:         func(service *service) { service.runs[0].Pause() },
		BottleneckSlots:        func(service *service) { service.DrainWorker(2) },
		BottleneckLimit:        func(service *service) { service.runs[0].SetModel(&pb.Model{MaxCallsPerSecond: 5}) },
		BottleneckBackend: func(service *service) {
			service.respond = func(start Start) (time.Duration, *pb.CallReport) {
				if len(service.open) > 20 {
					return rejectCall(0)
				}
				return respondInASecond(start)
			}
		},
		BottleneckOutstep: func(service *service) {
			service.DrainWorker(2)
			service.respond = func(Start) (time.Duration, *pb.CallReport) {
				return time.Second, &pb.CallReport{LatencyMicroseconds: 1000}
			}
		},
	} {
		service := newService(t, nil, 50, 50)
		prepare(service)
		service.serveCalls(20 * time.Second)
		assert.Equal(t, expected.String(), service.runs[0].GetBottleneck(service.now).String())
	}
}

// banOracle finds the Retry-After of an endpoint that accepts no call.
type banOracle struct {
	// rejectionCount first attempts were rejected since firstTime, and no call had another outcome.
	rejectionCount        int
	firstTime, resumeTime time.Duration
	openCalls             []CallID
}

func (oracle *banOracle) observeReport(now time.Duration, id CallID, report *pb.CallReport, isRetry bool) {
	oracle.openCalls = slices.DeleteFunc(oracle.openCalls, func(other CallID) bool { return other == id })
	switch isRejected := report.Outcome == pb.Outcome_OUTCOME_REJECTED; {
	case !isRejected:
		oracle.rejectionCount = 0
	case isRetry:
	case oracle.rejectionCount == 0:
		oracle.rejectionCount, oracle.firstTime = 1, now
	default:
		oracle.rejectionCount++
		if oracle.rejectionCount >= 3 && len(oracle.openCalls) == 0 &&
			now-oracle.firstTime >= 1100*time.Millisecond {
			oracle.resumeTime = max(oracle.resumeTime, now+report.RetryAfter.AsDuration())
		}
	}
}

func TestAdmissionHonorsPausesAndRecoversFromAnyFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	rapid.Check(t, func(property *rapid.T) {
		urls := []string{"http://a.invalid", "http://localhost:1", "http://c.invalid"}
		model := &pb.Model{Urls: urls[:rapid.IntRange(1, 3).Draw(property, "urls")], RetryTimeout: durationpb.New(1e15)}
		slotCounts := rapid.SliceOfN(rapid.Int32Range(1, 8), 1, 3).Draw(property, "slots")
		service := newService(t, model, slotCounts...)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(property, "seed"), 0))
		var faultShares [3]float64
		stepResumeTimes := map[world.AgentStep]time.Duration{}
		var oracles [3]banOracle
		service.observeReport = func(start Start, report *pb.CallReport) {
			_, hasFailed := stepResumeTimes[start.AgentStep]
			stepResumeTimes[start.AgentStep] = service.now + report.RetryAfter.AsDuration()
			oracles[start.URLIndex].observeReport(service.now, start.Call, report, hasFailed)
		}
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			oracle := &oracles[start.URLIndex]
			oracle.openCalls = append(oracle.openCalls, start.Call)
			resumeTime := max(oracle.resumeTime, stepResumeTimes[start.AgentStep])
			if service.now < resumeTime {
				property.Fatalf("a call started %v before the end of Retry-After", resumeTime-service.now)
			}
			if random.Float64() >= faultShares[start.URLIndex] {
				return respondInASecond(start)
			}
			latency := []time.Duration{time.Millisecond, 5 * time.Second, time.Minute}[random.IntN(3)]
			report := &pb.CallReport{Outcome: pb.Outcome(random.IntN(int(pb.Outcome_OUTCOME_INVALID)))}
			if report.Outcome == pb.Outcome_OUTCOME_REJECTED && random.IntN(2) == 0 {
				report.RetryAfter = durationpb.New(time.Second)
			}
			return latency, report
		}
		for range 3 {
			for index := range faultShares {
				faultShares[index] = rapid.SampledFrom([]float64{0, 0.1, 1}).Draw(property, "fault_share")
			}
			service.serveCalls(time.Minute)
			var callCounts [3]int
			for _, start := range service.open {
				callCounts[start.URLIndex]++
			}
			for _, route := range service.runs[0].routes.List() {
				require.Equal(property, callCounts[route.URLIndex], route.CallCount)
				require.True(property, 0 <= route.RunningCount && route.RunningCount <= route.CallCount)
				require.GreaterOrEqual(property, route.GetLimits().MaxRunningCount, 1.0)
			}
		}
		clear(faultShares[:])
		service.serveCalls(routing.MaxSuspension + time.Minute)
		require.Greater(property, service.serveCalls(100*time.Second), 85*service.statistics.SlotCount)
	})
}

func TestAFailoverKeepsTheWindowOfAnUnresponsiveEndpoint(t *testing.T) {
	service := newService(t, nil, 500)
	service.respond = timeOutCall
	service.serveCalls(10 * defaultTimeout)
	service.saveLedger(service.runs[0])
	setWindows(service.failOver(), admission.InitialWindow)
	service.addWorker(1, 500)
	service.serveCalls(defaultTimeout)
	require.Less(t, service.maxOpenCount, admission.InitialWindow)
}

func TestAnUnresponsiveEndpointGetsFewCalls(t *testing.T) {
	service := newService(t, nil, 500)
	service.respond = timeOutCall
	service.serveCalls(2 * defaultTimeout)
	require.Equal(t, admission.InitialWindow, service.maxOpenCount)
	service.serveCalls(5 * defaultTimeout)
	require.Equal(t, 2, service.maxOpenCount)
}

func TestAnEndpointThatRejectsEveryCallGetsOneForEachRetryAfter(t *testing.T) {
	service := newService(t, nil, 500)
	service.serveCalls(10 * time.Second)
	service.respond = func(Start) (time.Duration, *pb.CallReport) { return rejectCall(10 * time.Second) }
	service.serveCalls(5 * time.Second)
	require.Less(t, service.counts[pb.Outcome_OUTCOME_REJECTED], 50)
	service.serveCalls(time.Minute)
	require.Equal(t, 6, service.counts[pb.Outcome_OUTCOME_REJECTED])
}

func TestNoCallReachesAnEndpointDuringItsRetryAfter(t *testing.T) {
	for _, duration := range []time.Duration{10 * time.Second, 45 * time.Second, time.Hour} {
		service := newServiceWithoutRuns(t, 2, 16)
		service.addColdRun(200, 1000, buildModelAt("a"))
		service.serveCalls(10 * time.Second)
		endTime := service.now + duration
		service.respond = func(Start) (time.Duration, *pb.CallReport) {
			return rejectCall(endTime - service.now)
		}
		service.serveCalls(5 * time.Second)
		service.serveCalls(duration - 6*time.Second)
		require.Zero(t, service.counts[pb.Outcome_OUTCOME_REJECTED], "calls after the first 5 s of %v", duration)
		service.respond = respondInASecond
		require.Greater(t, service.serveCalls(30*time.Second), 20*32, "calls after %v", duration)
	}
}

func TestAFewRejectedStepsOfASlowRunDoNotStopTheOthers(t *testing.T) {
	service, model := newServiceWithoutRuns(t, 2, 16), buildModelAt("a")
	model.MaxCallsPerSecond = 1
	service.addColdRun(200, 1000, model)
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if 10 <= start.Agent && start.Agent < 13 {
			return rejectCall(time.Minute)
		}
		return 10 * time.Millisecond, &pb.CallReport{}
	}
	earlyCount := service.serveCalls(80 * time.Second)
	require.Greater(t, service.serveCalls(70*time.Second), 55)
	require.Greater(t, earlyCount, 60, "calls during the first Retry-After")
}
