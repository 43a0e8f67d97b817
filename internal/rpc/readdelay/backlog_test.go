package readdelay

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

const clientCount, handlingTime = 450, time.Millisecond

// This test has its own process, because the probes that Start begins would disturb the other tests.
func TestPrioritySocketIsReadBeforeTheBacklog(t *testing.T) {
	longtest.SkipIfShort(t) // The race detector slows the sender, which is then usually preempted.
	const childVariable, maxSetupCount = "OUTSTEP_TEST_CHILD", 500
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	require.NoError(t, Start())
	for setupCount, hadBacklog := 0, false; !hadBacklog && !t.Failed(); setupCount++ {
		require.Less(t, setupCount, maxSetupCount, "the sender was preempted every time")
		t.Run("setup", func(t *testing.T) { hadBacklog = checkReadOrder(t) })
	}
}

// checkReadOrder returns false, whatever the order, if a preemption of the sender kept the backlog from forming.
func checkReadOrder(t *testing.T) (hadBacklog bool) {
	var senders []net.Conn
	var readers sync.WaitGroup
	var startedCount, handledCount atomic.Int32
	delays := make([]time.Duration, clientCount)
	for index := range clientCount {
		sender, receiver := connectSocket(t)
		senders = append(senders, sender)
		readers.Go(func() {
			_, _ = receiver.Read(make([]byte, 1))
			startedCount.Add(1)
			for startTime := time.Now(); time.Since(startTime) < handlingTime; {
				delays[index] = Get()
			}
			handledCount.Add(1)
		})
	}
	peerSender, peerReceiver := connectSocket(t)
	peerReceiver.Prioritize()
	var earlierCount int32
	readers.Go(func() {
		_, _ = peerReceiver.Read(make([]byte, 1))
		earlierCount = handledCount.Load()
	})
	time.Sleep(2 * probeInterval) // Every reader waits in the poller.
	for _, sender := range append(senders, peerSender) {
		_, err := sender.Write([]byte{0})
		require.NoError(t, err)
	}
	retryPriorityReads()
	hadBacklog = startedCount.Load() == 0
	readers.Wait()
	if hadBacklog {
		const socketsPerPoll = 128
		require.Less(t, earlierCount, int32(clientCount/socketsPerPoll*socketsPerPoll), "it was in the last poll")
		require.Greater(t, slices.Max(delays), socketsPerPoll*handlingTime/2)
	}
	return hadBacklog
}
