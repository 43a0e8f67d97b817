package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
)

const (
	// softStateTimeout bounds the wait for data that a response can omit.
	softStateTimeout = 500 * time.Millisecond
	inspectTimeout   = 3 * time.Second
	controlTimeout   = time.Minute

	maxBlockingStepCount = 10
	listConcurrency      = 64
)

var stateNames = map[pb.RunState]string{
	pb.RunState_RUN_STATE_RUNNING: api.StateRunning, pb.RunState_RUN_STATE_PAUSED: api.StatePaused,
	pb.RunState_RUN_STATE_COMPLETED: api.StateCompleted, pb.RunState_RUN_STATE_CANCELED: api.StateCanceled,
}

func callCoordinator[Request, Response any](
	ctx context.Context, handler *handler,
	method func(rpc.CoordinatorServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
	request *Request, timeout time.Duration,
) (*Response, error) {
	coordinator, err := handler.Cluster.GetCoordinator()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method(coordinator, ctx, request)
}

// getActivity returns nil if the coordinator does not answer. A uid of 0 selects no run.
func (handler *handler) getActivity(ctx context.Context, uid uint64) *pb.Activity {
	activity, _ := callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.GetActivity,
		&pb.GetActivityRequest{RunUid: uid, MaxBlockingSteps: maxBlockingStepCount, IncludeCallMetrics: true},
		softStateTimeout)
	return activity
}

func getReference(run *pb.Run) api.RunReference {
	return api.RunReference{ID: run.GetName(), UID: getUID(run).String()}
}

// getStatus reads the progress after run was read, so a completed run lacks steps only after a rollback.
func (handler *handler) getStatus(ctx context.Context, run *pb.Run) (*api.RunStatus, error) {
	return handler.getStatusWith(ctx, run, sync.OnceValue(func() *pb.Activity { return handler.getActivity(ctx, 0) }))
}

// getStatusWith calls getClusterActivity if the run has ended, since the coordinator then knows nothing of it.
func (handler *handler) getStatusWith(
	ctx context.Context, run *pb.Run, getClusterActivity func() *pb.Activity,
) (*api.RunStatus, error) {
	getActivity := getClusterActivity
	if uid := run.GetUid(); run.IsActive() {
		getActivity = sync.OnceValue(func() *pb.Activity { return handler.getActivity(ctx, uid) })
	}
	go getActivity() // It waits for the coordinator's loop while the shards are read.
	progress, inconsistency, err := handler.Cluster.GetCheckedProgress(ctx, run)
	if err != nil {
		return nil, err
	}
	lastStep := run.GetSpec().GetSteps()
	if run.GetState() == pb.RunState_RUN_STATE_PAUSED || progress.GetMaxStep() > cmp.Or(run.GetPauseStep(), lastStep) {
		// The clocks may belong to a later entry, which has resumed or extended the run.
		current, err := handler.Cluster.GetRun(ctx, run.GetName())
		if err != nil {
			return nil, err
		}
		if current.GetUid() == run.GetUid() && (current.GetSpec().GetSteps() > lastStep ||
			current.GetState() != run.GetState() || current.GetPauseStep() != run.GetPauseStep()) {
			return handler.getStatus(ctx, current)
		}
	}
	isPauseDue := inconsistency != nil && run.GetState() != pb.RunState_RUN_STATE_PAUSED &&
		run.GetState() != pb.RunState_RUN_STATE_CANCELED
	activity := getActivity()
	if isPauseDue || run.HasLostCompletion(progress) {
		run = handler.requestHistoryCheck(ctx, run)
		activity = handler.getActivity(ctx, run.GetUid())
	}
	result := buildStatus(run, progress, inconsistency, activity)
	result.ArchivedStep = handler.Archive.GetArchivedStep(run, result.MinStep)
	result.RewindID += handler.formatRecoverySuffix()
	return result, nil
}

