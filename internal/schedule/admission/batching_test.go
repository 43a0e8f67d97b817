package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALargeShareOfCallsThatRelyOnACacheLimitsABusyEndpoint(t *testing.T) {
	const runningCount = 16_000
	for interval, isLimitExpected := range map[int]bool{1: true, 4: true, 20: false, 1000: false} {
		limit, isLimited := newBatchLimit(), false
		for index := range 2 * runningCount {
			end := End{RunningCount: runningCount, HasPrefixCache: index%interval == 0, MayHavePrefixCache: true}
			limit.observeSuccess(time.Second, &end, 1, false)
			isLimited = isLimited || !math.IsInf(limit.getWindow(), 1)
		}
		assert.Equal(t, isLimitExpected, isLimited, "interval=%d", interval)
	}
}

func TestAFewCallsThatRelyOnACacheDoNotKeepTheLimitOfABusyEndpoint(t *testing.T) {
	const runningCount = 16_000
	limit := newBatchLimit()
	for range runningCount {
		limit.observeCache(&End{RunningCount: runningCount, HasPrefixCache: true}, false)
	}
	assert.EqualValues(t, runningCount, limit.getWindow())
	for index := range 2 * batchMemory * runningCount {
		limit.observeCache(&End{RunningCount: runningCount, HasPrefixCache: index%100 == 0}, false)
	}
	assert.True(t, math.IsInf(limit.getWindow(), 1))
}
