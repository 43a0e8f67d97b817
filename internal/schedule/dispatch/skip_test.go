package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func buildSkippingModel(maxSkippedCount int64, hosts ...string) *pb.Model {
	model := buildModelAt(hosts...)
	model.MaxSkippedSteps = maxSkippedCount
	return model
}

var faultyStep = world.AgentStep{Step: 3}

func isFaultyStep(start Start) bool { return start.AgentStep == faultyStep }

func TestAStepThatAlwaysFailsIsSkippedAlone(t *testing.T) {
	for name, duration := range map[string]time.Duration{
		"401": 40 * time.Second, "502": 40 * time.Second, "not JSON": 70 * time.Second, "429": 13 * time.Minute,
	} {
		for _, shape := range townShapes {
			for _, hosts := range [][]string{{"a"}, {"a", "b", "c"}} {
				t.Run(fmt.Sprint(name, shape, hosts), func(t *testing.T) {
					service, attemptCount := newServiceWithoutRuns(t, 4, 8), 0
					run := service.addColdRun(shape.agentCount, shape.spacing, buildSkippingModel(1, hosts...))
					run.SetLastStep(10)
					service.injectFault(func(start Start) (time.Duration, *pb.CallReport) {
						attemptCount++
						return outagesByName[name](start)
					}, isFaultyStep)
					service.serveCalls(duration + 65*time.Second*time.Duration(shape.agentCount)/200)
					require.Equal(t, []world.AgentStep{faultyStep}, service.skipped)
					require.Greater(t, attemptCount, minOwnFailureCount)
					service.serveCalls(time.Minute)
					require.Zero(t, run.getRemainingStepCount())
					require.Empty(t, service.Pauses)
				})
			}
		}
	}
}

func TestAStepIsSkippedAlthoughTheWorkerOfItsWitnessIsLost(t *testing.T) {
	service := newServiceWithoutRuns(t, 2, 16)
	run := service.addColdRun(20, 1, buildSkippingModel(1, "a"))
	service.injectFault(outagesByName["502"], isFaultyStep)
	for run.replay.call == nil || run.replay.call.state != callEnded {
		service.serveCalls(time.Millisecond)
	}
	service.RemoveWorker(service.now, WorkerID(run.replay.call.worker.ID))
	service.serveCalls(2 * time.Minute)
	require.Equal(t, []world.AgentStep{faultyStep}, service.skipped)
}

func TestATimeoutSkipsNoStep(t *testing.T) {
	for _, respond := range []responder{respondWithTimeout, outagesByName["slow 504"]} {
		service := newServiceWithoutRuns(t, 4, 8)
		service.addColdRun(20, 1, buildSkippingModel(1, "a"))
		service.injectFault(respond, isFaultyStep)
		service.serveCalls(9 * time.Minute)
		require.Empty(t, service.Pauses)
		service.serveCalls(7 * time.Minute)
		require.Len(t, service.Pauses, 1)
		require.Empty(t, service.skipped)
	}
}

func TestTheLimitOnSkippedStepsIsExactAndCanBeRaised(t *testing.T) {
	for _, hasFailovers := range []bool{false, true} {
		service := newServiceWithoutRuns(t, 1, 32)
		run := service.addColdRun(20, 1000, buildSkippingModel(2, "a"))
		run.SetLastStep(4)
		service.injectFault(outagesByName["502"], func(start Start) bool { return start.Step == 3 && start.Agent < 5 })
		for _, limit := range []int{2, 4, 5} {
			service.Pauses = nil
			run.SetModel(buildSkippingModel(int64(limit), "a"))
			run.Resume()
			for range 10 {
				service.serveCalls(time.Minute)
				if hasFailovers && len(service.Pauses) == 0 {
					run = service.failOver()
					run.SetLastStep(4)
					service.addWorker(1, 32)
				}
			}
			require.Len(t, service.skipped, limit)
			if limit < 5 {
				require.Len(t, service.Pauses, 1)
				require.Contains(t, service.Pauses[0].Cause, fmt.Sprint("model.max_skipped_steps is ", limit))
			}
		}
		require.Empty(t, service.Pauses)
		require.Zero(t, run.getRemainingStepCount())
	}
}

