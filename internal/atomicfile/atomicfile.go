// Package atomicfile writes files that are either complete or absent.
package atomicfile

import (
	"cmp"
	"crypto/rand"
	"os"
	"path/filepath"
)

// Write creates or replaces the file at path, with mode less the umask. The content that
// write produces appears under that name only once it is complete and synced.
func Write(path string, mode os.FileMode, write func(*os.File) error) error {
	partialPath := filepath.Join(filepath.Dir(path), ".outstep-"+rand.Text()+".partial")
	file, err := os.OpenFile(partialPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}
