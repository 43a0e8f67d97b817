package coordinator

import (
	"slices"
	"time"

	"outstep/internal/cpucache"
	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
)

// While the dispatcher has a round interval (dispatch/round.go), reports and feed messages wait for the next round.
// Each stream keeps its order, so to every other part of the Core that is only a slower network.

type roundState struct {
	// collectedReports has messages with nothing but reports. Both lists are in order of arrival.
	collectedReports []MessageReceived
	collectedSteps   []StepsReceived
	nextRoundTime    time.Duration
	// reportBuffer is scratch space of finishCollectedCalls.
	reportBuffer []dispatch.WorkerReport
}

func (state *roundState) hasCollectedEvents() bool {
	return len(state.collectedReports)+len(state.collectedSteps) > 0
}

func (core *Core) collectsEvents() bool {
	return core.hasCollectedEvents() || core.dispatcher.GetRoundInterval() > 0
}

// hasOnlyReports covers the fields that handleMessage reads.
func hasOnlyReports(message *pb.WorkerMessage) bool {
	return len(message.GetDiscardedCallIds())+len(message.GetReturnedRecheckIds())+len(message.GetHeldResults())+
		len(message.GetUndecidedResults())+len(message.GetWarning()) == 0 &&
		message.GetBarrier() == 0 && !message.GetDraining() && !message.GetCannotSendRecords()
}

// deliverCollectedReports precedes any other event of the session.
func (core *Core) deliverCollectedReports(id SessionID) {
	core.collectedReports = slices.DeleteFunc(core.collectedReports, func(event MessageReceived) bool {
		if event.Session == id {
			core.deliverMessage(event)
		}
		return event.Session == id
	})
}

// finishRoundIfDue applies the reports first, so that fewer records overtake theirs.
func (core *Core) finishRoundIfDue() {
	if !core.hasCollectedEvents() || core.now < core.nextRoundTime {
		return
	}
	core.nextRoundTime = core.now + core.dispatcher.GetRoundInterval()
	core.dispatcher.BeginRound(core.now)
	core.finishCollectedCalls()
	core.applyCollectedSteps()
}

func (core *Core) finishCollectedCalls() {
	events, reports := core.collectedReports, core.reportBuffer
	for index, event := range events {
		cpucache.RunAhead(events, index,
			func(event *MessageReceived) { cpucache.Load(&event.Message.Reports) },
			func(event *MessageReceived) { cpucache.LoadSlice(event.Message.Reports) },
			func(event *MessageReceived) {
				for _, report := range event.Message.Reports {
					cpucache.Load(report)
				}
			})
		sender := core.sessions[event.Session]
		if sender == nil || sender.heldMessages != nil {
			core.deliverMessage(event)
			continue
		}
		for _, report := range event.Message.GetReports() {
			report = core.checkResponder(sender.workerID, report)
			reports = append(reports, dispatch.WorkerReport{Worker: sender.workerID, Report: report})
		}
	}
	core.dispatcher.FinishCalls(core.now, reports)
	clear(events)
	clear(reports)
	core.collectedReports, core.reportBuffer = events[:0], reports[:0]
}
