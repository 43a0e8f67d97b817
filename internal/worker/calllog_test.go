package worker

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/model"
)

func TestLostCallLog_CountsEveryLostCallAndLimitsItsLines(t *testing.T) {
	var log lostCallLog
	var output strings.Builder
	logger, now := slog.New(slog.NewTextHandler(&output, nil)), time.Now()
	for _, err := range []error{
		nil, &model.Error{Outcome: pb.Outcome_OUTCOME_CANCELED},
		&model.Error{Outcome: pb.Outcome_OUTCOME_FAILED, Status: 500},
	} {
		log.recordError(logger, now, "town", err)
	}
	require.Empty(t, output.String())
	lost := &model.Error{Outcome: pb.Outcome_OUTCOME_FAILED, Message: "connection lost"}
	for _, delay := range []time.Duration{0, time.Second, lostCallLogInterval} {
		log.recordError(logger, now.Add(delay), "town", lost)
	}
	require.Regexp(t, `^.*run=town error="connection lost" .*total_count=1\n.*total_count=3\n$`, output.String())
}
