package replica

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
)

// contentCheckLifetime is the idle time after which a contentCheck starts again. The rounds and retries of one transfer
// follow each other sooner.
const contentCheckLifetime = 10 * time.Second

// contentCheck reads all of a state machine before it is copied. The checksums of its files do not show a wrong value,
// and the copies may replace the replicas that have the correct one.
type contentCheck struct {
	mutex sync.Mutex
	// cursor is the lowest key that has not been read. It outlasts a transfer that times out.
	cursor []byte
	usedAt time.Time
}

// readRemainingPages returns nil once every value has been read. The state machine records the damage that it finds.
func (check *contentCheck) readRemainingPages(ctx context.Context, readPage statemachine.PageReader) error {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.usedAt) > contentCheckLifetime {
		check.cursor = nil
	}
	for end := []byte{0xff}; !bytes.Equal(check.cursor, end) && ctx.Err() == nil; {
		page, err := readPage(&pb.PageRequest{Start: check.cursor, End: end})
		if err != nil {
			return fmt.Errorf("verify the content of a checkpoint: %w", err)
		}
		check.cursor, check.usedAt = page.GetEnd(), time.Now()
	}
	return ctx.Err()
}

func (check *contentCheck) extendLifetime() {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.usedAt = time.Now()
}
