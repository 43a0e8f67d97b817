package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"outstep/internal/pb"
)

// BenchmarkReservation reports, in virtual time, what reserving costs a run that could keep 1,000 slots busy.
func BenchmarkReservation(b *testing.B) {
	for _, callLatency := range []time.Duration{time.Second, 50 * time.Millisecond} {
		for _, saveLatency := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, time.Second / 10} {
			b.Run(fmt.Sprintf("call=%s/save=%s", callLatency, saveLatency), func(b *testing.B) {
				for b.Loop() {
					simulateReservations(b, callLatency, saveLatency)
				}
			})
		}
	}
}

// simulateReservations draws both latencies from exponential distributions with the given means.
func simulateReservations(b *testing.B, callLatency, saveLatency time.Duration) {
	const slotCount = 1000
	dispatcher, random := New(1), rand.New(rand.NewPCG(1, 1))
	dispatcher.AddWorker(0, &pb.Announcement{SlotCount: slotCount})
	spec, board := buildRow(5*slotCount, 200, nil)
	run := startRun(dispatcher, spec, board)

	var (
		events                     timerHeap
		now                        time.Duration
		busySeconds, unusedSeconds float64
	)
	scheduleEvent := func(mean time.Duration, callback func()) {
		events.schedule(now+time.Duration(random.ExpFloat64()*float64(mean)), callback)
	}
	for now < time.Minute {
		decisions := dispatcher.Decide(now)
		for _, start := range decisions.Starts {
			scheduleEvent(callLatency, func() {
				dispatcher.FinishCall(now, start.Worker, &pb.CallReport{CallId: uint64(start.Call)})
				run.Advance(start.Agent, run.GetState(start.Agent))
			})
		}
		for range decisions.LedgerSaves {
			ledger := run.PrepareLedger()
			scheduleEvent(saveLatency, func() { run.HandleLedgerSaved(ledger) })
		}
		next, _ := events.getEarliest()
		if deadline, ok := dispatcher.GetDeadline(); ok {
			next = min(next, max(now, deadline))
		}
		busySeconds += float64(dispatcher.GetStatistics().BusySlotCount) * (next - now).Seconds()
		unusedSeconds += float64(run.ledger.CountReservedCalls()) * (next - now).Seconds()
		now = next
		events.fireExpired(now)
	}
	b.ReportMetric(100*(1-busySeconds/slotCount/now.Seconds()), "idle-%")
	b.ReportMetric(unusedSeconds/now.Seconds(), "mean-unused-calls")
	b.ReportMetric(float64(run.GetStatistics().LedgerVersion)/now.Seconds(), "saves/s")
}
