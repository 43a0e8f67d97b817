package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/worker/calltable"
)

func TestSaveDelay_ExcludesTheTimeThatRecordsWereHeld(t *testing.T) {
	var session session
	session.maxSaveDelayMicroseconds.Store(10_000)
	session.messageIntervalMicroseconds.Store(3000)
	records := []calltable.Record{{}, {WasHeld: true}}
	require.EqualValues(t, 10_000, session.getRemainingSaveDelay(records[:1]))
	require.EqualValues(t, 7000, session.getRemainingSaveDelay(records))
	session.maxSaveDelayMicroseconds.Store(0)
	require.Zero(t, session.getRemainingSaveDelay(records))
}
