package httpapi

import (
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// dashboardHeader marks the requests of the dashboard.
	dashboardHeader = "Outstep-Dashboard"
	// viewerTimeout exceeds the polling interval of a hidden tab, which browsers stretch to 2 s.
	viewerTimeout = 5 * time.Second
)

// viewerTracker records whether a dashboard is open on this server.
type viewerTracker struct{ lastRequestTime atomic.Pointer[time.Time] }

// observeRequest records the time of a dashboard request, which must be authorized.
func (tracker *viewerTracker) observeRequest(request *http.Request) {
	if request.Header.Get(dashboardHeader) != "" {
		tracker.lastRequestTime.Store(new(time.Now()))
	}
}

func (tracker *viewerTracker) hasViewer() bool {
	lastRequestTime := tracker.lastRequestTime.Load()
	return lastRequestTime != nil && time.Since(*lastRequestTime) < viewerTimeout
}
