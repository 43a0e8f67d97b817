//go:build linux

package faults

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

// Each sender sends one message at each step up to lastSendStep. The recipients are idle until wakeStep.
const (
	senderCount, recipientCount = 200, 5000
	lastSendStep, wakeStep      = 5000, 5200
	backlogLookahead            = 4
	backlogBodyBytes            = 256
)

// backlogModel builds up undelivered messages, and counts the deliveries of each.
type backlogModel struct {
	b           *testing.B
	hasMessages bool
	// Calls of senders for heldStep or later wait until it rises.
	heldStep, highestStep     atomic.Int64
	wokenCount, deliveryCount atomic.Int64
	// inboxes maps a recipient's history.AgentStep to its history.Inbox.
	inboxes sync.Map
	// isDelivered is indexed by step, then sender.
	isDelivered [lastSendStep + 1][senderCount]atomic.Bool
}

// buildBacklogMessage gives the most popular recipient about 9,000 messages.
func buildBacklogMessage(sender, step int) (recipient, body string) {
	random := rand.New(rand.NewPCG(uint64(sender), uint64(step)))
	recipient = strconv.Itoa(senderCount + random.IntN(1+random.IntN(1+random.IntN(recipientCount))))
	for len(body) < backlogBodyBytes {
		body += fmt.Sprintf("%016x", random.Uint64())
	}
	return recipient, `"` + body[2:] + `"`
}

func (model *backlogModel) serveCall(_ *scaleCluster, writer http.ResponseWriter, httpRequest *http.Request) {
	var request modelservice.Request
	body, err := io.ReadAll(httpRequest.Body)
	if err != nil || history.DecodeJSON(body, &request) != nil {
		panic(http.ErrAbortHandler)
	}
	switch agent, _ := strconv.Atoi(request.Agent.ID); {
	case agent < senderCount:
		model.serveSender(writer, agent, request.Step)
	case request.Step == 1:
		fmt.Fprintf(writer, `{"idle":{"steps":%d,"wake":"never"}}`, wakeStep-2)
	default:
		model.recordInbox(&request)
		fmt.Fprint(writer, `{"idle":{"steps":100000,"wake":"message"}}`)
	}
}

func (model *backlogModel) serveSender(writer io.Writer, sender, step int) {
	model.highestStep.CompareAndSwap(int64(step-1), int64(step))
	for int64(step) >= model.heldStep.Load() && model.b.Context().Err() == nil {
		time.Sleep(2 * time.Millisecond)
	}
	if step > lastSendStep {
		fmt.Fprint(writer, `{}`)
	} else if recipient, body := buildBacklogMessage(sender, step); model.hasMessages {
		fmt.Fprintf(writer, `{"send":[{"to":%q,"body":%s}]}`, recipient, body)
	} else {
		fmt.Fprintf(writer, `{"output":%s}`, body)
	}
}

// recordInbox counts a repeated call once.
func (model *backlogModel) recordInbox(request *modelservice.Request) {
	key, inbox := history.AgentStep{Agent: request.Agent.ID, Step: request.Step}, history.HashInbox(request.Inbox)
	previous, isRepeated := model.inboxes.LoadOrStore(key, inbox)
	if isRepeated {
		assert.Equal(model.b, previous, inbox, "inbox of the repeated call %v", key)
		return
	}
	assert.True(model.b, key.Step == wakeStep || key.Step > wakeStep && inbox.MessageCount > 0, "needless call %v", key)
	for _, message := range request.Inbox {
		sender, _ := strconv.Atoi(message.From)
		recipient, body := buildBacklogMessage(sender, message.Step)
		wasDelivered := model.isDelivered[message.Step][sender].Swap(true)
		if wasDelivered || recipient != key.Agent || body != string(message.Body) {
			model.b.Errorf("call %v got a wrong or repeated message from %d at step %d", key, sender, message.Step)
		}
	}
	model.deliveryCount.Add(int64(inbox.MessageCount))
	if key.Step == wakeStep {
		model.wokenCount.Add(1)
	}
}

