package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"sync/atomic"
)

// Peers holds one connection to each server of a cluster. It is safe for concurrent use.
type Peers struct {
	security     Security
	getClusterID func() uint64
	current      atomic.Pointer[peerSet]

	// mutex serializes updates and guards the fields below.
	mutex     sync.Mutex
	observers []func()
	isClosed  bool
}

// peerSet is immutable. Both maps have the same node ids as their keys.
type peerSet struct {
	addresses   map[uint64]string
	connections map[uint64]*Connection
}

// NewPeers dials each address; the keys are node ids. getClusterID is as in Dial.
func NewPeers(addresses map[uint64]string, security Security, getClusterID func() uint64) (*Peers, error) {
	peers := &Peers{security: security, getClusterID: getClusterID}
	peers.current.Store(&peerSet{})
	if err := peers.SetAddresses(addresses); err != nil {
		peers.Close()
		return nil, err
	}
	return peers, nil
}

// SetAddresses replaces the set of servers, without waiting for the network. A server whose address is unchanged
// keeps its connection, and the other old connections are closed.
//
// The error names each new address that Dial refuses. Calls to those servers fail; the rest takes effect.
func (peers *Peers) SetAddresses(addresses map[uint64]string) error {
	peers.mutex.Lock()
	defer peers.mutex.Unlock()
	previous := peers.current.Load()
	if peers.isClosed || maps.Equal(previous.addresses, addresses) {
		return nil
	}
	next := &peerSet{addresses: maps.Clone(addresses), connections: map[uint64]*Connection{}}
	var refusals []error
	for nodeID, address := range addresses {
		connection, exists := previous.connections[nodeID]
		if !exists || previous.addresses[nodeID] != address {
			var err error
			connection, err = Dial(address, peers.security, PeerProtocol, peers.getClusterID)
			if err != nil {
				refusals = append(refusals, fmt.Errorf("peer %d: %w", nodeID, err))
				connection = newClosedConnection(err.Error())
			}
		}
		next.connections[nodeID] = connection
	}
	peers.current.Store(next)
	for _, notify := range peers.observers {
		notify()
	}
	for nodeID, connection := range previous.connections {
		if next.connections[nodeID] != connection {
			connection.Close()
		}
	}
	return errors.Join(refusals...)
}

// AddObserver calls notify now, and after each change of the set. Calls never overlap.
func (peers *Peers) AddObserver(notify func()) {
	peers.mutex.Lock()
	defer peers.mutex.Unlock()
	peers.observers = append(peers.observers, notify)
	notify()
}

// GetConnection returns the current connection to a node, so call it for each attempt.
// For an unknown nodeID it returns a closed one.
func (peers *Peers) GetConnection(nodeID uint64) *Connection {
	if connection, exists := peers.current.Load().connections[nodeID]; exists {
		return connection
	}
	return newClosedConnection(fmt.Sprintf("node %d has no known address", nodeID))
}

// DialTunnel returns a further connection to a node, which carries every traffic class on socket and cannot reconnect.
// TLS and the token apply between the two servers as usual.
func (peers *Peers) DialTunnel(nodeID uint64, socket net.Conn) (*Connection, error) {
	address, exists := peers.current.Load().addresses[nodeID]
	if !exists {
		return nil, fmt.Errorf("node %d has no known address", nodeID)
	}
	connection, err := newConnection(address, peers.security, PeerProtocol, peers.getClusterID,
		func(context.Context) (net.Conn, error) { return socket, nil })
	if err != nil {
		return nil, err
	}
	for class := 1; class < len(connection.channels); class++ {
		connection.channels[class].Close()
		connection.channels[class] = connection.channels[0]
	}
	return connection, nil
}

// GetAddresses returns a copy of the addresses by node id.
func (peers *Peers) GetAddresses() map[uint64]string {
	return maps.Clone(peers.current.Load().addresses)
}

// Close closes every connection.
func (peers *Peers) Close() {
	peers.mutex.Lock()
	defer peers.mutex.Unlock()
	peers.isClosed = true
	for _, connection := range peers.current.Load().connections {
		connection.Close()
	}
}
