package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/atomicfile"
	"outstep/internal/storage/datadir"
)

// directory is the path of a Bucket on a file system.
type directory string

func (root directory) PutObject(_ context.Context, key string, content []byte) error {
	path := filepath.Join(string(root), key)
	if err := datadir.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Write(path, 0o600, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

func (root directory) GetObject(_ context.Context, key string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(root), key))
}

func (root directory) ListNames(_ context.Context, directory string, maxCount int) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(string(root), directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if isPartial := strings.HasPrefix(entry.Name(), "."); !isPartial && len(names) < maxCount {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (root directory) DeleteTree(_ context.Context, key string) error {
	return os.RemoveAll(filepath.Join(string(root), key))
}
