// Package rerun repeats a run's model calls for verification, within the run's budgets and call limits.
package rerun

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/worker/model"
	"outstep/internal/worker/model/openai"
	"outstep/internal/world"
)

const (
	// MaxAttemptCount bounds the attempts at one step, apart from the invalid replies of an OpenAI model.
	MaxAttemptCount = 6
	// Each of those changes the next request, and each resume of a run allows five more. So a saved reply may end a
	// longer chain, which is followed for maxChainedAttemptCount attempts.
	maxChainedAttemptCount = 20
	maxRetryInterval       = 3 * time.Second
)

// Caller is safe for concurrent use.
type Caller struct {
	caller *model.Caller
	ids    world.AgentIDs
	// uid differs from the run's, so the idempotency keys do too, and no service can return a cached response.
	uid   world.RunUID
	pacer *pacer
	meter *meter
	// hasFreeResponses is true if a valid response without usage may cost nothing. It is false for kind openai.
	hasFreeResponses bool
	// urlIndexes has the URL of each agent index modulo its length. A failure moves those agents to the next URL.
	urlIndexes []atomic.Int32
	// urlSlots enforces calls_per_endpoint for each URL.
	urlSlots []*semaphore.Weighted
}

// NewCaller returns a caller that spends at most reservation, and obeys the rate limits in settings.
func NewCaller(caller *model.Caller, ids world.AgentIDs, settings *pb.Model, reservation *pb.Reservation) *Caller {
	urlIndexes := make([]atomic.Int32, max(len(settings.GetUrls()), 1))
	urlSlots := make([]*semaphore.Weighted, len(urlIndexes))
	for index := range urlIndexes {
		urlSlots[index] = semaphore.NewWeighted(int64(cmp.Or(settings.GetCallsPerEndpoint(), math.MaxInt32)))
		urlIndexes[index].Store(int32(index))
	}
	return &Caller{
		caller: caller, ids: ids, uid: world.RunUID(mathrand.Uint64()), meter: newMeter(reservation),
		pacer:            newPacer(settings),
		hasFreeResponses: settings.GetKind() != pb.ModelKind_MODEL_KIND_OPENAI,
		urlIndexes:       urlIndexes, urlSlots: urlSlots,
	}
}

// SetReserveFunc lets the caller reserve once more, for attemptCount further attempts at each step, if chains of
// invalid replies can exhaust its reservation. reserve returns nil if it fails. It must be set before the first call.
func (rerun *Caller) SetReserveFunc(reserve func(attemptCount int64) *pb.Reservation) {
	if isOpenAI := !rerun.hasFreeResponses; isOpenAI {
		rerun.meter.reserveMore = func() *pb.Reservation { return reserve(maxChainedAttemptCount - MaxAttemptCount) }
	}
}

// GetSpending returns what the calls so far count against each budget.
func (rerun *Caller) GetSpending() map[string]float64 { return rerun.meter.getSpending() }

// FindAgents implements model.AgentFinder.
func (rerun *Caller) FindAgents(ids []string) (map[string]world.AgentIndex, error) {
	agents := map[string]world.AgentIndex{}
	for _, id := range ids {
		if agent, exists := rerun.ids.FindIndex(id); exists {
			agents[id] = agent
		}
	}
	return agents, nil
}

// CallModel is a lockstep.Model.
func (rerun *Caller) CallModel(
	ctx context.Context, agent world.AgentIndex, request *world.Request,
) (lockstep.Result, error) {
	step := world.AgentStep{Agent: agent, Step: request.Step}
	attempt, keyVariant := model.Attempt{Request: request, AgentFinder: rerun, Kind: "rerun"}, uint64(0)
	intervals, unchainedCount := backoff.NewExponentialBackOff(), 0
	intervals.MaxInterval = maxRetryInterval
	result, err := backoff.Retry(ctx, func() (model.Result, error) {
		attempt.Token, attempt.IdempotencyKey = rand.Text(), model.FormatIdempotencyKey(rerun.uid, step, keyVariant)
		urlIndex := &rerun.urlIndexes[int(agent)%len(rerun.urlIndexes)]
		attempt.URLIndex = int(urlIndex.Load())
		result, err := rerun.makeAttempt(ctx, attempt)
		failure, isModelError := errors.AsType[*model.Error](err)
		if isModelError && failure.IsTruncationProbe {
			intervals.Reset()
		} else if err != nil {
			urlIndex.CompareAndSwap(int32(attempt.URLIndex), int32(attempt.URLIndex+1))
		}
		if isModelError && !rerun.continuesChain(failure) {
			unchainedCount++
		}
		switch {
		case !isModelError || failure.Outcome == pb.Outcome_OUTCOME_FATAL || unchainedCount >= MaxAttemptCount:
			err = backoff.Permanent(err) // nil stays nil
		case failure.Outcome == pb.Outcome_OUTCOME_INVALID:
			attempt.PreviousError, keyVariant = failure.Message, keyVariant+1
		case failure.RetryAfter > 0:
			err = fmt.Errorf("%w (%w)", err, &backoff.RetryAfterError{Duration: failure.RetryAfter})
		}
		return result, err
	}, backoff.WithBackOff(intervals), backoff.WithMaxTries(maxChainedAttemptCount))
	// A nil value is null in a model.Result, but unchanged in a lockstep.Result.
	for _, value := range []*[]byte{&result.Public, &result.Private} {
		if *value == nil {
			*value = []byte("null")
		}
	}
	var legacyOutput []byte
	if result.ServedModel != "" {
		legacyOutput = openai.RemoveServedModel(result.Output)
	}
	return lockstep.Result{
		Position: result.Position, Public: result.Public, Private: result.Private, Output: result.Output,
		Idle: result.Idle, Attributes: cmp.Or(result.Attributes, &world.NamedAttributes{}), Send: result.Send,
		LegacyOutput: legacyOutput, Spawn: result.Spawn, IsRemoved: result.IsRemoved,
	}, err
}

func (rerun *Caller) continuesChain(failure *model.Error) bool {
	isOpenAI := !rerun.hasFreeResponses
	return isOpenAI && failure.Outcome == pb.Outcome_OUTCOME_INVALID &&
		(failure.Status == http.StatusOK || failure.IsTruncationProbe)
}

func (rerun *Caller) makeAttempt(ctx context.Context, attempt model.Attempt) (model.Result, error) {
	slots := rerun.urlSlots[attempt.URLIndex%len(rerun.urlSlots)]
	if err := slots.Acquire(ctx, 1); err != nil {
		return model.Result{}, err
	}
	defer slots.Release(1)
	if err := rerun.meter.startCall(); err != nil {
		return model.Result{}, err
	}
	if err := rerun.pacer.waitForStart(ctx); err != nil {
		rerun.meter.endCall(cost{isUnbilled: true})
		return model.Result{}, err
	}
	result, err := rerun.caller.Call(ctx, attempt)
	spent := cost{
		usage: result.Usage, mayBeFree: rerun.hasFreeResponses,
		hasContent: result.Output != nil || result.Send != nil || len(result.Usage) > 0 ||
			result.Position != attempt.Request.Agent.Position || len(result.Idle.Path) > 0 ||
			!bytes.Equal(result.Public, attempt.Request.Agent.Public) ||
			!bytes.Equal(result.Private, attempt.Request.Agent.Private),
	}
	if failure, ok := errors.AsType[*model.Error](err); ok {
		spent = cost{usage: failure.Usage, isUnbilled: !failure.MayBeBilled()}
	}
	rerun.pacer.addUsage(spent)
	rerun.meter.endCall(spent)
	return result, err
}
