package api

import "fmt"

const (
	// VersionHeader has Version in every response, and in every request of a command. Other clients need not send it.
	VersionHeader = "Outstep-Api-Version"
	// UpgradingHeader marks the responses of a server that must read an earlier release's data before it serves it.
	UpgradingHeader = "Outstep-Upgrading"
	// Version identifies what a command and a server expect of each other. Raise it whenever either side of the
	// previous release would misread or ignore something that matters, such as a new setting or record section.
	// The releases before version 1 announce none.
	Version = "1"
)

// NewVersionError returns the refusal of a command by a server, or the reverse. An empty version is none.
func NewVersionError(commandVersion, serverVersion string) *Error {
	describeVersion := func(version string) string {
		if version == "" {
			return "is of an earlier release, without an API version"
		}
		return fmt.Sprintf("has API version %.20q", version)
	}
	return &Error{Code: CodeInvalidArgument, Message: fmt.Sprintf(
		"version mismatch: the command %s, but the server %s; use the outstep command of the servers' release",
		describeVersion(commandVersion), describeVersion(serverVersion))}
}
