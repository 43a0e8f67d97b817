package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/worker/calltable"
)

func TestReport_SaysWhetherTheResponseHasContent(t *testing.T) {
	_, session := startSession(t, calltable.Limits{})
	var callID uint64
	for response, expected := range map[string]bool{
		`{}`: false, `{"x":11,"public":"public","output":null}`: false,
		`{"output":0}`: true, `{"public":1}`: true, `{"private":null}`: true,
	} {
		callID++
		session.startCall(&pb.Task{CallId: callID}).response <- response
		require.Equal(t, expected, session.requireReport(callID, pb.Outcome_OUTCOME_SUCCEEDED).HasContent, response)
	}
}
