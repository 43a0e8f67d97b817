package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"outstep/internal/rpc/transport"
)

// MaxConcurrentRequestCount bounds the requests of a command for many runs. Each pause waits for its workers, which
// takes up to a second in a busy cluster, and pauses that are sent together share that wait.
const MaxConcurrentRequestCount = 256

// newTransport uses no proxy, so the token reaches only the servers.
func newTransport(
	servers []string, security transport.Security,
) (scheme string, httpTransport *http.Transport, err error) {
	httpTransport = &http.Transport{
		MaxIdleConnsPerHost: MaxConcurrentRequestCount, IdleConnTimeout: 10 * time.Second,
		DisableCompression: true,
	}
	if err := security.LoadCAFile(); err != nil {
		return "", nil, err
	}
	var tlsConfig *tls.Config
	for _, server := range servers {
		if tlsConfig, err = security.GetClientTLS(server); err != nil {
			return "", nil, err
		}
	}
	if tlsConfig == nil {
		return "http", httpTransport, nil
	}
	httpTransport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return (&tls.Dialer{Config: security.BuildClientTLS()}).DialContext(ctx, network, address)
	}
	return "https", httpTransport, nil
}

// isTLSMismatch reports whether err shows that the server and this client are configured differently.
func isTLSMismatch(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return isUntrusted || isPlaintext
}

// checkTLSFailures returns an error if no server can be reached with this client's TLS settings.
func checkTLSFailures(failures []error) error {
	for _, failure := range failures {
		if !isTLSMismatch(failure) {
			return nil
		}
	}
	return fmt.Errorf("the TLS handshake failed with every server; check --tls-ca:\n%w", errors.Join(failures...))
}
