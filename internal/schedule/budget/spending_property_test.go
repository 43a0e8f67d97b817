package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// paidCall is a call that the model has charged for, whose report is outstanding.
type paidCall struct {
	report *pb.CallReport
	step   world.AgentStep
	// isSaved is set if its record has overtaken its report.
	isSaved bool
}

// randomSpender drives a Ledger with a model that keeps its own count.
type randomSpender struct {
	*spender
	random  *rand.Rand
	calls   []paidCall
	saved   map[world.AgentStep]bool
	stored  *pb.Ledger
	isExact bool
	// maxCost bounds the cost of the next calls.
	maxCost, callCount int
	chargedTotal       float64
}

const (
	randomBudget, highestRandomCost = 300_000, 4000
	// hiddenCost is the lowest cost under an estimated budget, and that of each call there that does not report it.
	hiddenCost = 500
)

func (spender *randomSpender) resubmitModel() {
	model := &pb.Model{Kind: spender.entry.Spec.Model.GetKind(), Budget: usageMap{"tokens": randomBudget}}
	// A raised maximum overcharges earlier calls, which would hide an undercharge, so that is rare.
	drawnCost := []int{hiddenCost, 1000, highestRandomCost}[spender.random.IntN(3)]
	if !spender.isExact || spender.maxCost == 0 || drawnCost < spender.maxCost || spender.random.IntN(20) == 0 {
		spender.maxCost = drawnCost
	}
	if spender.isExact {
		model.MaxUsagePerCall = usageMap{"tokens": float64(spender.maxCost)}
	}
	var running []RunningCall
	for _, call := range spender.calls {
		running = append(running, RunningCall{ID: call.report.CallId, MayBeSaved: call.isSaved})
	}
	spender.stored = spender.PrepareVersion(Demand{})
	spender.SetModel(model, running...)
}

func (spender *randomSpender) startRandomCall() {
	random := spender.random
	spender.callCount++
	call := paidCall{
		report: &pb.CallReport{CallId: uint64(spender.callCount), HasContent: true},
		step:   world.AgentStep{Step: world.Step(spender.callCount)},
	}
	if len(spender.calls) > 0 && random.IntN(4) == 0 { // a hedge
		call.step = spender.calls[random.IntN(len(spender.calls))].step
	}
	cost := hiddenCost + random.IntN(spender.maxCost-hiddenCost+1)
	if spender.isExact {
		cost = random.IntN(hiddenCost + 1) // A higher reported cost would keep the maximum from falling.
	}
	call.report.Usage, call.report.LatencyMicroseconds = usageMap{"tokens": float64(cost)}, 2e6
	if random.IntN(3) == 0 {
		call.report.Usage, call.report.LatencyMicroseconds = []usageMap{nil, {"searches": 1}}[random.IntN(2)], 1e5
		cost = hiddenCost
		if spender.isExact {
			cost = spender.maxCost
		}
	}
	if random.IntN(5) == 0 {
		call.report.Outcome = pb.Outcome_OUTCOME_FAILED
	}
	spender.ObserveStart(1)
	spender.calls, spender.chargedTotal = append(spender.calls, call), spender.chargedTotal+float64(cost)
}

func (spender *randomSpender) saveRecord(call *paidCall) {
	if call.report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && !spender.saved[call.step] {
		spender.saved[call.step], call.isSaved = true, true
		spender.SetProgress(pb.SumProgress([]*pb.Progress{spender.progress, {SavedSteps: 1, Usage: call.report.Usage}}))
	}
}

func (spender *randomSpender) reportCall(index int) {
	call := &spender.calls[index]
	usage := spender.ObserveReport(1, call.report, call.report.GetModelLatency(), nil)
	spender.saveRecord(call)
	if call.report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && !call.isSaved {
		spender.AddAbandonedUsage(call.step, Result{Usage: usage}, false)
	}
	spender.calls = slices.Delete(spender.calls, index, index+1)
}

// crashCoordinator loses the reports since the latest save, and those of the running calls, whose records are saved.
func (spender *randomSpender) crashCoordinator() {
	for index := range spender.calls {
		spender.saveRecord(&spender.calls[index])
	}
	spender.calls, spender.stored.Calls = nil, int64(spender.callCount) // The worker announces its count.
	spender.start(&pb.Run{Spec: spender.entry.Spec, Ledger: spender.stored}, spender.progress)
}

// spendRandomly returns what the model has charged when the budget admits no further call.
func spendRandomly(seed uint64, isExact bool) float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	kind := []pb.ModelKind{pb.ModelKind_MODEL_KIND_HTTP, pb.ModelKind_MODEL_KIND_OPENAI}[random.IntN(2)]
	spender := &randomSpender{
		spender: newSpender(1+random.IntN(64), &pb.Model{Kind: kind, Budget: usageMap{"tokens": randomBudget}}),
		random:  random, isExact: isExact, saved: map[world.AgentStep]bool{},
	}
	spender.resubmitModel()
	for {
		for len(spender.calls) < spender.slotCount && spender.AdmitsCall(len(spender.calls)) {
			spender.startRandomCall()
		}
		if len(spender.calls) == 0 {
			return spender.chargedTotal
		}
		switch event, index := random.IntN(100), random.IntN(len(spender.calls)); {
		case event == 0:
			spender.crashCoordinator()
		case event < 3:
			spender.resubmitModel()
		case event < 10:
			spender.stored = spender.PrepareVersion(Demand{})
		case event < 30:
			spender.saveRecord(&spender.calls[index])
		default:
			spender.reportCall(index)
		}
	}
}

func TestRandomSpendingStaysWithinTheDocumentedBound(t *testing.T) {
	for isExact, bound := range map[bool]float64{true: randomBudget, false: randomBudget + 8*highestRandomCost} {
		highestTotal := 0.0
		for seed := range uint64(300) {
			total := spendRandomly(seed, isExact)
			require.LessOrEqual(t, total, bound, "seed=%d, isExact=%t", seed, isExact)
			highestTotal = max(highestTotal, total)
		}
		t.Logf("isExact=%t: the highest total is %g", isExact, highestTotal)
		require.Greater(t, highestTotal, 0.9*randomBudget, "isExact=%t", isExact)
	}
}
