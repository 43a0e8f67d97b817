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
	"outstep/test/fixtures/loopback"
)

func TestInputThatTakesSecondsToArriveEndsNoSession(t *testing.T) {
	longtest.SkipIfShort(t)
	const agentCount, publicBytes, transferSeconds = 400, 1000, 8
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
	require.NotContains(knownbug.ExpectFailure(t), worker.ReadLog(), "session ended")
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
	listener, err := loopback.Listen()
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

// startWorkerBehindBufferingProxies returns the interval of the proxies, which is initially 0.
func (c *testCluster) startWorkerBehindBufferingProxies() *atomic.Int64 {
	var interval atomic.Int64
	var addresses []string
	for _, address := range c.GetAddresses() {
		addresses = append(addresses, startBufferingProxy(c.t, address, &interval))
	}
	worker := c.buildCommand("worker", "--servers", strings.Join(addresses, ","))
	worker.Cancel = func() error { return worker.Process.Kill() }
	c.startCommand(worker)
	return &interval
}

func TestTasksThatAProxyHasBufferedStartNoCallAfterAPause(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{})
	interval := c.startWorkerBehindBufferingProxies()
	model := startModel(t, func(call *modelCall) any {
		time.Sleep(time.Duration(100+call.Agent.X/200) * time.Millisecond) // Each task then has its own message.
		return object{}
	})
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
	require.False(t, hasLateCall, "calls started after pause had returned")
}

func TestLargeInputsThatAProxyHasBufferedStartNoCallAfterAPause(t *testing.T) {
	longtest.SkipIfShort(t)
	const groupCount, groupSize, publicBytes = 3, 800, 1000 // One input takes the proxy over 3 s.
	c, model := startServers(t, cluster.Config{}), startModel(t, respondRandomly)
	interval := c.startWorkerBehindBufferingProxies()
	c.runUntilStop("first", buildScenario(buildAgents(1, nil), 1, model.buildHTTPSettings(nil)))
	agents := buildAgents(groupCount*groupSize, nil)
	for index, agent := range agents {
		agent["x"], agent["public"] = 1000*(index%groupCount), generateText(publicBytes)
	}
	interval.Store(int64(250 * time.Millisecond))
	c.submitRun("town", buildScenario(agents, 1, model.buildHTTPSettings(nil)))
	c.WaitUntil("calls are reserved", func() bool { return c.getStatus("town").Usage["calls"] > 0 })
	time.Sleep(500 * time.Millisecond) // The proxy reads the tasks.
	c.submitRun("town", buildScenario(agents, 2, model.buildHTTPSettings(nil)))
	c.runCommand("pause", "town")
	callCount := model.callCount.Load()
	require.False(t, pollUntil(8*time.Second, func() bool { return model.callCount.Load() > callCount }),
		"a call started after pause had returned")
}
