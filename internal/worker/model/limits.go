package model

import (
	"context"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"outstep/internal/world"
)

const (
	// A response needs no reservation up to freeResponseBytes, and a compact
	// one exceeds compactResponseBytes only with a long idle path.
	freeResponseBytes    = 64 << 10
	compactResponseBytes = world.MaxPrivateBytes + world.MaxOutputBytes + 2*freeResponseBytes
	responseBytesPerTier = 64 << 20
	// maxReservationTime keeps a slow response or an unavailable shard from blocking other responses.
	maxReservationTime = 2 * time.Second
)

// responseTiers limit the memory of this process's large responses; a response that exceeds the limit stays unread in
// its socket. A body's size may be unknown, so reading past fromBytes reserves toBytes. Tiers are taken in order,
// which excludes a deadlock.
var responseTiers = []responseTier{
	{freeResponseBytes, compactResponseBytes, semaphore.NewWeighted(responseBytesPerTier)},
	{compactResponseBytes, maxResponseBytes, semaphore.NewWeighted(responseBytesPerTier)},
}

type responseTier struct {
	fromBytes, toBytes int64
	memory             *semaphore.Weighted
}

// reservingReader reserves memory for a response body as it grows.
type reservingReader struct {
	io.Reader
	ctx     context.Context // of the call and its result; it has a deadline
	attempt *Attempt
	// maxBytes is an upper bound of the body's size, of which readBytes have been read.
	maxBytes, readBytes int64
	tiers               []responseTier // not yet reserved
}

func (reader *reservingReader) Read(buffer []byte) (int, error) {
	if len(reader.tiers) > 0 && reader.readBytes == reader.tiers[0].fromBytes {
		reader.reserveMemory(reader.tiers[0])
		reader.tiers = reader.tiers[1:]
	}
	if len(reader.tiers) > 0 {
		buffer = buffer[:min(int64(len(buffer)), reader.tiers[0].fromBytes-reader.readBytes)]
	}
	size, err := reader.Reader.Read(buffer)
	reader.readBytes += int64(size)
	return size, err
}

// reserveMemory waits for at most half of the call's remaining time. The response is then read without a reservation,
// since it has been paid for.
func (reader *reservingReader) reserveMemory(tier responseTier) {
	size, startTime := min(tier.toBytes, reader.maxBytes), time.Now()
	deadline, _ := reader.ctx.Deadline()
	ctx, cancel := context.WithTimeout(reader.ctx, deadline.Sub(startTime)/2)
	defer cancel()
	if tier.memory.Acquire(ctx, size) == nil {
		reservation, stopTimer := context.WithTimeout(reader.ctx, maxReservationTime)
		context.AfterFunc(reservation, func() {
			stopTimer()
			tier.memory.Release(size)
		})
	}
	reader.attempt.localTime += time.Since(startTime)
}

// getProcessors is lazy because a worker sets GOMAXPROCS after package initialization.
var getProcessors = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
})

// runOnProcessor keeps CPU-bound work out of the scheduler's run queue. There, 250 prompts of 10 ms
// would delay a heartbeat by 2.5 s; parked on a semaphore, they delay it by one time slice.
func (attempt *Attempt) runOnProcessor(work func()) {
	startTime := time.Now()
	_ = getProcessors().Acquire(context.Background(), 1) // It fails only if its context ends.
	// Without this, work shorter than a time slice would end before any other goroutine reached the semaphore.
	runtime.Gosched()
	work()
	getProcessors().Release(1)
	attempt.localTime += time.Since(startTime)
}
