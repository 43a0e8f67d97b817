package datadir

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
)

// ListShards returns the shards that have a directory, in ascending order.
func (d *Directory) ListShards() (shards []int, err error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		number, hasPrefix := strings.CutPrefix(name, shardPrefix)
		if shard, err := strconv.ParseUint(number, 10, 16); hasPrefix && err == nil {
			shards = append(shards, int(shard))
		}
	}
	slices.Sort(shards)
	return shards, err
}

// RemoveShard deletes a shard's directory atomically. A part of it would open as a corrupt replica.
func (d *Directory) RemoveShard(shard int) error {
	if err := d.fs.Rename(d.getShardPath(shard), d.fs.PathJoin(d.path, deletedPrefix+rand.Text())); err != nil {
		return err
	}
	if err := SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	return d.FinishRemovals()
}

// FinishRemovals deletes what an interrupted RemoveShard has left.
func (d *Directory) FinishRemovals() error {
	return RemoveMatching(d.fs, d.path, func(name string) bool { return strings.HasPrefix(name, deletedPrefix) })
}

// EstimateStateBytes adds up the files of a shard's state machines. It ignores errors, since files come and go.
func (d *Directory) EstimateStateBytes(shard int) (size uint64) {
	directories, _ := d.fs.List(d.getShardPath(shard))
	for _, directory := range directories {
		if !strings.HasPrefix(directory, statePrefix) {
			continue
		}
		path := d.fs.PathJoin(d.getShardPath(shard), directory)
		names, _ := d.fs.List(path)
		for _, name := range names {
			if info, err := d.fs.Stat(d.fs.PathJoin(path, name)); err == nil {
				size += uint64(info.Size())
			}
		}
	}
	return size
}
