//go:build linux

package unattended

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/cli/client"
	"outstep/internal/contexts"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// inputSender sends inputs at a fixed rate, each in its own goroutine, to the agents of the latest complete step.
type inputSender struct {
	*job
	clients []*client.Client
	run     *api.RunStatus
	latest  atomic.Pointer[stepAgents]
	group   sync.WaitGroup
	// replies may be read once group has ended.
	replies []*inputReply
}

type stepAgents struct {
	step   world.Step
	agents []struct {
		ID string `json:"id"`
	}
}

// inputReply has a unique Body, and the Step api.NoStep if the input was refused with status 409.
type inputReply struct {
	world.ExternalInput
	// completeStep was complete before the request.
	completeStep world.Step
	latency      time.Duration
}

func newInputSender(job *job) *inputSender {
	sender, token := &inputSender{job: job}, job.createToken("input")
	for index := range serverCount {
		sender.clients = append(sender.clients, job.connectClient(token, index))
	}
	return sender
}

// start sends inputs until the run is a few steps from its end, where it would refuse them.
func (sender *inputSender) start(run *api.RunStatus) {
	ctx, stopSending := context.WithCancel(sender.b.Context())
	sender.run = run
	sender.group.Go(func() {
		defer stopSending()
		assert.NoError(sender.b, sender.clients[0].FollowSteps(sender.b.Context(), run, &client.StreamPosition{},
			url.Values{"fields": {"id"}}, func(step world.Step, records []byte) error {
				if latest := (&stepAgents{step: step}); step < run.Steps-finalStepCount {
					defer sender.latest.Store(latest)
					return json.Unmarshal(records, &latest.agents)
				}
				stopSending()
				return nil
			}))
	})
	sender.group.Go(func() {
		for next := time.Now(); *inputRate > 0 && contexts.Sleep(ctx, time.Until(next)); {
			next = next.Add(time.Second / time.Duration(*inputRate))
			if latest := sender.latest.Load(); latest != nil {
				reply, requestID := &inputReply{completeStep: latest.step}, uint64(len(sender.replies)+1)
				reply.Agent, reply.Step = latest.agents[rand.N(len(latest.agents))].ID, api.NoStep
				reply.Body = fmt.Appendf(nil, `"%0100d"`, requestID)
				sender.replies = append(sender.replies, reply)
				sender.group.Go(func() { sender.sendInput(reply, requestID) })
			}
		}
	})
}

// finalStepCount exceeds the distance of an input's step from the latest event, even if that is a little late.
const finalStepCount = 8

func (sender *inputSender) sendInput(reply *inputReply, requestID uint64) {
	startTime := time.Now()
	step, err := sender.clients[requestID%serverCount].SendInput(sender.b.Context(), sender.run.RunReference,
		reply.ExternalInput, requestID)
	reply.latency = time.Since(startTime)
	refusal, isRefused := errors.AsType[*api.Error](err)
	if (!isRefused || refusal.Code != api.CodeInvalidState) && assert.NoError(sender.b, err) {
		reply.Step = step
	}
}

// finish waits for the replies, and returns the run's list.
func (sender *inputSender) finish() (listed []world.ExternalInput) {
	sender.group.Wait()
	require.NoError(sender.b, sender.clients[0].ScanInputs(sender.b.Context(), sender.run.RunReference,
		func(input world.ExternalInput) error {
			listed = append(listed, input)
			return nil
		}))
	return listed
}

func (sender *inputSender) listLatencies() (latencies []time.Duration) {
	for _, reply := range sender.replies {
		latencies = append(latencies, reply.latency)
	}
	return latencies
}

// checkInputs requires that the run lists exactly the acknowledged inputs, and refuses only those to an agent that
// was removed by then. lastSteps has the removed agents.
func checkInputs(replies []*inputReply, listed []world.ExternalInput, lastSteps map[string]world.Step) error {
	acknowledged := map[string]bool{}
	for _, reply := range replies {
		lastStep, isRemoved := lastSteps[reply.Agent]
		if reply.Step != api.NoStep {
			acknowledged[string(reply.AppendJSON(nil))] = true
		} else if !isRemoved || lastStep > reply.completeStep+finalStepCount {
			return fmt.Errorf("an input to the living agent %q was refused after step %d",
				reply.Agent, reply.completeStep)
		}
	}
	for _, input := range listed {
		line := string(input.AppendJSON(nil))
		if !acknowledged[line] {
			return fmt.Errorf("input %d is repeated or was not acknowledged: %s", input.Index, line)
		}
		delete(acknowledged, line)
	}
	if len(acknowledged) > 0 {
		return fmt.Errorf("%d acknowledged inputs are not listed", len(acknowledged))
	}
	return nil
}

func TestTheCheckerRequiresExactlyTheAcknowledgedInputs(t *testing.T) {
	buildInput := func(agent string, step world.Step) world.ExternalInput {
		return world.ExternalInput{InputKey: world.InputKey{Step: step}, Agent: agent}
	}
	accepted, removed := buildInput("a", 3), map[string]world.Step{"b": 1}
	replies := []*inputReply{{ExternalInput: accepted}, {ExternalInput: buildInput("b", api.NoStep)}}
	require.NoError(t, checkInputs(replies, []world.ExternalInput{accepted}, removed))
	require.ErrorContains(t, checkInputs(replies, []world.ExternalInput{accepted}, nil), "was refused")
	require.ErrorContains(t, checkInputs(replies, nil, removed), "not listed")
	require.ErrorContains(t, checkInputs(replies, []world.ExternalInput{accepted, accepted}, removed), "repeated")
	require.ErrorContains(t, checkInputs(replies, []world.ExternalInput{buildInput("a", 4)}, removed), "acknowledged")
}
