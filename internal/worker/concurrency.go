package worker

import (
	"math/rand/v2"
	"sync"
	"time"
)

// addJitter returns a uniformly random duration in [duration/2, duration).
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration/2) }

// shardMap holds one value for each shard, created on first use.
type shardMap[Value any] struct {
	create func(shard int) Value

	mutex  sync.Mutex
	values map[int]Value
}

func (shards *shardMap[Value]) get(shard int) Value {
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	value, exists := shards.values[shard]
	if !exists {
		if shards.values == nil {
			shards.values = map[int]Value{}
		}
		value = shards.create(shard)
		shards.values[shard] = value
	}
	return value
}
