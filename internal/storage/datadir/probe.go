package datadir

import (
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteProbe returns once the disk has completed a write. It overwrites a file of constant size that nothing reads,
// so the sync has no metadata to write.
func (d *Directory) WriteProbe() error {
	file, err := d.fs.OpenReadWrite(d.fs.PathJoin(d.path, "PROBE"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(rand.Text()), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
