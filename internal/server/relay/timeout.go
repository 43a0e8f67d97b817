package relay

import (
	"time"

	"outstep/internal/rpc/transport"
	"outstep/internal/schedule/coordinator"
)

// A worker that lacks CPU time or bandwidth falls silent as a frozen one does, but it will return with its calls. Only
// its earlier heartbeats tell the two apart. So a worker counts as slow for slowWorkerRetention after a gap of
// lateHeartbeatGap between its messages, and its sessions then have slowSessionTimeout. Its own lease is unchanged,
// so it starts no call during the additional time. The kernel of such a worker still acknowledges the server's
// heartbeats. If it has not for maxAcknowledgmentGap, the machine is down or cut off, and gets no additional time.
const (
	lateHeartbeatGap     = 700 * time.Millisecond
	slowWorkerRetention  = time.Minute
	slowSessionTimeout   = 10 * time.Second
	maxAcknowledgmentGap = 1500 * time.Millisecond
	// maxSlowWorkerCount exceeds the number of workers of the largest cluster.
	maxSlowWorkerCount = 1 << 15
)

// Tests replace getAcknowledgmentGap.
var getAcknowledgmentGap = transport.GetAcknowledgmentGap

// recordLateHeartbeat also applies to the worker's later sessions on this server.
func (session *session) recordLateHeartbeat() {
	now := time.Now()
	session.lateTime.Store(&now)
	session.upstream.lateTimes.Add(session.workerID, &now)
}

func (session *session) isSlow() bool {
	lateTime := session.lateTime.Load()
	return lateTime != nil && time.Since(*lateTime) < slowWorkerRetention
}

func (session *session) endAsSilent() {
	session.recordLateHeartbeat()
	session.end(ErrSilent)
}

func (session *session) endIfUnreachable() {
	if getAcknowledgmentGap(session.stream.Context()) >= maxAcknowledgmentGap {
		session.endAsSilent()
	}
}

// expireAfterCancel gives a worker that has canceled the stream its timeout to open another. A slow one loses the
// additional time when it closes the connection.
func (session *session) expireAfterCancel() {
	deadline := time.Now().Add(slowSessionTimeout)
	time.AfterFunc(coordinator.SessionTimeout, func() {
		for session.isSlow() && time.Now().Before(deadline) && transport.IsSocketOpen(session.stream.Context()) {
			time.Sleep(heartbeatDelay)
		}
		session.end(ErrSilent)
	})
}
