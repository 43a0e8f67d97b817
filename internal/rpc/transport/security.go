// Package transport connects servers, workers and clients: one port for gRPC and
// HTTP, authentication, encryption, protocol versions, cluster ids and limits on connections.
package transport

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
)

// Security holds a process's credentials. The zero value suffices on loopback.
type Security struct {
	// Token is the cluster's shared secret. A server that has one requires it on loopback too.
	Token string
	// CertFile and KeyFile are a server's PEM certificate chain and private key.
	CertFile, KeyFile string
	// CAFile holds the PEM certificates that verify servers. Outgoing connections use TLS
	// if CAFile or CertFile is set; with only CertFile, the system's roots apply.
	CAFile string
	roots  *x509.CertPool
	// AllowPlaintext permits unencrypted connections that carry Token off loopback.
	AllowPlaintext bool
	// RequireServerToken makes a server without a token refuse this client's gRPC requests, which it would
	// otherwise accept like anyone's. It is checked on every request, so it also covers a restarted server.
	RequireServerToken bool
}

// ErrInvalidConfig is wrapped by every error that a wrong address or Security causes.
var ErrInvalidConfig = errors.New("invalid network configuration")

func newConfigError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidConfig, fmt.Errorf(format, arguments...))
}

// IsLoopback reports whether HOST or HOST:PORT is localhost or a loopback IP address. It resolves no name.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// GetAuthorization returns the value of the Authorization header to send, or "" without a token.
func (security Security) GetAuthorization() string {
	if security.Token == "" {
		return ""
	}
	return "Bearer " + security.Token
}

// IsAuthorized reports whether a request with this Authorization header may proceed.
func (security Security) IsAuthorized(authorization string) bool {
	if security.Token == "" {
		return true
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	// Comparing digests reveals neither the token's content nor its length through timing.
	expected, actual := sha256.Sum256([]byte(security.Token)), sha256.Sum256([]byte(token))
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(expected[:], actual[:]) == 1
}

func (security Security) validate(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil || port == "" || strings.Trim(port, "0123456789") != "" {
		return newConfigError("address %q must have the form HOST:PORT", address)
	}
	if strings.ContainsFunc(security.Token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return newConfigError("the token must consist of printable ASCII characters without spaces")
	}
	if (security.CertFile == "") != (security.KeyFile == "") {
		return newConfigError("--tls-cert and --tls-key must be given together")
	}
	return nil
}

// GetClientTLS returns the configuration for connecting to address, or nil for
// plaintext. It fails if the token would travel unencrypted without permission.
func (security Security) GetClientTLS(address string) (*tls.Config, error) {
	if err := security.validate(address); err != nil {
		return nil, err
	}
	if security.CAFile == "" && security.CertFile == "" {
		if security.Token != "" && !security.AllowPlaintext && !IsLoopback(address) {
			return nil, newConfigError("refusing to send the token to %s unencrypted: "+
				"pass --tls-ca, or --allow-plaintext on a trusted network", address)
		}
		return nil, nil
	}
	if err := security.LoadCAFile(); err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: security.roots}, nil
}

// LoadCAFile reads CAFile unless it has been read, so that no later connection depends on the file.
func (security *Security) LoadCAFile() error {
	if security.CAFile == "" || security.roots != nil {
		return nil
	}
	certificates, err := os.ReadFile(security.CAFile)
	if err != nil {
		return newConfigError("--tls-ca: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return newConfigError("--tls-ca: %s holds no PEM certificate", security.CAFile)
	}
	security.roots = roots
	return nil
}

// getServerTLS returns the configuration for listening on address, or nil for plaintext.
func (security Security) getServerTLS(address string) (*tls.Config, error) {
	if err := security.validate(address); err != nil {
		return nil, err
	}
	if !IsLoopback(address) {
		if security.Token == "" {
			return nil, newConfigError("listening on %s, which is not a loopback address, "+
				"requires a token: set OUTSTEP_TOKEN or pass --token-file", address)
		}
		if security.CertFile == "" && !security.AllowPlaintext {
			return nil, newConfigError("listening on %s, which is not a loopback address, "+
				"requires --tls-cert and --tls-key, or --allow-plaintext on a trusted network", address)
		}
	}
	if security.CertFile == "" {
		if security.CAFile != "" {
			return nil, newConfigError("a server with --tls-ca also needs --tls-cert and --tls-key")
		}
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(security.CertFile, security.KeyFile)
	if err != nil {
		return nil, newConfigError("--tls-cert and --tls-key: %w", err)
	}
	// HTTP clients offer both protocols and get the first; gRPC offers only h2.
	return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"http/1.1", "h2"}}, nil
}
