//go:build linux

package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file detects model requests that a worker has started and the model has not received. Each stage compares its
// progress with the kernel's count of received bytes, so a request is also found while a goroutine holds it.

// getTCPInfo returns zeros for a closed socket. For a listener, Unacked is the number of unaccepted connections.
func getTCPInfo(socket any) (info unix.TCPInfo) {
	if raw, err := socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *result
			}
		})
	}
	return info
}

// modelServer passes one worker's requests to a handler, which must read each body to its end.
type modelServer struct {
	listener     net.Listener
	handler      http.Handler
	requestCount atomic.Int64
	// handledBytes maps each open net.Conn to the uint64 size of the requests that handler has read from it.
	handledBytes sync.Map
}

type connectionKey struct{}

func (cluster *Cluster) startModelServer(handler http.Handler) *modelServer {
	server := &modelServer{handler: handler}
	server.listener = cluster.serveHTTP(&http.Server{
		Handler: server, ConnState: server.trackConnection,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	})
	return server
}

func (server *modelServer) trackConnection(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		server.handledBytes.Store(connection, uint64(0))
	case http.StateClosed, http.StateHijacked:
		server.handledBytes.Delete(connection)
	default:
	}
}

// ServeHTTP relies on clients that send no request before they have the previous response.
func (server *modelServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(connectionKey{})
	request.Body = observedBody{request.Body, sync.OnceFunc(func() {
		server.requestCount.Add(1)
		server.handledBytes.Store(connection, getTCPInfo(connection).Bytes_received)
	})}
	server.handler.ServeHTTP(writer, request)
}

type observedBody struct {
	io.ReadCloser
	onEOF func()
}

func (body observedBody) Read(buffer []byte) (int, error) {
	size, err := body.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		body.onEOF()
	}
	return size, err
}

func (server *modelServer) hasUnhandledBytes() bool {
	if getTCPInfo(server.listener).Unacked > 0 {
		return true
	}
	for connection, byteCount := range server.handledBytes.Range {
		if getTCPInfo(connection).Bytes_received > byteCount.(uint64) {
			return true
		}
	}
	return false
}

// hasUnforwardedBytes concerns the direction toTarget.
func (link *link) hasUnforwardedBytes() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	for connection, forwardedBytes := range link.connections {
		if getTCPInfo(connection).Bytes_received > forwardedBytes.Load() {
			return true
		}
	}
	return link.listener != nil && getTCPInfo(link.listener).Unacked > 0
}

func (link *link) hasConnections() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return len(link.connections) > 0
}

// busyThreadPattern matches the stat file of a thread that runs, or waits for the CPU or a page.
var busyThreadPattern = regexp.MustCompile(`\) [RD] `)

func (process *Process) hasBusyThread() bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", process.command.Process.Pid))
	return process.IsRunning() && slices.ContainsFunc(paths, func(path string) bool {
		stat, _ := os.ReadFile(path) // The thread may have exited.
		return busyThreadPattern.Match(stat)
	})
}

// hasUndeliveredRequest checks the stages in the order in which a worker's task passes through them.
func (process *Process) hasUndeliveredRequest() bool {
	for server, link := range process.serverLinks {
		if !server.IsRunning() && link.hasConnections() {
			return true
		}
	}
	return process.hasBusyThread() || process.modelLink.hasUnforwardedBytes() || process.modelServer.hasUnhandledBytes()
}

// WaitForModelRequests waits until the model handlers have every request that the workers have started, and returns
// the total number. No running server may be giving out tasks.
func (cluster *Cluster) WaitForModelRequests() (requestCount int) {
	cluster.t.Helper()
	for _, worker := range cluster.Workers {
		cluster.WaitUntil("the model has the requests of "+worker.Name,
			func() bool { return !worker.hasUndeliveredRequest() })
		requestCount += int(worker.modelServer.requestCount.Load())
	}
	return requestCount
}
