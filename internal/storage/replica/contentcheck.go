package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

const (
	// contentCheckLifetime is the idle time after which a contentCheck starts again. The rounds and retries of one
	// transfer follow each other sooner.
	contentCheckLifetime = 10 * time.Second
	// comparedPageTimeout is the most that a silent peer adds to a request for a checkpoint.
	comparedPageTimeout = 2 * time.Second
)

// contentCheck compares all of a state machine with the live replicas before it is copied. The checksums of its files
// show neither a wrong value nor a missing key, and the copies may replace the replicas that have the correct one.
type contentCheck struct {
	mutex sync.Mutex
	// cursor is the lowest key that has not been compared. It outlasts a transfer that times out.
	cursor []byte
	// mismatch is the first one below cursor, or nil.
	mismatch *statemachine.MismatchError
	usedAt   time.Time
}

// checkContent completes the contentCheck of source. Nothing tells which of two different values is correct, so a
// mismatch is an error unless the copy is for a voter, without which the shard may have no quorum.
func (g *Group[M]) checkContent(ctx context.Context, source *machine[M], isForVoter bool) (isDisputed bool, _ error) {
	check := &source.contentCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if time.Since(check.usedAt) > contentCheckLifetime {
		check.cursor, check.mismatch = nil, nil
	} else if check.mismatch != nil && !isForVoter {
		check.cursor, check.mismatch = check.mismatch.Start, nil
	}
	comparison := &statemachine.Comparison{Cursor: check.cursor, BeforeRestore: func(keyCount int) error {
		g.recordDamage(fmt.Errorf("the store %w: it lacks %d keys that a peer has", datadir.ErrCorrupt, keyCount))
		return source.renewRepairID(g.host.config.FS)
	}}
	clients, _ := g.listRepairSources()
	for _, client := range clients {
		comparison.Peers = append(comparison.Peers, newComparedPeer(ctx, client))
	}
	for {
		err := source.state.CompareContent(ctx, comparison)
		check.cursor, check.usedAt = comparison.Cursor, time.Now()
		if mismatch, isMismatch := errors.AsType[statemachine.MismatchError](err); isMismatch {
			check.mismatch = cmp.Or(check.mismatch, &mismatch)
			if isForVoter {
				continue
			}
		}
		if err != nil {
			return false, fmt.Errorf("verify the content of a checkpoint: %w", err)
		}
		return check.mismatch != nil, nil
	}
}

// newComparedPeer returns a reader that fails at once after its first timeout.
func newComparedPeer(ctx context.Context, client rpc.ReplicationServiceClient) statemachine.PageReader {
	var timeoutErr error
	return func(request *pb.PageRequest) (*pb.Page, error) {
		if timeoutErr != nil {
			return nil, timeoutErr
		}
		ctx, cancel := context.WithTimeout(ctx, comparedPageTimeout)
		defer cancel()
		page, err := client.ReadPage(ctx, request)
		if status.Code(err) == codes.DeadlineExceeded {
			timeoutErr = err
		}
		return page, err
	}
}

func (check *contentCheck) extendLifetime() {
	check.mutex.Lock()
	defer check.mutex.Unlock()
	check.usedAt = time.Now()
}
