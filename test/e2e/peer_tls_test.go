package e2e

import (
	"fmt"
	"testing"

	"outstep/test/fixtures/certificates"
)

func TestAServerLogsThatItDistrustsAPeersCertificate(t *testing.T) {
	t.Parallel()
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", reserveAddress(t), reserveAddress(t), reserveAddress(t))
	var server *process
	for _, id := range []string{"1", "2"} {
		certFile, keyFile := certificates.WriteCertificate(t)
		server = startOutstep(t, "server", "--id", id, "--data-dir", t.TempDir(), "--peers", peers,
			"--tls-cert", certFile, "--tls-key", keyFile, "--tls-ca", certFile)
	}
	server.waitForOutput("TLS to a peer fails.*peer=1.*x509")
}