// BuildStoredStatus returns the status of a run that no coordinator executes.
func BuildStoredStatus(run *pb.Run, progress *pb.Progress) *api.RunStatus {
	return buildStatus(run, progress, nil, nil)
}

// requestHistoryCheck returns the paused entry of a run that has lost steps, or run if the coordinator has not paused
// it. The coordinator may still be loading the run, and follows no completed one. It answers the dry run of a rewind
// once it has checked the shards and saved the pause. After a failure, the next status request repeats it.
func (handler *handler) requestHistoryCheck(ctx context.Context, run *pb.Run) *pb.Run {
	_, _ = callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.Rewind,
		&pb.RewindRequest{RunUid: run.GetUid(), DryRun: true}, inspectTimeout)
	current, _ := handler.Cluster.GetRun(ctx, run.GetName())
	if current.GetUid() == run.GetUid() && current.GetState() == pb.RunState_RUN_STATE_PAUSED {
		return current
	}
	return run
}

// describeState corrects the catalog entry with what the shards show. A running run stays so until the coordinator has
// paused it, because no call may start after a reader has seen the pause.
func describeState(
	run *pb.Run, progress *pb.Progress, inconsistency *coordinator.Inconsistency,
) (state, reason string) {
	switch {
	case inconsistency != nil && run.GetState() == pb.RunState_RUN_STATE_COMPLETED:
		return api.StatePaused, inconsistency.FormatReason(run)
	case inconsistency != nil:
		return stateNames[run.GetState()], inconsistency.FormatReason(run)
	case run.HasLostCompletion(progress):
		return api.StatePaused, pb.LostCompletionReason
	default:
		return stateNames[run.GetState()], run.GetReason()
	}
}

func buildStatus(
	run *pb.Run, progress *pb.Progress, inconsistency *coordinator.Inconsistency, activity *pb.Activity,
) *api.RunStatus {
	spec := run.GetSpec()
	result := &api.RunStatus{
		RunReference: getReference(run), RejectedResponse: string(run.GetRejectedResponse()),
		AgentCount: run.CountIDs(progress), MaxAgents: int(spec.GetMaxAgents()),
		FirstStep: world.Step(spec.GetFirstStep()), Steps: world.Step(spec.GetSteps()),
		Width: spec.GetWidth(), Height: spec.GetHeight(), MaxSkew: spec.GetCurrentSkewLimit(),
		MinStep: run.GetCompleteStep(progress), MaxStep: world.Step(progress.GetMaxStep()),
		SavedSteps: progress.GetSavedSteps(), IdleSteps: progress.GetIdleSteps(),
		ReusedSteps: progress.GetReusedSteps(), SkippedSteps: progress.GetSkippedSteps(),
		InputCount: progress.GetInputs().GetCount(),
		LastError:  activity.GetLastError(), StalledSeconds: activity.GetStalled().AsDuration().Seconds(),
		Usage: run.ComputeUsage(progress), RerunUsage: map[string]float64{}, Budget: spec.GetModel().GetBudget(),
	}
	if spec.HasBirths() {
		result.LivingCount = new(run.CountLiving(progress))
	}
	result.IsUsageIncomplete = progress.GetIsUsageIncomplete()
	result.ServiceVersions = provenance.ListServiceVersions(run)
	result.AgentsDigest = fmt.Sprintf("%x", run.GetAgentsDigest())
	result.RewindID, result.Labels = formatRewindID(run), spec.GetLabels()
	result.Group, result.Priority = spec.GetGroupName(), int(spec.GetPriority())
	result.TimeFraction = result.EstimateTimeFraction()
	if run.IsActive() {
		result.PauseStep = world.Step(run.GetPauseStep())
	}
	result.State, result.Reason = describeState(run, progress, inconsistency)
	for name := range spec.GetModel().GetBudget() {
		if total := run.GetReruns().ComputeTotal(name); total > 0 {
			result.RerunUsage[name] = total
		}
	}
	// A later coordinator saves a ledger before its first call, so this one has seen every call.
	if version := run.GetLedger().GetVersion(); version > 0 && activity.GetLedgerVersion() >= version {
		savedCallCount := result.SavedSteps - result.IdleSteps - result.ReusedSteps - result.SkippedSteps
		result.Usage[pb.CallsUsage] = float64(max(activity.GetCallCount(), savedCallCount))
	}
	for _, change := range run.GetModelChanges() {
		result.ModelChanges = append(result.ModelChanges, api.ModelChange{
			MinStep: world.Step(change.GetMinStep()), MaxStep: world.Step(change.GetMaxStep()),
			Description: change.GetDescription(), Kind: api.FormatChangeKind(change.GetKind()),
		})
	}
	if activity != nil {
		result.Activity = &api.Activity{
			Capacity: convertCapacity(activity), BlockingSteps: convertSteps(activity.GetBlockingSteps()),
			RunningCallCount: int(activity.GetRunningCallCount()), ReadyStepCount: int(activity.GetReadyStepCount()),
			StartedCallCount: activity.GetStartedCallCount(), Bottleneck: activity.GetBottleneck(),
			HedgeCount: activity.GetHedgeCount(), HedgeWinCount: activity.GetHedgeWinCount(),
			PredictionCount: activity.GetPredictionCount(), PredictionHitCount: activity.GetPredictionHitCount(),
			DrainingWorkerCount: int(activity.GetDrainingWorkerCount()), CacheWarning: activity.GetCacheWarning(),
			MeanCallSeconds: computeMeanLatency(activity.GetCallMetrics()).Seconds(),
		}
	}
	if failure := activity.GetCurrentFailure(); failure != nil {
		result.Activity.CurrentFailure = &api.Failure{
			Message: failure.GetMessage(), AgentID: failure.GetAgentId(), Step: world.Step(failure.GetStep()),
			AgeSeconds: failure.GetAge().AsDuration().Seconds(),
		}
	}
	return result
}

