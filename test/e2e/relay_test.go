package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
	"outstep/internal/worker"
	"outstep/internal/world"
	"outstep/test/fixtures/certificates"
	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
)

// The limit admits 96 clients, so few workers get a second connection for their records and fetches.
func TestRelaysWithTLSCarryTheLargestRecordsAtTheFileLimit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const fileLimit, workerCount, agentCount, stepCount = 256, 90, 10, 3
	certFile, keyFile := certificates.WriteCertificate(t)
	security := transport.Security{Token: testToken, CAFile: certFile}
	addresses := []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}
	securityFlags := []string{"--token-file", writeFile(t, t.TempDir(), "token", testToken), "--tls-ca", certFile}
	for index, address := range addresses {
		startWithFileLimit(t, fileLimit, append([]string{
			"server", "--id", fmt.Sprint(index + 1), "--data-dir", t.TempDir(), "--listen", address,
			"--peers", fmt.Sprintf("1=%s,2=%s,3=%s", addresses[0], addresses[1], addresses[2]),
			"--tls-cert", certFile, "--tls-key", keyFile, "--tuning", `{"Coordinator":{"MaxDirectSessionCount":1}}`,
		}, securityFlags...)...).waitForOutput("server started")
	}
	runOutstep(t, append([]string{"cluster", "init", "--servers", addresses[0]}, securityFlags...)...)
	ctx, drain := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	startWorkers := func(count int) {
		for range count {
			workers.Go(func() {
				assert.NoError(t, worker.Run(ctx, worker.Config{Servers: addresses, SlotCount: 1, Security: security}))
			})
		}
	}
	fetchSortedGauges := func(name string) (values []int) {
		for _, address := range addresses {
			values = append(values, fetchGauge(t, address, security, name))
		}
		slices.Sort(values)
		return values
	}
	// An idle session gets only its first message, which asks for relays only if other workers are known.
	const firstWorkerCount = 6
	startWorkers(firstWorkerCount)
	waitUntil(t, "the coordinator has the first workers", func() bool {
		return fetchSortedGauges("outstep_coordinator_workers")[2] == firstWorkerCount
	})
	startWorkers(workerCount - firstWorkerCount)
	// The coordinator's server begins with every session, and keeps about 4 of the later ones at random.
	waitUntil(t, "all workers have a session, and two servers have 20 each", func() bool {
		counts := fetchSortedGauges("outstep_worker_sessions")
		return counts[1] >= 20 && counts[0]+counts[1]+counts[2] >= workerCount
	})

	// The record of a0 is small enough for its session's messages.
	buildValue := func(agent, step int) []byte {
		size := world.MaxOutputBytes - len(`""`)
		if agent == 0 {
			size = 100
		}
		return fmt.Appendf(nil, `"%s"`, drawText(agent*(stepCount+1)+step, size))
	}
	var callCount atomic.Int64
	service := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		body, _ := io.ReadAll(request.Body)
		var step, agent int
		_, _ = fmt.Sscanf(string(body), `{"run":"town","seed":1,"step":%d,"agent":{"id":"a%d"`, &step, &agent)
		hasPrivate := step == 1 || strings.Contains(string(body), string(buildValue(agent, step-1)))
		assert.True(t, hasPrivate, "the input of a%d at step %d lacks its private value", agent, step)
		fmt.Fprintf(writer, `{"private":%s,"output":%[1]s}`, buildValue(agent, step))
	}))
	defer service.Close()
	runCommand := func(arguments ...string) string {
		return runOutstep(t, slices.Concat(arguments, securityFlags, []string{"--servers", addresses[0]})...)
	}
	runCommand("submit", "--run-id", "town", writeLargeScenario(t, service.URL, agentCount, stepCount,
		func(agent int) string { return fmt.Sprint(`"x":`, 10*agent) }))
	runCommand("wait", "town")
	require.EqualValues(t, agentCount*stepCount, callCount.Load())
	export := runCommand("export", "town")
	for agent := range agentCount {
		require.Equal(t, 2, strings.Count(export, string(buildValue(agent, stepCount))), "values of a%d", agent)
	}
	drain()
	workers.Wait()
}

func fetchGauge(t *testing.T, address string, security transport.Security, name string) int {
	tlsConfig, err := security.GetClientTLS(address)
	require.NoError(t, err)
	_, metrics := fetchURL(t, &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true},
		"https://"+address+"/metrics", http.Header{"Authorization": {security.GetAuthorization()}})
	match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindStringSubmatch(metrics)
	require.NotNil(t, match, "%.200s", metrics)
	return parseJSON[int](t, match[1])
}
