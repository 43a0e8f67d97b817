package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/certificates"
)

func TestAMissingCAFileDoesNotAffectLaterConnections(t *testing.T) {
	var flags securityFlags
	flags.security.CAFile, _ = certificates.WriteCertificate(t)
	security, err := flags.loadSecurity()
	require.NoError(t, err)
	require.NoError(t, os.Remove(security.CAFile))
	config, err := security.GetClientTLS("localhost:1")
	require.NoError(t, err)
	require.NotNil(t, config.RootCAs)
}
