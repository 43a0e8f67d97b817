// Package rpc holds the generated gRPC services. Their messages are in package
// pb, which does not import gRPC, so that pure packages can use them.
package rpc
