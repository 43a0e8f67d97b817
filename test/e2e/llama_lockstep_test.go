package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"outstep/test/fixtures/loopback"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// requestRecorder is a proxy that keeps the last request for each step of each agent.
type requestRecorder struct {
	url   string
	mutex sync.Mutex
	// bodies is indexed by step, then by agent.
	bodies    map[int]map[string][]byte
	callCount int
}

func startRequestRecorder(b *testing.B, serverURL string) *requestRecorder {
	target, err := url.Parse(serverURL)
	require.NoError(b, err)
	recorder := &requestRecorder{bodies: map[int]map[string][]byte{}}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	// llama.cpp closes idle connections, and a request on one would fail.
	forwarder.Transport = &http.Transport{DisableKeepAlives: true}
	proxy := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			recorder.addRequest(request.Header, body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			forwarder.ServeHTTP(writer, request)
		}
	}))
	b.Cleanup(proxy.Close)
	recorder.url = proxy.URL
	return recorder
}

var promptStepPattern = regexp.MustCompile(`It is step (\d+)`)

func (recorder *requestRecorder) addRequest(header http.Header, body []byte) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	step, _ := strconv.Atoi(string(promptStepPattern.FindSubmatch(body)[1]))
	if recorder.bodies[step] == nil {
		recorder.bodies[step] = map[string][]byte{}
	}
	recorder.bodies[step][header.Get("Outstep-Agent")] = body
	recorder.callCount++
}

// replayInLockstep repeats the requests with a barrier after each step, and saves nothing.
// Its order reverses at each step, so that a step begins with the agents that are cached.
func (recorder *requestRecorder) replayInLockstep(b *testing.B, serverURL string, concurrency int) llamaResult {
	agents := slices.Sorted(maps.Keys(recorder.bodies[1]))
	var result llamaResult
	startTime := time.Now()
	for step := 1; step <= *llamaStepCount; step++ {
		require.Len(b, recorder.bodies[step], llamaAgentCount)
		usage := make([]llamaUsage, len(agents))
		var calls errgroup.Group
		calls.SetLimit(concurrency)
		for index, agent := range agents {
			calls.Go(func() (err error) {
				usage[index], err = requestCompletion(b.Context(), serverURL, recorder.bodies[step][agent])
				return err
			})
		}
		require.NoError(b, calls.Wait())
		result.usage = append(result.usage, usage...)
		slices.Reverse(agents)
	}
	result.duration = time.Since(startTime)
	return result
}

func requestCompletion(ctx context.Context, serverURL string, body []byte) (llamaUsage, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, serverURL+"/chat/completions",
		bytes.NewReader(body))
	if err != nil {
		return llamaUsage{}, err
	}
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return llamaUsage{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return llamaUsage{}, fmt.Errorf("a repeated request got status %d", response.StatusCode)
	}
	var completion struct{ Timings map[string]float64 }
	err = json.NewDecoder(response.Body).Decode(&completion)
	counts := completion.Timings
	return llamaUsage{counts["prompt_n"] + counts["cache_n"], counts["cache_n"], counts["predicted_n"]}, err
}
