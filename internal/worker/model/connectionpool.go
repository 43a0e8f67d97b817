package model

import (
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// plainConnections is shared by all callers, like httpTransport.
var plainConnections = &connectionPool{maxCount: math.MaxInt, byAddress: map[string][]idleConnection{}}

// connectionPool holds the idle connections of every plainTransport.
type connectionPool struct {
	maxCount int

	mutex            sync.Mutex
	byAddress        map[string][]idleConnection // oldest first
	count            int
	isSweepScheduled bool
}

type idleConnection struct {
	*plainConnection
	expiryTime time.Time
}

// addConnection returns false if the pool is full.
func (pool *connectionPool) addConnection(idle *plainConnection) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.count >= pool.maxCount {
		return false
	}
	added := idleConnection{idle, time.Now().Add(idleTimeout)}
	pool.byAddress[idle.address], pool.count = append(pool.byAddress[idle.address], added), pool.count+1
	if !pool.isSweepScheduled {
		pool.scheduleSweep()
	}
	return true
}

// takeConnection returns the most recently used connection that is still usable, or nil.
func (pool *connectionPool) takeConnection(address string) *plainConnection {
	for {
		idle := pool.popConnection(address)
		if idle.plainConnection == nil || time.Now().Before(idle.expiryTime) && isSocketSilent(idle.Conn) {
			return idle.plainConnection
		}
		idle.Close()
	}
}

func (pool *connectionPool) popConnection(address string) (newest idleConnection) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if list := pool.byAddress[address]; len(list) > 0 {
		newest, pool.count = list[len(list)-1], pool.count-1
		pool.byAddress[address] = slices.Delete(list, len(list)-1, len(list))
	}
	return newest
}

// scheduleSweep requires the mutex.
func (pool *connectionPool) scheduleSweep() {
	if pool.isSweepScheduled = pool.count > 0; pool.isSweepScheduled {
		time.AfterFunc(idleTimeout/4, pool.closeExpired)
	}
}

func (pool *connectionPool) closeExpired() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for address, list := range pool.byAddress {
		for ; len(list) > 0 && time.Now().After(list[0].expiryTime); list, pool.count = list[1:], pool.count-1 {
			list[0].Close()
		}
		if pool.byAddress[address] = list; len(list) == 0 {
			delete(pool.byAddress, address)
		}
	}
	pool.scheduleSweep()
}

// isSocketSilent is false if the peer has closed the socket, or has sent something such as an unsolicited 408.
func isSocketSilent(socket net.Conn) (isSilent bool) {
	if raw, err := socket.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_, err := syscall.Read(int(descriptor), make([]byte, 1)) // The descriptor is non-blocking.
			isSilent = errors.Is(err, syscall.EAGAIN)
		})
	}
	return isSilent
}
