package lockstep

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
)

// BodyFile is scratch space for message bodies.
type BodyFile interface {
	io.ReaderAt
	io.WriterAt
}

// BodyStore bounds the memory that the bodies of undelivered messages take, by writing the excess to a file.
// A nil store keeps every body in memory.
type BodyStore struct {
	file        BodyFile
	memoryLimit int
	// These describe the bodies that are stored and not yet released.
	memoryBytes, spilledCount int
	fileBytes                 int64
	readError                 atomic.Pointer[error]
}

// NewBodyStore returns a store that keeps at most memoryLimit bytes in memory while file accepts writes.
func NewBodyStore(file BodyFile, memoryLimit int) *BodyStore {
	return &BodyStore{file: file, memoryLimit: memoryLimit}
}

// fileRange is where a BodyStore's file has a body. It is zero for a body in memory.
type fileRange struct{ start, end int64 }

// Keep returns message with a copy of its body, in memory or in the file. It may run concurrently with readBody.
func (store *BodyStore) Keep(message Message) Message {
	byteCount := len(message.Body)
	if store != nil && byteCount > 0 && store.memoryBytes+byteCount > store.memoryLimit {
		if _, err := store.file.WriteAt(message.Body, store.fileBytes); err == nil {
			message.Body, message.spilled = nil, fileRange{store.fileBytes, store.fileBytes + int64(byteCount)}
			store.fileBytes, store.spilledCount = message.spilled.end, store.spilledCount+1
			return message
		}
	}
	if store != nil {
		store.memoryBytes += byteCount
	}
	message.Body = bytes.Clone(message.Body)
	return message
}

// readBody is safe for concurrent use. Its result is meaningless once getReadError returns an error.
func (store *BodyStore) readBody(message *Message) []byte {
	if message.spilled.end == 0 {
		return message.Body
	}
	body := make([]byte, message.spilled.end-message.spilled.start)
	if count, err := store.file.ReadAt(body, message.spilled.start); count < len(body) {
		store.readError.Store(new(fmt.Errorf("cannot read a message body from the temporary file: %w", err)))
	}
	return body
}

func (store *BodyStore) getReadError() error {
	if store == nil || store.readError.Load() == nil {
		return nil
	}
	return *store.readError.Load()
}

// release frees the body of a delivered message. The file is reused from its start once it holds no body.
func (store *BodyStore) release(message *Message) {
	if store == nil {
		return
	}
	store.memoryBytes -= len(message.Body)
	if message.spilled.end > 0 {
		store.spilledCount--
	}
	if store.spilledCount == 0 {
		store.fileBytes = 0
	}
}
