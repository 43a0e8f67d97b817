//go:build linux

package cluster

import "time"

// LimitBandwidth slows each connection that another server opens to server, until the result is called.
func (cluster *Cluster) LimitBandwidth(server *Process, bytesPerSecond int64) (removeLimit func()) {
	cluster.config.LogEvent("limit the peers of %s to %d bytes per second", server.Name, bytesPerSecond)
	setDelay := func(delayPerByte int64) {
		for _, peer := range cluster.GetActiveServers(server) {
			peer.serverLinks[server].delayPerByte[toTarget].Store(delayPerByte)
		}
	}
	setDelay(int64(time.Second) / bytesPerSecond)
	return func() { setDelay(0) }
}

// LimitDownloads slows what each server sends on each connection of the worker.
func (process *Process) LimitDownloads(bytesPerSecond int64) {
	for _, link := range process.serverLinks {
		link.delayPerByte[toDialer].Store(int64(time.Second) / bytesPerSecond)
	}
}
