package datadir

import (
	"crypto/rand"
	"fmt"
)

// SetAsideShard atomically renames a shard's directory, and returns the new path. No server opens or deletes that path.
func (d *Directory) SetAsideShard(shard int) (path string, err error) {
	path = d.fs.PathJoin(d.path, fmt.Sprintf("superseded-%s%d-%s", shardPrefix, shard, rand.Text()))
	if err := d.fs.Rename(d.getShardPath(shard), path); err != nil {
		return "", err
	}
	return path, SyncDirectory(d.fs, d.path)
}
