package faultyfs

import (
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// These faults block operations until the fault is replaced. They require WrapWithHangs.
const (
	// Frozen blocks every operation that can change a file or a directory, as fsfreeze does.
	Frozen Fault = "frozen"
	// Hung also blocks every read, as a lost device without a page cache would.
	Hung Fault = "hung"
)

// WrapWithHangs adds the faults Frozen and Hung. A blocked operation holds no lock, so CutPower still works.
func (fs *FS) WrapWithHangs() vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		fs.waitForEndOfHang(operation.Kind.ReadOrWrite())
		return nil
	}))
}

// WrapLog returns a writer that blocks as if destination were a file on this disk.
func (fs *FS) WrapLog(destination io.Writer) io.Writer { return hangingWriter{fs, destination} }

func (fs *FS) waitForEndOfHang(access errorfs.OpReadWrite) {
	for fault := fs.getFault(); fault == Hung || fault == Frozen && access == errorfs.OpIsWrite; fault = fs.getFault() {
		time.Sleep(10 * time.Millisecond)
	}
}

type hangingWriter struct {
	fs          *FS
	destination io.Writer
}

func (writer hangingWriter) Write(data []byte) (int, error) {
	writer.fs.waitForEndOfHang(errorfs.OpIsWrite)
	return writer.destination.Write(data)
}
