//go:build linux

package cluster

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// FindFiles returns the paths in the data directory that match a pattern of filepath.Match, in lexical order.
func (process *Process) FindFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(process.getPath(""), pattern))
	require.NoError(process.cluster.t, err)
	return paths
}

// BitFlip is the damage to one file.
type BitFlip struct {
	Path string
	// prefix has the file's bytes up to and including the changed one.
	prefix []byte
}

// IsPresent reports whether the damage is still at Path.
func (flip *BitFlip) IsPresent() bool { return flip.IsIn(flip.Path) }

// IsIn reports whether path is the damaged file, or a copy of it.
func (flip *BitFlip) IsIn(path string) bool {
	contents, _ := os.ReadFile(path)
	return bytes.HasPrefix(contents, flip.prefix)
}

// FlipBit inverts one bit of a file in place, so the server may be running. position is in [0, 1), and selects among
// the bits before the file's trailing zeros, which may be preallocated space. It returns nil if there are none, or if
// the server has deleted the file.
func (process *Process) FlipBit(path string, position float64) *BitFlip {
	t := process.cluster.t
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	defer file.Close()
	var contents bytes.Buffer
	_, err = contents.ReadFrom(file)
	require.NoError(t, err)
	used := bytes.TrimRight(contents.Bytes(), "\x00")
	if len(used) == 0 {
		return nil
	}
	bitIndex := int(position * float64(8*len(used)))
	offset := bitIndex / 8
	used[offset] ^= 1 << (bitIndex % 8)
	_, err = file.WriteAt(used[offset:offset+1], int64(offset))
	require.NoError(t, err)
	process.cluster.config.LogEvent("flip bit %d of byte %d of %d in %s", bitIndex%8, offset, len(used), path)
	return &BitFlip{Path: path, prefix: used[:offset+1]}
}
