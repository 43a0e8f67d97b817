//go:build linux

package knownbugs

import (
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// sendLargeInput returns the worker's log once a call has started or its session has ended.
func sendLargeInput(t *testing.T, transferSeconds int64) string {
	longtest.SkipIfShort(t)
	const agentCount, publicBytes = 400, 1000
	c, model := startCluster(t), startModel(t, respondRandomly)
	worker, agents := c.Workers[0], buildAgents(agentCount, object{"x": 0})
	for _, agent := range agents {
		agent["public"] = generateText(publicBytes)
	}
	worker.LimitDownloads(agentCount * publicBytes / transferSeconds)
	c.submitRun("town", buildScenario(agents, 1, model.buildHTTPSettings(object{"max_concurrent_calls": 1})))
	c.WaitUntil("a call starts or the session ends", func() bool {
		return model.callCount.Load() > 0 || strings.Contains(worker.ReadLog(), "session ended")
	})
	return worker.ReadLog()
}

func TestInputThatTakesSecondsToArriveEndsNoSession(t *testing.T) {
	require.NotContains(t, sendLargeInput(t, 8), "session ended")
}

func TestFragmentThatTakesSecondsToArriveEndsNoSession(t *testing.T) {
	log := sendLargeInput(t, 100)
	require.NotContains(knownbug.ExpectFailure(t), log, "session ended")
}

func TestInboxThatTakesLongerThanTheFetchTimeoutArrives(t *testing.T) {
	longtest.SkipIfShort(t)
	const agentCount, bodyBytes, transferSeconds = 1000, 4000, 14
	var hasInbox atomic.Bool
	c, model := startCluster(t), startModel(t, func(call *modelCall) any {
		if call.Step == 1 {
			return object{"send": []object{{"to": "a0", "body": generateText(bodyBytes)}}}
		}
		if len(call.body) > agentCount*bodyBytes {
			hasInbox.Store(true)
		}
		return object{}
	})
	c.Workers[0].LimitDownloads(agentCount * bodyBytes / transferSeconds)
	scenario := buildScenario(buildAgents(agentCount, nil), 2, model.buildHTTPSettings(nil))
	c.submitRun("town", scenario.mergeKeys(object{"lookahead": 1}))
	c.WaitUntil("the model has received the inbox", hasInbox.Load)
}

// startBufferingProxy reads all that target sends at once, and forwards one such read in each interval.
func startBufferingProxy(t *testing.T, target string, interval *atomic.Int64) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		chunks := make(chan []byte, 1<<16)
		go func() {
			defer close(chunks)
			for buffer := make([]byte, 1<<16); ; {
				count, err := server.Read(buffer)
				if err != nil {
					return
				}
				chunks <- slices.Clone(buffer[:count])
			}
		}()
		for chunk := range chunks {
			time.Sleep(time.Duration(interval.Load()))
			if _, err := client.Write(chunk); err != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestTasksThatAProxyHasBufferedStartNoCallAfterAPause(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{})
	var interval atomic.Int64
	var addresses []string
	for _, address := range c.GetAddresses() {
		addresses = append(addresses, startBufferingProxy(t, address, &interval))
	}
	model := startModel(t, func(call *modelCall) any {
		time.Sleep(time.Duration(100+call.Agent.X/200) * time.Millisecond) // Each task then has its own message.
		return object{}
	})
	worker := c.buildCommand("worker", "--servers", strings.Join(addresses, ","))
	worker.Cancel = func() error { return worker.Process.Kill() }
	c.startCommand(worker)
	stepCount := 10_000
	submitRun := func() {
		stepCount++
		c.submitRun("town", buildScenario(buildAgents(64, nil), stepCount, model.buildHTTPSettings(nil)))
	}
	waitForCalls := func(count int64, timeout time.Duration) bool {
		expectedCount := model.callCount.Load() + count
		return pollUntil(timeout, func() bool { return model.callCount.Load() >= expectedCount })
	}
	submitRun()
	// An attempt shows nothing if a delay of the machine ends the session, and so discards the buffered tasks.
	hasLateCall := pollUntil(commandTimeout, func() bool {
		interval.Store(0)
		c.runCommand("resume", "town")
		require.True(t, waitForCalls(200, cluster.WaitTimeout))
		interval.Store(int64(150 * time.Millisecond))
		waitForCalls(8, cluster.WaitTimeout)
		submitRun()
		c.runCommand("pause", "town")
		return waitForCalls(3, 3*time.Second)
	})
	require.False(knownbug.ExpectFailure(t), hasLateCall, "calls started after pause had returned")
}
