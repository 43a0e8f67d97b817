package worker

import "sync"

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
