package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"outstep/internal/rpc/transport"
)

const tokenVariable = "OUTSTEP_TOKEN"

// securityFlags has no flag for the token itself, because other users can read a command line.
type securityFlags struct {
	security  transport.Security // without Token
	tokenFile string
}

func (flags *securityFlags) register(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&flags.tokenFile, "token-file", "",
		"read the cluster's secret from `FILE` instead of $"+tokenVariable)
	set.StringVar(&flags.security.CAFile, "tls-ca", "",
		"use TLS, and verify servers with the PEM certificates in `FILE`")
	set.StringVar(&flags.security.CertFile, "tls-cert", "", "a server's PEM certificate chain `FILE`")
	set.StringVar(&flags.security.KeyFile, "tls-key", "", "a server's PEM private key `FILE`")
	set.BoolVar(&flags.security.AllowPlaintext, "allow-plaintext", false,
		"allow unencrypted traffic, the token included, off loopback")
}

func (flags *securityFlags) loadSecurity() (transport.Security, error) {
	if err := flags.security.LoadCAFile(); err != nil {
		return flags.security, err
	}
	security := flags.security
	security.Token = strings.TrimSpace(os.Getenv(tokenVariable))
	if flags.tokenFile == "" {
		return security, nil
	}
	err := security.WatchTokenFile(flags.tokenFile)
	return security, err
}

// checkListener fails as a child server with these flags would, but before anything has started.
func (flags *securityFlags) checkListener(address string) error {
	security, err := flags.loadSecurity()
	if err != nil {
		return err
	}
	listener, err := transport.Listen(address, security)
	if err != nil {
		return err
	}
	return listener.Close()
}

// formatArguments returns the flags for a child process, which inherits the environment.
func (flags *securityFlags) formatArguments() (arguments []string) {
	for _, flag := range [][2]string{
		{"token-file", flags.tokenFile}, {"tls-ca", flags.security.CAFile}, {"tls-cert", flags.security.CertFile},
		{"tls-key", flags.security.KeyFile},
	} {
		if flag[1] != "" {
			arguments = append(arguments, fmt.Sprintf("--%s=%s", flag[0], flag[1]))
		}
	}
	if flags.security.AllowPlaintext {
		arguments = append(arguments, "--allow-plaintext")
	}
	return arguments
}