func computeMeanLatency(metrics *pb.CallMetrics) time.Duration {
	var callCount int64
	for _, count := range metrics.GetLatencyCounts() {
		callCount += count
	}
	return time.Duration(metrics.GetLatencyMicroseconds()/max(1, callCount)) * time.Microsecond
}

func convertCapacity(activity *pb.Activity) api.Capacity {
	return api.Capacity{
		WorkerCount: int(activity.GetWorkerCount()), SlotCount: int(activity.GetSlotCount()),
		BusySlotCount: int(activity.GetBusySlotCount()),
	}
}

func convertSteps(steps []*pb.StepStatus) (converted []api.StepStatus) {
	for _, step := range steps {
		converted = append(converted, api.StepStatus{
			AgentID: step.GetAgentId(), Step: world.Step(step.GetStep()), Phase: step.GetPhase(),
			Worker: step.GetWorker(), AgeSeconds: step.GetAge().AsDuration().Seconds(),
			FailureCount: int(step.GetFailureCount()), RetryDelaySeconds: step.GetRetryDelay().AsDuration().Seconds(),
			Cause: step.GetCause(),
		})
	}
	return converted
}

func (handler *handler) serveStatus(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	result, err := handler.getStatus(request.Context(), run)
	if err != nil {
		return err
	}
	return writeJSON(writer, result)
}

