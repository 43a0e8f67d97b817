//go:build linux

package knownbugs

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/certificates"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

func TestRefusedTLSHandshakeIsNotBilled(t *testing.T) {
	certFile, keyFile := certificates.WriteCertificate(t)
	c := startCluster(t, "SSL_CERT_FILE="+certFile)
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	settings := object{"kind": "http", "url": server.URL, "budget": object{"calls": 2}}
	c.submitRun("town", buildScenario(buildAgents(2, nil), 1, settings))
	pollUntil(cluster.WaitTimeout, func() bool { return c.getStatus("town").State != "running" })
	require.NotContains(t, c.getStatus("town").Reason, "the budget for calls is reached")
}

func TestConnectionTimeoutAppliesBehindAProxy(t *testing.T) {
	longtest.SkipIfShort(t)
	var connectCount atomic.Int64
	proxy := loopback.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		connectCount.Add(1)
		<-t.Context().Done()
	}))
	t.Cleanup(proxy.Close)
	c := startCluster(t, "HTTPS_PROXY="+proxy.URL)
	settings := object{"kind": "http", "url": "https://model.invalid/step"}
	c.submitRun("town", buildScenario(buildAgents(1, nil), 1, settings))
	c.WaitUntil("the proxy has a CONNECT request", func() bool { return connectCount.Load() > 0 })
	time.Sleep(12 * time.Second)
	require.NotEmpty(t, c.getStatus("town").LastError,
		"last_error after 12 s without a connection")
}

func TestURLsThatDifferOnlyByTheirKeyAreAllCalled(t *testing.T) {
	w := newWorkspace(t)
	var hasSecondKey atomic.Bool
	model := startModel(t, func(call *modelCall) any {
		hasSecondKey.CompareAndSwap(false, call.request.URL.Query().Get("key") == "second-key")
		time.Sleep(20 * time.Millisecond)
		return object{}
	})
	settings := object{"kind": "http", "urls": []string{model.url + "?key=first-key", model.url + "?key=second-key"}}
	w.runCommand("run", w.writeScenario("town", buildScenario(buildAgents(8, nil), 5, settings)), "--workers", "1")
	require.True(t, hasSecondKey.Load(),
		"none of %d calls had the second key", model.callCount.Load())
}
