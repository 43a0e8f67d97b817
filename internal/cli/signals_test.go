package cli

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADuplicateSIGTERMIsNoSecondRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signals, startTime := make(chan os.Signal, 1), time.Now()
		signals <- syscall.SIGTERM
		time.AfterFunc(time.Minute, func() { signals <- syscall.SIGTERM })
		waitForSecondRequest(signals)
		require.Equal(t, time.Minute, time.Since(startTime))
	})
}

func TestSIGTERMDuringWritesToAClosedPeerDoesNotKillTheProcess(t *testing.T) {
	const childVariable = "OUTSTEP_TEST_SIGNAL_CHILD"
	if os.Getenv(childVariable) == "" {
		for range 20 {
			child := exec.Command(os.Args[0], "-test.run", t.Name())
			child.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
			output, err := child.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		return
	}
	descriptors := make([]int, 2)
	require.NoError(t, syscall.Pipe(descriptors))
	require.NoError(t, syscall.Close(descriptors[0]))
	ctx := watchSignals()
	for range 4 {
		go func() {
			for ctx.Err() == nil {
				_, _ = syscall.Write(descriptors[1], []byte{0})
			}
		}()
	}
	time.Sleep(5 * time.Millisecond) // The writers start meanwhile.
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
	<-ctx.Done()
}
