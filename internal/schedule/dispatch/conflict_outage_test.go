package dispatch

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestAnOutageWithStatus409AfterBriefRejectionsOfOneStepCausesNoPause(t *testing.T) {
	countPauses := func(outageStatusCode int32) int {
		service := newServiceWithoutRuns(t, 1, 4)
		service.addRun(40, 0, buildModelAt("a"))
		outageTime := service.now + 15*time.Second
		service.injectFault(func(Start) (time.Duration, *pb.CallReport) {
			latency, report := rejectCall(0)
			if service.now >= outageTime {
				report.HttpStatus = outageStatusCode
			}
			return latency, report
		}, func(start Start) bool { return start.Agent == 0 || service.now >= outageTime })
		service.serveCalls(12 * time.Minute)
		return len(service.Pauses)
	}
	require.Zero(t, countPauses(http.StatusServiceUnavailable))
	require.Zero(t, countPauses(http.StatusConflict))
}
