//go:build linux

package unattended

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/stub"
	"outstep/internal/world"
	"outstep/test/fixtures/loopback"
)

const (
	modelHost      = "model.outstep.test"
	slowdownFactor = 10
)

// gateway serves the stub town behind a host name and a bearer token.
type gateway struct {
	b                      *testing.B
	hostsPath, headersPath string
	port                   string
	server                 *http.Server
	normal, slow           http.Handler

	// outageStatus, unless 0, answers every call.
	outageStatus atomic.Int32
	isSlow       atomic.Bool
	// tokenNumber identifies the only token that is accepted.
	tokenNumber atomic.Int32
	// callCount includes answeredCount, the calls that reached the model and got its response.
	callCount, answeredCount atomic.Int64
}

func startGateway(b *testing.B, directory string) *gateway {
	started := &gateway{
		b: b, hostsPath: filepath.Join(directory, "hosts"), headersPath: filepath.Join(directory, "headers"), port: "0",
		normal: stub.NewHandlers(stub.Options{TimeScale: *timeScale})[0],
		slow:   stub.NewHandlers(stub.Options{TimeScale: slowdownFactor * *timeScale})[0],
	}
	started.listenAtNewAddress()
	started.writeToken()
	return started
}

func (gateway *gateway) getURL() string { return "http://" + modelHost + ":" + gateway.port + "/step" }

// listenAtNewAddress also points modelHost there. The previous server keeps running.
func (gateway *gateway) listenAtNewAddress() {
	host := loopback.DrawHost()
	listener, err := net.Listen("tcp", net.JoinHostPort(host, gateway.port))
	require.NoError(gateway.b, err)
	server := &http.Server{Handler: gateway}
	go func() { _ = server.Serve(listener) }()
	gateway.b.Cleanup(func() { _ = server.Close() })
	gateway.server, gateway.port = server, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	gateway.replaceFile(gateway.hostsPath, host+" "+modelHost+"\n")
}

func (gateway *gateway) formatAuthorization() string {
	return fmt.Sprint("Bearer 9f86d081884c7d659a2feaa0c55ad015-", gateway.tokenNumber.Load())
}

func (gateway *gateway) writeToken() {
	gateway.replaceFile(gateway.headersPath, "Authorization: "+gateway.formatAuthorization()+"\n")
}

func (gateway *gateway) replaceFile(path, content string) {
	require.NoError(gateway.b, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(gateway.b, os.Rename(path+".new", path))
}

func hashStep(agentID string, step world.Step) uint64 {
	return xxhash.Sum64String(agentID + " " + strconv.Itoa(int(step)))
}

func isFailingStep(agentID string, step world.Step) bool {
	return step > 0 && hashStep(agentID, step)%*failurePeriod == 0
}

var stepPattern = regexp.MustCompile(`"step":(\d+)`)

func (gateway *gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	gateway.callCount.Add(1)
	const prefixBytes = 64
	body := bufio.NewReaderSize(request.Body, prefixBytes)
	prefix, _ := body.Peek(prefixBytes)
	match := stepPattern.FindSubmatch(prefix)
	if match == nil { // The worker was killed while it sent the request.
		panic(http.ErrAbortHandler)
	}
	step, _ := strconv.Atoi(string(match[1]))
	agentID, model := request.Header.Get("Outstep-Agent"), gateway.normal
	if gateway.isSlow.Load() {
		model = gateway.slow
	}
	switch status := int(gateway.outageStatus.Load()); {
	case status != 0:
		http.Error(writer, http.StatusText(status), status)
	case request.Header.Get("Authorization") != gateway.formatAuthorization():
		http.Error(writer, "the token has expired", http.StatusUnauthorized)
	case isFailingStep(agentID, world.Step(step)):
		statuses := []int{http.StatusOK, http.StatusBadRequest, http.StatusInternalServerError}
		kind := hashStep(agentID, world.Step(step)) / *failurePeriod % uint64(len(statuses))
		http.Error(writer, "this step always fails", statuses[kind])
	default:
		request.Body = io.NopCloser(body)
		model.ServeHTTP(writer, request)
		gateway.answeredCount.Add(1)
	}
}
