package simulation

import (
	"errors"
	"slices"
	"time"
)

const (
	retransmissionDelay = 200 * time.Millisecond
	requestTimeout      = 2500 * time.Millisecond
	maxRetryDelay       = 100 * time.Millisecond
)

var errUnavailable = errors.New("the server did not answer")

// socket is one end of a stream. Like TCP, a stream turns lost packets and partitions into delay.
type socket struct {
	*process
	peer *socket
	// inbox has the messages on their way to this end, oldest first.
	inbox                     []event
	receiveTime, stalledUntil time.Duration
	isClosed                  bool
	// onFailure, unless nil, is called if the stream ends before close is called.
	onFailure func()
}

// dial returns the client's end of a new stream.
func (p *process) dial(server *process) *socket {
	client := &socket{process: p, receiveTime: p.now}
	client.peer = &socket{process: server, peer: client}
	if len(p.sockets) == cap(p.sockets) {
		p.listOpenSockets()
	}
	p.sockets = append(p.sockets, client, client.peer)
	return client
}

func (n *network) listOpenSockets() []*socket {
	n.sockets = slices.DeleteFunc(n.sockets, func(end *socket) bool { return end.isClosed || end.isDead })
	return n.sockets
}

// kill ends the process. If closesConnections, its peers notice at once.
func (p *process) kill(closesConnections bool) {
	for _, end := range p.listOpenSockets() {
		if end.process == p && closesConnections {
			end.close()
		}
	}
	p.isDead = true
}

// send calls deliver in the peer's process, in order, unless the peer's end closes first.
func (end *socket) send(deliver func()) {
	if end.isClosed || end.isDead {
		return
	}
	delay, peer := end.drawNetworkDelay(), end.peer
	if end.node != peer.node && end.drawBool(end.faultRate) {
		delay += end.drawDuration(0, retransmissionDelay)
	}
	peer.inbox = append(peer.inbox, event{end.now + delay, deliver})
	if len(peer.inbox) == 1 {
		peer.runLater(delay, peer.receiveMessages)
	}
}

func (end *socket) receiveMessages() {
	for ; len(end.inbox) > 0 && !end.isClosed; end.inbox = end.inbox[1:] {
		delay := max(end.inbox[0].at, end.stalledUntil) - end.now
		if end.node != end.peer.node && end.isCut[end.peer.node][end.node] {
			delay = retransmissionDelay
		}
		if delay > 0 {
			end.runLater(delay, end.receiveMessages)
			return
		}
		end.receiveTime = end.now
		end.record(end.peer.node, end.node)
		end.inbox[0].run()
	}
}

// close ends the stream. The peer notices after it has received the earlier messages.
func (end *socket) close() {
	end.send(end.peer.abort)
	end.isClosed = true
}

func (end *socket) abort() {
	if end.isClosed {
		return
	}
	end.close()
	if end.onFailure != nil {
		end.onFailure()
	}
}

// watchInactivity calls onTimeout once nothing has arrived for timeout. As with inactivity.Timer,
// a process that was paused first gets time to read its messages.
func (end *socket) watchInactivity(timeout time.Duration, onTimeout func()) {
	receiveTime, finalPeriod := end.receiveTime, timeout/8
	waitFor := func(delay time.Duration, next func()) {
		end.runLater(delay, func() {
			if !end.isClosed && end.receiveTime > receiveTime {
				end.watchInactivity(timeout, onTimeout)
			} else if !end.isClosed {
				next()
			}
		})
	}
	waitFor(max(0, receiveTime+timeout-finalPeriod-end.now), func() { waitFor(finalPeriod, onTimeout) })
}

// callReplica runs serve on target, which may be nil. onResult is called once, unless the client crashes or cancels.
func (p *process) callReplica(
	target *replica, serve func(r *replica, respond func(error)), onResult func(error),
) (cancel func()) {
	if target == nil {
		p.runLater(maxRetryDelay, func() { onResult(errUnavailable) })
		return func() { onResult = func(error) {} }
	}
	client := p.dial(target.process)
	client.onFailure = func() { onResult(errUnavailable) }
	client.watchInactivity(requestTimeout, client.abort)
	client.send(func() {
		serve(target, func(err error) {
			client.peer.send(func() {
				client.isClosed, client.peer.isClosed = true, true
				onResult(err)
			})
		})
	})
	return client.close
}

func (s *Simulation) drawRetryDelay() time.Duration {
	return s.drawLogDuration(5*time.Millisecond, maxRetryDelay)
}
