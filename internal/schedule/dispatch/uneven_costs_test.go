package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	"outstep/internal/pb"
)

const minUnevenCost, maxUnevenCost = 500, 2000

// unevenCosts is the model's own count of tokens.
type unevenCosts struct {
	total float64
	// unsavedExcess is the cost above minUnevenCost of the calls without a record, whose reports may be lost.
	unsavedExcess float64
}

func (cluster *billingCluster) buildUnevenModel(maxCost float64) *pb.Model {
	model := &pb.Model{Kind: pb.ModelKind_MODEL_KIND_HTTP, Budget: cluster.budget, Timeout: durationpb.New(time.Hour)}
	if cluster.speculates {
		model.HedgeBudget, model.PredictionBudget = 1, 1
	}
	if cluster.isExact {
		model.MaxUsagePerCall = usageMap{"tokens": maxCost}
	}
	return model
}

// resubmitModel mostly lowers the maximum, because a raised one overcharges earlier calls and so hides an undercharge.
func (cluster *billingCluster) resubmitModel() {
	maxCost := max(minUnevenCost, cluster.entry.Spec.Model.MaxUsagePerCall["tokens"]-minUnevenCost)
	if cluster.random.IntN(20) == 0 {
		maxCost = maxUnevenCost
	}
	leader := cluster.getLeader()
	for len(leader.unsaved) > 0 { // The catalog applies commands in order.
		cluster.stepCatalog()
	}
	cluster.entry = proto.CloneOf(cluster.entry)
	cluster.entry.RecordMaxCosts()
	cluster.entry.Spec.Model = cluster.buildUnevenModel(maxCost)
	leader.run.SetModel(cluster.entry.Spec.Model)
}

// chargeUnevenCost charges a call without usage the most under an exact budget, and otherwise no more than the mean.
func (cluster *billingCluster) chargeUnevenCost(call *billingCall) {
	report, cost := call.report, max(minUnevenCost, call.maxCost)
	report.HasContent, report.LatencyMicroseconds = true, 1e5+cluster.random.Int64N(1e5)
	switch {
	case report.Usage == nil:
	case cluster.random.IntN(5) == 0:
		report.Usage = []usageMap{nil, {"searches": 1}}[cluster.random.IntN(2)]
	case cluster.isExact: // A higher reported cost would keep the maximum from falling.
		cost = float64(cluster.random.IntN(minUnevenCost + 1))
		report.Usage["tokens"] = cost
	default:
		cost += float64(cluster.random.IntN(maxUnevenCost - minUnevenCost + 1))
		report.Usage["tokens"] = cost
		cluster.costs.unsavedExcess += cost - minUnevenCost
	}
	cluster.costs.total += cost
}

// computeMaxExcess returns the tokens by which docs/guides/budgets.md lets the run pass its budget.
func (cluster *billingCluster) computeMaxExcess() float64 {
	if cluster.isExact {
		return 0
	}
	return pb.MaxExcessCalls*maxUnevenCost + cluster.costs.unsavedExcess
}

func TestUnevenCostsStayWithinTheDocumentedBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, checkBilling(billingCase{
			seed:              rapid.Uint64().Draw(t, "seed"),
			budget:            usageMap{"tokens": rapid.SampledFrom([]float64{3e4, 6e4, 15e4}).Draw(t, "budget")},
			hasUnevenCosts:    true,
			isExact:           rapid.Bool().Draw(t, "is_exact"),
			losesWorkers:      rapid.Bool().Draw(t, "loses_workers"),
			hasBilledFailures: rapid.Bool().Draw(t, "has_billed_failures"),
			speculates:        rapid.Bool().Draw(t, "speculates"),
		}))
	})
}
