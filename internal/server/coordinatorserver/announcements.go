package coordinatorserver

import (
	"sync"

	"outstep/internal/pb"
)

// pendingAnnouncements lets the loop skip an announcement that is queued before a later one of its worker, so that
// workers that retry cannot keep it overloaded. To the Core, the two have then arrived in reverse order.
// It is safe for concurrent use.
type pendingAnnouncements struct {
	mutex sync.Mutex
	// sessionNumbers has the highest for each worker id.
	sessionNumbers map[uint64]uint64
}

func (pending *pendingAnnouncements) addAnnouncement(announcement *pb.Announcement) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if pending.sessionNumbers == nil {
		pending.sessionNumbers = map[uint64]uint64{}
	}
	id := announcement.GetWorkerId()
	pending.sessionNumbers[id] = max(pending.sessionNumbers[id], announcement.GetSessionNumber())
}

func (pending *pendingAnnouncements) removeAnnouncement(announcement *pb.Announcement) (isSuperseded bool) {
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	isSuperseded = pending.sessionNumbers[announcement.GetWorkerId()] > announcement.GetSessionNumber()
	if !isSuperseded {
		delete(pending.sessionNumbers, announcement.GetWorkerId())
	}
	return isSuperseded
}