func (handler *handler) serveRunList(writer http.ResponseWriter, request *http.Request) error {
	filter, err := api.ParseRunFilter(request.URL.Query())
	if err != nil {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	runs, err := handler.listVisibleRuns(request.Context())
	if err != nil {
		return err
	}
	runs = slices.DeleteFunc(runs, func(run *pb.Run) bool {
		return !filter.Matches(run.GetSpec().GetGroupName(), run.GetSpec().GetLabels())
	})
	slices.SortFunc(runs, func(a, b *pb.Run) int { return strings.Compare(a.GetName(), b.GetName()) })
	statuses := make([]*api.RunStatus, len(runs))
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(listConcurrency)
	getClusterActivity := sync.OnceValue(func() *pb.Activity { return handler.getActivity(ctx, 0) })
	for index, run := range runs {
		group.Go(func() (err error) {
			statuses[index], err = handler.getStatusWith(ctx, run, getClusterActivity)
			if status.Code(err) == codes.NotFound {
				return nil // deleted since it was listed
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	statuses = slices.DeleteFunc(statuses, func(run *api.RunStatus) bool { return run == nil })
	return writeJSON(writer, api.RunList{Runs: statuses})
}

func (handler *handler) serveBlockers(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	life, err := handler.resolveAgent(request, run, world.MaxStep, 0)
	if err != nil {
		return err
	}
	if !run.IsActive() { // The coordinator checks the other runs.
		if err := handler.Cluster.CheckHistory(request.Context(), run, world.MaxStep); err != nil {
			return err
		}
	}
	lastStep := world.Step(run.GetSpec().GetSteps())
	if run.GetSpec().HasBirths() { // A removed agent gets 404, unless the last step removes it.
		_, err := handler.Cluster.GetRecordOfLife(request.Context(), run, life, lastStep, 0)
		if err != nil && status.Code(err) != codes.FailedPrecondition {
			return err
		}
	}
	if run.GetState() == pb.RunState_RUN_STATE_COMPLETED {
		return writeJSON(writer, api.Explanation{Chain: []api.StepStatus{
			{AgentID: life.ID, Step: lastStep, Phase: api.StateCompleted},
		}})
	}
	explanation, err := callCoordinator(request.Context(), handler, rpc.CoordinatorServiceClient.ExplainAgent,
		&pb.ExplainAgentRequest{RunUid: run.GetUid(), Agent: int32(life.Agent)}, inspectTimeout)
	if err != nil {
		return err
	}
	if run.GetSpec().HasBirths() && explanation.GetChain()[0].GetAgentId() != life.ID {
		return newError(api.CodeNotFound, "agent %q was removed", life.ID)
	}
	return writeJSON(writer, api.Explanation{Chain: convertSteps(explanation.GetChain())})
}

func (handler *handler) serveCluster(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), softStateTimeout)
	defer cancel()
	addresses := handler.Cluster.GetAddresses()
	cluster := api.Cluster{Nodes: make([]api.Node, len(addresses)), IsDashboardOpen: handler.viewers.hasViewer()}
	var group sync.WaitGroup
	for index, id := range slices.Sorted(maps.Keys(addresses)) {
		group.Go(func() {
			node, err := handler.Cluster.GetNodeStatus(ctx, id)
			cluster.Nodes[index] = api.Node{
				ID: id, Address: addresses[id], Reachable: err == nil, Ready: node.GetReady(),
				FreeDiskBytes: node.GetFreeDiskBytes(), TotalDiskBytes: node.GetTotalDiskBytes(),
			}
		})
	}
	cluster.Capacity = convertCapacity(handler.getActivity(ctx, 0))
	group.Wait()
	// After a recovery, a removed server stays in the Raft configuration until it is replaced, but it can never vote.
	isRemoved := func(id uint64) bool { return addresses[id] == "" }
	for id, route := range handler.Cluster.GetRouting().GetShards() {
		voters := slices.DeleteFunc(slices.Clone(route.GetVoters()), isRemoved)
		cluster.Shards = append(cluster.Shards, api.Shard{
			ID: id, Leader: route.GetLeader(), Voters: voters, Replicas: route.GetReplicas(),
		})
	}
	return writeJSON(writer, cluster)
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, struct{}{})
}

func (handler *handler) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	if !handler.IsReady() {
		return newError(api.CodeUnavailable, "a replica on this server is not caught up, voting and in a quorum")
	}
	return serveHealth(writer, request)
}