func submitBacklogScenario(c *scaleCluster) {
	directory := c.b.TempDir()
	var agents []byte
	for agent := range senderCount + recipientCount {
		agents = fmt.Appendf(agents, `{"id":"%d","x":%d,"y":%d}`+"\n", agent, agent%100*100, agent/100*100)
	}
	scenario := fmt.Appendf(nil, `{"seed": 1, "steps": %d, "lookahead": %d, "radius": 5, "max_speed": 1,
		"world": {"width": 10000, "height": 10000}, "agents": {"file": "agents.jsonl"},
		"model": {"kind": "http", "url": %q, "timeout": "1h"}}`, wakeStep+50, backlogLookahead, cluster.ModelURL)
	require.NoError(c.b, os.WriteFile(filepath.Join(directory, "agents.jsonl"), agents, 0o600))
	require.NoError(c.b, os.WriteFile(filepath.Join(directory, "scenario.json"), scenario, 0o600))
	c.runCommand("submit", filepath.Join(directory, "scenario.json"), "--run-id", runID)
}

// BenchmarkMessageFailover loses the coordinator three times while 1,000,000 messages wait, the oldest for more than
// 5,000 steps. The case without messages saves the same bytes as outputs. Use -benchtime=1x.
//
// "crash" and "silence" last from the signal until a call starts that needs every agent to have saved a further step.
// The third fault is a crash just before all recipients wake. "first-inbox" and "all-inboxes" last from that signal.
func BenchmarkMessageFailover(b *testing.B) {
	for _, messageCount := range []int{senderCount * lastSendStep, 0} {
		b.Run(fmt.Sprint(messageCount, "_messages"), func(b *testing.B) {
			model := &backlogModel{b: b, hasMessages: messageCount > 0}
			model.heldStep.Store(lastSendStep + 1)
			c := startScaleCluster(b, model.serveCall)
			submitBacklogScenario(c)
			c.waitForStatus(runID, func(status history.Status) bool { return status.MinStep >= lastSendStep })
			c.reportPeakMemory("before")
			model.measureFailover(c, "crash", syscall.SIGKILL, lastSendStep+100)
			model.measureFailover(c, "silence", syscall.SIGSTOP, wakeStep-backlogLookahead)
			c.reportPeakMemory("failover")
			model.measureDelivery(c, messageCount)
			c.reportPeakMemory("delivery")
			c.runCommand("wait", runID)
			c.runCommand("verify", runID)
			require.EqualValues(b, messageCount, model.deliveryCount.Load())
		})
	}
}

// measureFailover sends signal at the full rate of calls, and returns once the model holds the calls of heldStep.
func (model *backlogModel) measureFailover(c *scaleCluster, name string, signal syscall.Signal, heldStep int) {
	const warmupStepCount = 20
	leader, _ := c.FindReplicas(0)
	signalStep := model.heldStep.Swap(int64(heldStep)) + warmupStepCount
	c.WaitUntil("the run advances", func() bool { return model.highestStep.Load() >= signalStep })
	startTime := time.Now()
	leader.SendSignal(signal)
	// No clock has reached lastStep. The coordinator may start that step before it receives the signal.
	lastStep := model.highestStep.Load() + 1
	c.WaitUntil("the run advances", func() bool { return model.highestStep.Load() >= lastStep+backlogLookahead })
	c.reportDuration(name, startTime)
	undoSignal(c.Cluster, leader, signal)
	c.waitForStatus(runID, func(status history.Status) bool { return status.MinStep == heldStep-1 })
}

func (model *backlogModel) measureDelivery(c *scaleCluster, messageCount int) {
	leader, _ := c.FindReplicas(0)
	require.Zero(c.b, model.wokenCount.Load())
	startTime := time.Now()
	leader.SendSignal(syscall.SIGKILL)
	model.heldStep.Store(2 * wakeStep)
	c.WaitUntil("a recipient wakes", func() bool { return model.wokenCount.Load() > 0 })
	c.reportDuration("first-inbox", startTime)
	c.WaitUntil("every message is delivered", func() bool {
		return model.wokenCount.Load() == recipientCount && model.deliveryCount.Load() >= int64(messageCount)
	})
	c.reportDuration("all-inboxes", startTime)
	undoSignal(c.Cluster, leader, syscall.SIGKILL)
}

func (c *scaleCluster) reportDuration(name string, startTime time.Time) {
	c.b.ReportMetric(time.Since(startTime).Seconds()*1000, name+"-ms")
}

// reportPeakMemory reports the highest peak of any running server, and of any worker.
func (c *scaleCluster) reportPeakMemory(name string) {
	for kind, processes := range map[string][]*cluster.Process{"server": c.Servers, "worker": c.Workers} {
		var peakMiB float64
		for _, process := range processes {
			peakMiB = max(peakMiB, process.GetPeakResidentMiB())
		}
		c.b.ReportMetric(peakMiB, name+"-"+kind+"-MiB")
	}
}
