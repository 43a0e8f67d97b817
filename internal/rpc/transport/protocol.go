package transport

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/rpc"
)

// Protocol names the kind of a gRPC client and the version of its messages. A server refuses any other version than
// its own. Raise a version whenever a process of the previous release would misread or ignore something that
// matters, and state the upgrade order in CHANGELOG.md.
type Protocol string

// The first release counts as version 1 of both protocols, although it announces neither.
const (
	WorkerProtocol Protocol = "worker/5"
	PeerProtocol   Protocol = "peer/5"
)

const (
	// protocolKey is in every request, and in the response header of every stream whose protocol is accepted.
	protocolKey   = "outstep-protocol"
	upgradeAdvice = "run the same release of outstep on every server and worker"
)

// checkClientProtocol returns the status with which a server refuses a request for method.
func checkClientProtocol(protocol Protocol, method string) error {
	if protocol == WorkerProtocol || protocol == PeerProtocol {
		return nil
	}
	description := fmt.Sprintf("speaks %.32q", protocol)
	if protocol == "" {
		description = "announces no version, like the first release"
	}
	code := codes.Unimplemented // To a reader, FAILED_PRECONDITION would mean that a step is not saved.
	if method == rpc.ReplicationService_Deliver_FullMethodName {
		code = codes.FailedPrecondition
	}
	return status.Errorf(code, "protocol mismatch: the server speaks %q and %q, but its client %s; %s",
		WorkerProtocol, PeerProtocol, description, upgradeAdvice)
}

// CheckServerProtocol fails unless the server has accepted this client's protocol, as opposed to ignoring it.
// stream must have received a message.
func CheckServerProtocol(stream grpc.ClientStream) error {
	header, err := stream.Header()
	if err == nil && len(header.Get(protocolKey)) == 0 {
		return status.Errorf(codes.Unimplemented,
			"protocol mismatch: the server announces no version, like the first release; %s", upgradeAdvice)
	}
	return err
}
