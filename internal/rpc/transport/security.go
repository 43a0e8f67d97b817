// Package transport connects servers, workers and clients: one port for gRPC and
// HTTP, authentication, encryption, protocol versions, cluster ids and limits on connections.
package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"outstep/internal/watchedfile"
)

// Security holds a process's credentials. The zero value suffices on loopback.
type Security struct {
	// Token is the cluster's shared secret. A server that has one requires it on loopback too.
	Token string
	// fileTokens, unless nil, supersedes the value of Token.
	fileTokens *watchedfile.Value[[]string]
	// tokenScope, unless empty, replaces each token with one that is derived from both.
	tokenScope string
	// CertFile and KeyFile are a server's PEM certificate chain and private key.
	CertFile, KeyFile string
	// CAFile holds the PEM certificates that verify servers. Outgoing connections use TLS
	// if CAFile or CertFile is set; with only CertFile, the system's roots apply.
	CAFile string
	roots  *watchedfile.Value[*x509.CertPool]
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

func (security Security) validate(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil || port == "" || strings.Trim(port, "0123456789") != "" {
		return newConfigError("address %q must have the form HOST:PORT", address)
	}
	if isInvalidToken(security.Token) {
		return newConfigError("%w", errInvalidToken)
	}
	if (security.CertFile == "") != (security.KeyFile == "") {
		return newConfigError("--tls-cert and --tls-key must be given together")
	}
	return nil
}

// GetClientTLS returns the current configuration for connecting to address, or nil for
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
	return security.BuildClientTLS(), nil
}

// BuildClientTLS returns the configuration for one new connection. It requires LoadCAFile.
func (security Security) BuildClientTLS() *tls.Config {
	if security.roots == nil {
		return &tls.Config{}
	}
	return &tls.Config{RootCAs: security.roots.Get()}
}

// LoadCAFile begins to follow CAFile unless it does already. No later connection waits for the file.
func (security *Security) LoadCAFile() (err error) {
	if security.CAFile == "" || security.roots != nil {
		return nil
	}
	path := security.CAFile
	security.roots, err = watchedfile.Load(func(contents ...[]byte) (*x509.CertPool, error) {
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(contents[0]) {
			return nil, fmt.Errorf("%s holds no PEM certificate", path)
		}
		return roots, nil
	}, path)
	if err != nil {
		return newConfigError("--tls-ca: %w", err)
	}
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
	certificate, err := watchedfile.Load(func(contents ...[]byte) (tls.Certificate, error) {
		return tls.X509KeyPair(contents[0], contents[1])
	}, security.CertFile, security.KeyFile)
	if err != nil {
		return nil, newConfigError("--tls-cert and --tls-key: %w", err)
	}
	// HTTP clients offer both protocols and get the first; gRPC offers only h2.
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(certificate.Get()), nil },
		NextProtos:     []string{"http/1.1", "h2"},
	}, nil
}
