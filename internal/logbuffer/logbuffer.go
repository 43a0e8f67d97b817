// Package logbuffer keeps a blocked standard error, such as a file on a hung disk or a full pipe, from blocking every
// goroutine that logs. While standard error works, logging stays synchronous, so a panic or an exit loses no line.
package logbuffer

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedCount lines wait for the destination. Later ones are dropped.
	maxQueuedCount = 8192
	// writeTimeout is the wait for one line after which the destination counts as blocked.
	writeTimeout = 100 * time.Millisecond
	// flushTimeout bounds the delay of an exit.
	flushTimeout = 2 * time.Second
)

// Install buffers the output of packages log and slog from now on. Call flush before the process exits.
func Install() (flush func()) {
	buffer := newWriter(log.Writer())
	log.SetOutput(buffer)
	return buffer.flush
}

type writer struct {
	destination io.Writer
	// operations run in order on the only goroutine that uses destination.
	operations   chan func()
	droppedCount atomic.Int64
	// unwrittenCount includes the line that is being written.
	unwrittenCount atomic.Int64
}

func newWriter(destination io.Writer) *writer {
	w := &writer{destination: destination, operations: make(chan func(), maxQueuedCount)}
	go func() {
		for operation := range w.operations {
			operation()
		}
	}()
	return w
}

// Write never fails. Package log serializes the calls, so an earlier line is unwritten only after a timeout. Write then
// does not wait.
func (w *writer) Write(line []byte) (int, error) {
	copied, written := bytes.Clone(line), make(chan struct{})
	isBlocked := w.unwrittenCount.Add(1) > 1
	operation := func() {
		w.writeLine(copied)
		w.unwrittenCount.Add(-1)
		close(written)
	}
	select {
	case w.operations <- operation:
	default:
		w.unwrittenCount.Add(-1)
		w.droppedCount.Add(1)
	}
	if !isBlocked {
		select {
		case <-written:
		case <-time.After(writeTimeout):
		}
	}
	return len(line), nil
}

// writeLine ignores errors, as package log does.
func (w *writer) writeLine(line []byte) {
	_, _ = w.destination.Write(line)
	if count := w.droppedCount.Swap(0); count > 0 {
		fmt.Fprintf(w.destination, "dropped %d log lines while the output was blocked\n", count)
	}
}

// flush waits for the queued lines, but at most for flushTimeout.
func (w *writer) flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.operations <- func() { close(flushed) }:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
