package routing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
)

// unusedController implements only the methods that SetModel calls.
type unusedController struct{ admission.Controller }

func (unusedController) AssumeCapacity(float64)      {}
func (unusedController) FixConcurrency(int)          {}
func (unusedController) GetLimits() admission.Limits { return admission.Limits{MaxRunningCount: 8} }

// buildCluster has one worker with two slots for each of machineNames.
func buildCluster(urls []string, machineNames ...string) (cluster *Cluster, table *Table, workers []*Worker) {
	cluster = NewCluster(func(admission.Controller) admission.Controller { return unusedController{} })
	table = cluster.AddTable()
	table.SetModel(&pb.Model{Urls: urls})
	for _, name := range machineNames {
		worker := &Worker{SlotCount: 2}
		cluster.AddWorker(worker, name)
		cluster.OfferWorker(worker)
		workers = append(workers, worker)
	}
	return cluster, table, workers
}

func TestPeekWorker_MatchesAScanOfAllPaths(t *testing.T) {
	type pair struct {
		endpoint *Endpoint
		worker   *Worker
	}
	events := rapid.SampledFrom([]string{"start", "end", "fail", "suspend", "resume", "succeed", "check"})
	rapid.Check(t, func(t *rapid.T) {
		cluster, table, workers := buildCluster([]string{"http://a.invalid", "http://localhost"}, "a", "a", "b")
		isFailing, isSuspended := map[pair]bool{}, map[pair]bool{}
		for range 100 {
			route := table.routes[rapid.IntRange(0, len(table.routes)-1).Draw(t, "route")]
			worker := workers[rapid.IntRange(0, len(workers)-1).Draw(t, "worker")]
			if !route.IsReachableFrom(worker) {
				continue
			}
			switch key := (pair{route.Endpoint, worker}); events.Draw(t, "event") {
			case "start":
				if isPrefetch := route.PeekWorker(false) == nil; route.PeekWorker(isPrefetch) != nil {
					worker = route.TakeWorker(isPrefetch)
					worker.BusySlotCount++
					cluster.OfferWorker(worker)
				}
			case "end":
				worker.BusySlotCount = max(0, worker.BusySlotCount-1)
				cluster.OfferWorker(worker)
			case "fail":
				route.GetPathBreaker(worker).AddFailure(0)
				isFailing[key] = true
			case "suspend":
				route.GetPathBreaker(worker).Open(1)
				isFailing[key], isSuspended[key] = true, true
			case "resume":
				route.ResumePath(worker, 1)
				isSuspended[key] = false
			case "succeed":
				route.closePath(worker)
				cluster.OfferWorker(worker)
				isFailing[key], isSuspended[key] = false, false
			case "check":
				table.CheckHealth(0, 0, 0)
			}
			for _, route := range table.routes {
				for _, isPrefetch := range []bool{false, true} {
					isEligible := func(worker *Worker) bool {
						key := pair{route.Endpoint, worker}
						return route.IsReachableFrom(worker) && worker.CanTakeTask(isPrefetch) &&
							!isSuspended[key] && (!isPrefetch || !isFailing[key])
					}
					next := route.PeekWorker(isPrefetch)
					require.Equal(t, slices.ContainsFunc(workers, isEligible), next != nil)
					require.True(t, next == nil || isEligible(next))
				}
			}
		}
	})
}

func TestCluster_ForgetsUnusedEndpoints(t *testing.T) {
	cluster, table, workers := buildCluster([]string{"http://a.invalid", "http://localhost"}, "a", "b")
	require.Len(t, cluster.endpoints, 3)
	table.routes[0].GetPathBreaker(workers[0]).AddFailure(0)
	workers[1].SlotCount = 0
	cluster.RemoveWorker(workers[1])
	cluster.RemoveMachineIfEmpty(workers[1])
	require.Len(t, cluster.endpoints, 2)
	require.Len(t, table.routes[0].paths, 1)
	cluster.RemoveTable(table)
	require.Empty(t, cluster.endpoints)
	require.Empty(t, cluster.pool.degraded)
}
