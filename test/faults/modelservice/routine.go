package modelservice

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"outstep/test/faults/history"
)

// This file has the responses of a Town with HasIdlePeriods.

// Most memory lists often cross the size above which a value is stored as a delta. One in 16 is far larger.
const (
	maxMemoryCount      = 12
	maxLargeMemoryCount = 120
	memoryPaddingBytes  = 128
)

// drawIdlePeriod returns the idle key for an agent that the response puts at position.
func (town *Town) drawIdlePeriod(random *rand.Rand, id string, position [2]int64) ([]byte, error) {
	period := history.IdlePeriod{StepCount: 1 + random.IntN(10), Wake: []string{"", "change", "never"}[random.IntN(3)]}
	if town.Lookahead > 0 && random.IntN(4) == 0 {
		period.Wake = "message"
	}
	switch draw := random.IntN(300); {
	case draw == 0:
		period.StepCount = 100_000
	case draw < 20:
		period.StepCount = 1 + random.IntN(100)
	}
	maxMoveCount := min(period.StepCount, 200)
	for range []int{0, random.IntN(maxMoveCount), maxMoveCount}[random.IntN(3)] {
		position, _ = town.drawMove(random, id, position)
		period.Path = append(period.Path, position)
	}
	if town.Lookahead > 0 && random.IntN(2) == 0 {
		town.addTravel(random, id, &period)
	}
	return json.Marshal(period)
}

// editMemories returns a list that mostly differs from previous by a few appended, changed or removed entries.
func editMemories(random *rand.Rand, id string, previous []byte) []byte {
	maxCount := maxMemoryCount
	if xxhash.Sum64String(id)%16 == 0 {
		maxCount = maxLargeMemoryCount
	}
	var memories [][]byte
	addedCount := random.IntN(3)
	if previous[0] != '[' || random.IntN(50) == 0 {
		addedCount = 1 + maxCount/2
	} else {
		memories = bytes.Split(previous[len("[{"):len(previous)-len("}]")], []byte("},{"))
	}
	generateMemory := func() []byte { return bytes.Trim(generateValue(random, memoryPaddingBytes), "{}") }
	for range addedCount {
		memories = append(memories, generateMemory())
	}
	if random.IntN(3) == 0 {
		memories[random.IntN(len(memories))] = generateMemory()
	}
	if len(memories) > maxCount {
		start := random.IntN(maxCount / 3)
		memories = slices.Delete(memories, start, start+1+random.IntN(2*maxCount/3))
	}
	return slices.Concat([]byte("[{"), bytes.Join(memories, []byte("},{")), []byte("}]"))
}
