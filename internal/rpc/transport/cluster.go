package transport

import (
	"context"
	"fmt"
	"strconv"
)

// ClusterKey is the gRPC and HTTP header in which a caller names its cluster by the decimal id. Node ids and addresses
// do not identify a cluster, because an operator can create another one with the same values.
const ClusterKey = "outstep-cluster"

// Identity is the current role of a server, against which it checks each request.
type Identity struct {
	NodeID uint64
	// ClusterID is 0 until the server has joined a cluster.
	ClusterID uint64
	// Refusal, unless nil, is the reason why the server has stopped serving its cluster.
	Refusal error
	// IsEmpty holds until the server has joined a cluster, even one whose id is not yet known.
	IsEmpty bool
}

// CheckCluster returns an error unless the server may answer a request whose ClusterKey header has the value
// expectedID. An empty value accepts any cluster. Every gRPC call and every request to the HTTP API passes this check,
// except for the calls of WithAnyCluster.
func (identity Identity) CheckCluster(expectedID string) error {
	switch {
	case identity.Refusal != nil:
		return identity.Refusal
	case expectedID == "" || expectedID == FormatClusterID(identity.ClusterID):
		return nil
	case identity.ClusterID == 0:
		return fmt.Errorf("server %d has not joined a cluster yet", identity.NodeID)
	default:
		return fmt.Errorf("server %d belongs to cluster %d, but the request is for cluster %.20q",
			identity.NodeID, identity.ClusterID, expectedID)
	}
}

// FormatClusterID returns the value of the ClusterKey header.
func FormatClusterID(clusterID uint64) string { return strconv.FormatUint(clusterID, 10) }

type anyClusterKey struct{}

// WithAnyCluster returns a context whose gRPC calls name no cluster, and are accepted by a server of any. It is only
// for the calls by which a process learns about clusters, whose messages contain the id.
func WithAnyCluster(ctx context.Context) context.Context {
	return context.WithValue(ctx, anyClusterKey{}, true)
}

// DialRemovedServer returns a connection that can only call AnnounceRemoval on node nodeID.
func DialRemovedServer(address string, security Security, nodeID uint64) (*Connection, error) {
	return Dial(address, security.restrictToRemoval(nodeID), PeerProtocol, func() uint64 { return 0 })
}

// restrictToRemoval replaces the token with one that is derived from it. A removed server's address may have passed to
// another owner, who must not receive the cluster's token. No member accepts the derived one, since none has nodeID.
func (security Security) restrictToRemoval(nodeID uint64) Security {
	security.tokenScope = fmt.Sprintf("removal of node %d", nodeID)
	return security
}