// Each fault spares some attempts at every step, except for faultyStep.
func TestNoHealthyStepIsSkipped(t *testing.T) {
	var service *service
	random := rand.New(rand.NewPCG(1, 1))
	rotateBackends := func(brokenCount, backendCount int) func(Start) bool {
		callCount := 0
		return func(Start) bool { callCount++; return callCount%backendCount < brokenCount }
	}
	for name, isAffected := range map[string]func(Start) bool{
		"one backend of four":    func(Start) bool { return random.IntN(4) == 0 },
		"three backends of four": func(Start) bool { return random.IntN(4) > 0 },
		"one of two in turn":     rotateBackends(1, 2),
		"one of four in turn":    rotateBackends(1, 4),
		"two of three in turn":   rotateBackends(2, 3),
		"three of four in turn":  rotateBackends(3, 4),
		"one worker":             func(start Start) bool { return start.Worker == 1 },
		"three workers of four":  func(start Start) bool { return start.Worker > 1 },
		"one URL":                func(start Start) bool { return start.URLIndex == 1 },
		"one path":               func(start Start) bool { return start.Worker == 1 && start.URLIndex == 0 },
		"short outages":          func(Start) bool { return service.now%(700*time.Millisecond) < 400*time.Millisecond },
		"long outages":           func(Start) bool { return service.now%(40*time.Second) < 8*time.Second },
	} {
		for _, failureName := range []string{"502", "not JSON"} {
			for _, shape := range townShapes {
				for _, hosts := range [][]string{{"a"}, {"a", "b"}} {
					t.Run(fmt.Sprint(name, failureName, shape, hosts), func(t *testing.T) {
						service = newServiceWithoutRuns(t, 4, 2)
						run := service.addColdRun(shape.agentCount, shape.spacing, buildSkippingModel(100, hosts...))
						run.SetLastStep(max(5, world.Step(400/shape.agentCount)))
						service.serveCalls(2 * time.Second)
						service.injectFault(outagesByName[failureName],
							func(start Start) bool { return isAffected(start) || isFaultyStep(start) })
						faultyCount := max(0, min(1, int(faultyStep.Step-run.GetClock(0))))
						for range 240 {
							if service.serveCalls(time.Minute); run.getRemainingStepCount() == 0 {
								break
							}
						}
						assert.Subset(t, []world.AgentStep{faultyStep}, service.skipped)
						assert.LessOrEqual(t, len(service.skipped), faultyCount)
						assert.Zero(t, run.getRemainingStepCount())
						assert.Empty(t, service.Pauses)
					})
				}
			}
		}
	}
}

func TestTheShareOfFailuresSetsTheAttemptsBeforeASkip(t *testing.T) {
	// 0.25^20 is just below 1e-12.
	for share, bounds := range map[float64][2]int{0: {minOwnFailureCount + 1, 11}, 0.25: {21, 35}} {
		service, attemptCount := newServiceWithoutRuns(t, 4, 64), 0
		service.addColdRun(1000, 1000, buildSkippingModel(1, "a"))
		respond := applyAtRandom(share, outagesByName["not JSON"])
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			if isFaultyStep(start) {
				attemptCount++
				return outagesByName["not JSON"](start)
			}
			return respond(start)
		}
		service.serveCalls(2 * time.Minute)
		require.Equal(t, []world.AgentStep{faultyStep}, service.skipped)
		require.True(t, bounds[0] <= attemptCount && attemptCount <= bounds[1], "%d at %v", attemptCount, share)
	}
}

func TestAWitnessMustRequestTheModelOfItsStep(t *testing.T) {
	for _, shape := range townShapes {
		if shape.agentCount < 20 {
			continue
		}
		service := newServiceWithoutRuns(t, 4, 8)
		run := service.addColdRun(shape.agentCount, shape.spacing, buildSkippingModel(100, "a"))
		run.SetLastStep(8)
		const rareAgent, faultyStep = 10, 6
		isRare := func(start Start) bool { return start.Agent >= rareAgent && start.Agent < rareAgent+3 }
		hasOutageBegun, hasOutageEnded := false, false
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			latency, report := respondInASecond(start)
			hasOutageBegun = hasOutageBegun || isRare(start) && start.Step == 3
			if isRare(start) && hasOutageBegun && !hasOutageEnded ||
				start.Agent == rareAgent && start.Step == faultyStep {
				latency, report = outagesByName["502"](start)
			}
			if report.ModelDigest = 1; isRare(start) {
				report.ModelDigest = 2
			}
			return latency, report
		}
		serveCalls := func() {
			for range 600 {
				service.serveCalls(time.Second)
				for _, read := range service.InputReads {
					require.True(t, read.PrefersAgent)
					run.SetKeptInput(&pb.KeptInput{Agent: int32(read.Agent), Step: 1})
				}
				service.InputReads = nil
			}
		}
		serveCalls()
		require.Empty(t, service.skipped, shape)
		hasOutageEnded = true
		serveCalls()
		require.Equal(t, []world.AgentStep{{Agent: rareAgent, Step: faultyStep}}, service.skipped, shape)
		require.Zero(t, run.getRemainingStepCount(), shape)
		require.Empty(t, service.Pauses, shape)
	}
}
