package faultyfs

import (
	"io"
	"strings"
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
	// HungReads blocks only the reads of file contents.
	HungReads Fault = "hung-reads"
	// HungStore blocks only the operations on the files of record stores.
	HungStore Fault = "hung-store"
)

// WrapWithHangs adds the faults above. A blocked operation holds no lock, so CutPower still works.
func (fs *FS) WrapWithHangs() vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		fs.waitForEndOfHang(operation)
		return nil
	}))
}

// WrapLog returns a writer that blocks as if destination were a file on this disk.
func (fs *FS) WrapLog(destination io.Writer) io.Writer { return hangingWriter{fs, destination} }

func (fs *FS) waitForEndOfHang(operation errorfs.Op) {
	for fs.isBlocked(operation) {
		time.Sleep(10 * time.Millisecond)
	}
}

func (fs *FS) isBlocked(operation errorfs.Op) bool {
	switch fs.getFault() {
	case Hung:
		return true
	case Frozen:
		return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
	case HungReads:
		return operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
	case HungStore:
		return strings.Contains(operation.Path, "/state-")
	default:
		return false
	}
}

type hangingWriter struct {
	fs          *FS
	destination io.Writer
}

func (writer hangingWriter) Write(data []byte) (int, error) {
	writer.fs.waitForEndOfHang(errorfs.Op{Kind: errorfs.OpFileWrite})
	return writer.destination.Write(data)
}
