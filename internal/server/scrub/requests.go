package scrub

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
)

const (
	// requestTimeout ends a request that is no longer repeated. Its pass continues at the background rate.
	requestTimeout  = 10 * time.Second
	maxRequestCount = 256
)

// requestSet holds the active requests. It is soft state, which the repetition of each request restores.
type requestSet struct {
	hasNew contexts.Signal

	mutex    sync.Mutex
	requests map[uint64]activeRequest
}

type activeRequest struct {
	isFast      bool
	receiveTime time.Time
}

func newRequestSet() *requestSet {
	return &requestSet{hasNew: contexts.NewSignal(), requests: map[uint64]activeRequest{}}
}

func (set *requestSet) addRequest(request *pb.ScrubRequest) error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, isActive := set.requests[request.GetId()]; !isActive {
		if len(set.requests) >= maxRequestCount {
			return status.Errorf(codes.ResourceExhausted, "%d scrubs are already requested", maxRequestCount)
		}
		set.hasNew.Notify()
	}
	set.requests[request.GetId()] = activeRequest{request.GetIsFast(), time.Now()}
	return nil
}

func (set *requestSet) getDemand() (combined demand) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	maps.DeleteFunc(set.requests, func(_ uint64, request activeRequest) bool {
		return time.Since(request.receiveTime) > requestTimeout
	})
	for id, request := range set.requests {
		combined = demand{append(combined.requestIDs, id), combined.isFast || request.isFast}
	}
	return combined
}
