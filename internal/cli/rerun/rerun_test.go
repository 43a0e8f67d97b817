package rerun

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestASampleHasItsSizeAndIsUniform(t *testing.T) {
	const drawCount = 10_000
	counts := map[int64]int{}
	for range drawCount {
		isSelected, selectedCount := DrawSample(3, 12), 0
		for ordinal := range int64(12) {
			if isSelected(ordinal) {
				counts[ordinal]++
				selectedCount++
			}
		}
		require.Equal(t, 3, selectedCount)
	}
	require.Len(t, counts, 12)
	for ordinal, count := range counts {
		require.InDelta(t, drawCount/4, count, 350, "ordinal %d", ordinal) // 8 standard deviations
	}
}

func TestTheMeterAdmitsOnlyTheCallsThatItsAllowanceCovers(t *testing.T) {
	costTokens := func(amount float64) cost {
		return cost{usage: []world.Usage{{Name: "tokens", Amount: amount}}}
	}
	for description, testCase := range map[string]struct {
		name          string
		meanCost      float64
		cost          cost
		expectedCount int64
	}{
		"calls":                {"calls", 1, costTokens(1000), 100},
		"tokens at the mean":   {"tokens", 5, costTokens(5), 20},
		"cheaper calls":        {"tokens", 20, costTokens(10), 9},
		"dearer calls":         {"tokens", 1, costTokens(10), 10},
		"unknown costs":        {"tokens", 5, cost{}, 20},
		"no mean from the run": {"tokens", 0, costTokens(50), 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			meter := newMeter(&pb.Reservation{
				Allowances: map[string]float64{testCase.name: 100},
				MeanCosts:  map[string]float64{testCase.name: testCase.meanCost},
			})
			require.NoError(t, meter.startCall())
			meter.endCall(cost{isUnbilled: true})
			var callCount atomic.Int64
			var slots sync.WaitGroup
			for range 8 {
				slots.Go(func() {
					for ; meter.startCall() == nil; callCount.Add(1) {
						time.Sleep(time.Second)
						meter.endCall(testCase.cost)
					}
				})
			}
			slots.Wait()
			require.Equal(t, testCase.expectedCount, callCount.Load(), description)
			require.InDelta(t, 95, meter.getSpending()[testCase.name], 5, description)
		})
	}
}

func TestTheMeterChargesEachResponseWithoutUsageThatIsNotEmpty(t *testing.T) {
	meter := newMeter(&pb.Reservation{
		Allowances: map[string]float64{"tokens": 100}, MeanCosts: map[string]float64{"tokens": 10},
	})
	empty, unreported := cost{mayBeFree: true}, cost{mayBeFree: true, hasContent: true}
	paid := cost{usage: []world.Usage{{Name: "tokens", Amount: 10}}}
	for _, ended := range []cost{empty, unreported, paid, empty, unreported} {
		require.NoError(t, meter.startCall())
		meter.endCall(ended)
	}
	require.Equal(t, map[string]float64{"tokens": 30}, meter.getSpending())
}

func TestTheMeterAdmitsMoreThanEightCallsOnlyIfTheBudgetCoversTheCeiling(t *testing.T) {
	for unreserved, expectedCount := range map[float64]int64{0: 8, 490_000: 50} {
		meter := newMeter(&pb.Reservation{
			Allowances: map[string]float64{"tokens": 10_000}, MeanCosts: map[string]float64{"tokens": 10},
			CostCeilings:      map[string]float64{"tokens": 10_000},
			UnreservedAmounts: map[string]float64{"tokens": unreserved},
		})
		for meter.findExhausted() == "" {
			require.NoError(t, meter.startCall())
		}
		require.Equal(t, expectedCount, meter.runningCount)
	}
}

func TestTheMeterOfAnExactBudgetChargesEveryResponseWithoutUsage(t *testing.T) {
	maxCosts := map[string]float64{"tokens": 10}
	meter := newMeter(&pb.Reservation{Allowances: maxCosts, MeanCosts: maxCosts, MaxCosts: maxCosts})
	require.NoError(t, meter.startCall())
	meter.endCall(cost{mayBeFree: true})
	require.Error(t, meter.startCall())
}
