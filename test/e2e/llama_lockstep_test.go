package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// llamaSlotCount equals --parallel in llamaCacheArguments.
const llamaSlotCount = 2

// reversingSweep is the best lockstep. It repeats the requests of a run on a second server, with a barrier after each
// step. Its order reverses at each step, so a step begins with the cached agents. Only the calls are timed.
type reversingSweep struct {
	// The run calls proxyURL, which copies each request to requests.
	proxyURL, serverURL string
	requests            chan agentRequest
	group               errgroup.Group
	duration            time.Duration
	hitCount            atomic.Int64
}

type agentRequest struct {
	agent string
	body  []byte
}

// startReversingSweep returns a sweep whose proxy forwards to runURL.
func startReversingSweep(b *testing.B, runURL string) *reversingSweep {
	target, err := url.Parse(runURL)
	require.NoError(b, err)
	sweep := &reversingSweep{
		serverURL: startLlamaServer(b, strings.Fields(llamaCacheArguments)...),
		// The spare capacity is for repeated calls, so that the sweep never delays the run.
		requests: make(chan agentRequest, 2*llamaAgentCount**llamaStepCount),
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	// llama.cpp closes idle connections, and a request on one would fail.
	forwarder.Transport = &http.Transport{DisableKeepAlives: true}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			sweep.requests <- agentRequest{request.Header.Get("Outstep-Agent"), body}
			request.Body = io.NopCloser(bytes.NewReader(body))
			forwarder.ServeHTTP(writer, request)
		}
	}))
	b.Cleanup(proxy.Close)
	sweep.proxyURL = proxy.URL
	sweep.group.Go(func() error { return sweep.repeatSteps(b.Context()) })
	return sweep
}

func (sweep *reversingSweep) repeatSteps(ctx context.Context) error {
	var agents []string
	bodies := map[string][][]byte{} // by agent, then by step index
	requestCounts := make([]int, *llamaStepCount)
	for stepIndex := range requestCounts {
		for requestCounts[stepIndex] < llamaAgentCount {
			var request agentRequest
			select {
			case request = <-sweep.requests:
			case <-ctx.Done():
				return ctx.Err()
			}
			previous := bodies[request.agent]
			if len(previous) == 0 {
				agents = append(agents, request.agent)
			} else if bytes.Equal(previous[len(previous)-1], request.body) || len(previous) == len(requestCounts) {
				continue
			}
			requestCounts[len(previous)]++
			bodies[request.agent] = append(previous, request.body)
		}
		var calls errgroup.Group
		calls.SetLimit(llamaSlotCount)
		startTime := time.Now()
		for _, agent := range agents {
			calls.Go(func() error { return sweep.sendRequest(ctx, bodies[agent][stepIndex]) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		sweep.duration += time.Since(startTime)
		slices.Reverse(agents)
	}
	return nil
}

func (sweep *reversingSweep) sendRequest(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, sweep.serverURL+"/chat/completions",
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("a repeated request got status %d", response.StatusCode)
	}
	var completion struct {
		Timings struct {
			CachedTokenCount   int `json:"cache_n"`
			ComputedTokenCount int `json:"prompt_n"`
		}
	}
	err = json.NewDecoder(response.Body).Decode(&completion)
	if completion.Timings.CachedTokenCount > completion.Timings.ComputedTokenCount {
		sweep.hitCount.Add(1)
	}
	return err
}

// reportMetrics waits for the last step, unless the run has failed.
func (sweep *reversingSweep) reportMetrics(b *testing.B) {
	if b.Failed() {
		return
	}
	require.NoError(b, sweep.group.Wait())
	b.ReportMetric(sweep.duration.Seconds(), "lockstep_seconds")
	b.ReportMetric(float64(sweep.hitCount.Load())/float64(llamaAgentCount**llamaStepCount), "lockstep_hit_share")
}
