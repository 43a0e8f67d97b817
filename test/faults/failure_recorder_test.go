//go:build linux

package faults

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureRecorder collects a case's output instead of failing the test. The case needs a goroutine of its own.
type failureRecorder struct {
	testing.TB
	output    strings.Builder
	hasFailed bool
}

func (recorder *failureRecorder) Log(arguments ...any) { fmt.Fprintln(&recorder.output, arguments...) }

func (recorder *failureRecorder) Errorf(format string, arguments ...any) {
	recorder.hasFailed = true
	recorder.Log(fmt.Sprintf(format, arguments...))
}

func (recorder *failureRecorder) Fatalf(format string, arguments ...any) {
	recorder.Errorf(format, arguments...)
	recorder.FailNow()
}

func (*failureRecorder) FailNow() { runtime.Goexit() }

// recordFailures calls action on a new harness. Only a failure before action fails the test.
func recordFailures(
	t *testing.T, selected setting, overrides options, action func(*harness),
) (h *harness, recorder *failureRecorder) {
	if overrides.startsOnFirstRelease {
		firstReleaseBinary.getPath(t) // Only this goroutine may skip the test.
	}
	recorder = &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() {
		h = startHarness(recorder, selected, overrides)
		action(h)
	})
	group.Wait()
	t.Log(recorder.output.String())
	require.NotNil(t, h, "the case failed before its fault")
	return h, recorder
}
