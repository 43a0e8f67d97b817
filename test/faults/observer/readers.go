package observer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"outstep/test/faults/history"
)

// The pause between two requests of one reader to one server.
const (
	statusInterval   = 50 * time.Millisecond
	recordInterval   = 10 * time.Millisecond
	snapshotInterval = 100 * time.Millisecond
)

var httpClient = &http.Client{Timeout: 5 * time.Second,
	Transport: &http.Transport{MaxIdleConnsPerHost: 8, IdleConnTimeout: 5 * time.Second}}

// FetchPath returns the complete response to a GET request. It sends OUTSTEP_TOKEN, if that is set.
func FetchPath(ctx context.Context, server, path string) (statusCode int, body []byte, err error) {
	return fetchPathFromCluster(ctx, server, path, "")
}

// SetClusterID makes the readers name a cluster in each request. By default, and after "", they name none.
func (observer *Observer) SetClusterID(clusterID string) { observer.clusterID.Store(clusterID) }

func (observer *Observer) fetchRunPath(ctx context.Context, server, suffix string) (int, []byte, error) {
	clusterID, _ := observer.clusterID.Load().(string)
	return fetchPathFromCluster(ctx, server, "/v1/runs/"+observer.config.RunID+suffix, clusterID)
}

func fetchPathFromCluster(
	ctx context.Context, server, path, clusterID string,
) (statusCode int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+server+path, nil)
	if err != nil {
		return 0, nil, err
	}
	if token := os.Getenv("OUTSTEP_TOKEN"); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if clusterID != "" {
		request.Header.Set("Outstep-Cluster", clusterID)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// followServers starts the readers of each server as it appears, until ctx ends.
func (observer *Observer) followServers(ctx context.Context) {
	for serverIndex := 0; ctx.Err() == nil; time.Sleep(statusInterval) {
		for ; serverIndex < len(observer.config.GetServers()); serverIndex++ {
			observer.startReaders(ctx, serverIndex)
		}
	}
}

// startReaders starts one reader of each kind.
func (observer *Observer) startReaders(ctx context.Context, serverIndex int) {
	startReader := func(interval time.Duration, read func(context.Context, string, *rand.Rand)) {
		random := rand.New(rand.NewPCG(uint64(serverIndex), uint64(interval)))
		observer.readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				read(ctx, observer.config.GetServers()[serverIndex], random)
			}
		})
	}
	startReader(statusInterval, observer.readStatus)
	startReader(recordInterval, observer.readRecord)
	startReader(snapshotInterval, observer.readSnapshot)
	if town := observer.config.Scenario.Town; town != nil && town.HasIdlePeriods {
		startReader(recordInterval, observer.readInput)
	}
}

func (observer *Observer) fetchStatus(ctx context.Context, server string) (status history.Status, isServed bool) {
	status = history.Status{Server: server, Start: observer.recorder.GetTime()}
	statusCode, body, err := observer.fetchRunPath(ctx, server, "")
	isServed = err == nil && statusCode == http.StatusOK && history.DecodeJSON(body, &status) == nil
	if err == nil && !isServed {
		observer.recorder.AddStatusFailure(
			history.StatusFailure{Server: server, Start: status.Start, StatusCode: statusCode})
	}
	return status, isServed
}

func (observer *Observer) readStatus(ctx context.Context, server string, _ *rand.Rand) {
	if status, isServed := observer.fetchStatus(ctx, server); isServed {
		observer.recorder.AddStatus(status)
	}
}

// readRecord favors the records that a faulty server is most likely to get wrong:
// one that is being saved, and one that another server has just served.
func (observer *Observer) readRecord(ctx context.Context, server string, random *rand.Rand) {
	frontier := observer.recorder.GetFrontier()
	key := frontier.LastAnswered
	switch random.IntN(5) {
	case 0, 1:
		key = frontier.LastServed
	case 2:
		key.Step = random.IntN(key.Step + 1)
	}
	observer.readAgentStep(ctx, server, key, random)
}

// readInput reads a state that the model has just received, and which must therefore be saved.
func (observer *Observer) readInput(ctx context.Context, server string, random *rand.Rand) {
	observer.readAgentStep(ctx, server, observer.recorder.GetFrontier().LastInput, random)
}

func (observer *Observer) readAgentStep(ctx context.Context, server string, key history.AgentStep, random *rand.Rand) {
	if key.Agent != "" {
		observer.recordRead(ctx, server, key, drawQuery(random))
	}
}

// readSnapshot favors the steps around the lowest clock.
func (observer *Observer) readSnapshot(ctx context.Context, server string, random *rand.Rand) {
	step := min(observer.recorder.GetFrontier().Status.MinStep+random.IntN(3), observer.config.Scenario.StepCount)
	if random.IntN(4) == 0 {
		step = random.IntN(step + 1)
	}
	observer.recordRead(ctx, server, history.AgentStep{Step: step}, drawQuery(random))
}

// drawQuery makes a third of the reads wait.
func drawQuery(random *rand.Rand) string {
	if random.IntN(3) == 0 {
		return "?wait=50ms"
	}
	return ""
}

// ReadFromAllServers adds one read of each key from each server to the history. A key without an agent is a snapshot.
func (observer *Observer) ReadFromAllServers(ctx context.Context, keys ...history.AgentStep) {
	var group sync.WaitGroup
	for _, server := range observer.config.GetServers() {
		for _, key := range keys {
			group.Go(func() { observer.recordRead(ctx, server, key, "") })
		}
	}
	group.Wait()
}

// recordRead omits failed connections and aborted streams, which make no claim about the run.
func (observer *Observer) recordRead(ctx context.Context, server string, key history.AgentStep, query string) {
	if read := observer.fetchRead(ctx, server, key, query); read.StatusCode != 0 {
		observer.recorder.AddRead(read)
	}
}

// recordFinalReads has each active server serve a snapshot and a record. It also repeats the reads above lastStep,
// which the export does not cover. Unanswered reads are repeated until none has been answered for MaxStall.
func (observer *Observer) recordFinalReads(ctx context.Context, lastStep int) {
	servers, timeout := observer.config.GetActiveServers(), observer.config.MaxStall
	recordFinalRead := func(server string, key history.AgentStep) {
		var read history.Read
		isAnswered := waitUntil(timeout, func() bool {
			read = observer.fetchRead(ctx, server, key, "")
			return read.StatusCode != 0 && read.StatusCode != http.StatusServiceUnavailable
		})
		if !isAnswered {
			timeout = 0
		}
		read.IsFinal = true
		observer.recorder.AddRead(read)
	}
	recordKey, repeatedKeys := history.AgentStep{Step: lastStep}, map[history.AgentStep]bool{}
	recorded := observer.recorder.GetHistory()
	for _, read := range recorded.Reads {
		recordKey.Agent = cmp.Or(read.Agent, recordKey.Agent)
		isSaved := read.StatusCode == http.StatusOK && read.Start >= recorded.Rollback.Time
		if isSaved && read.Step > lastStep && !repeatedKeys[read.AgentStep] {
			repeatedKeys[read.AgentStep] = true
			recordFinalRead(servers[len(repeatedKeys)%len(servers)], read.AgentStep)
		}
	}
	for _, server := range servers {
		recordFinalRead(server, history.AgentStep{Step: lastStep})
		recordFinalRead(server, recordKey)
	}
}

// fetchRead returns StatusCode 0 unless the response is complete.
func (observer *Observer) fetchRead(
	ctx context.Context, server string, key history.AgentStep, query string,
) history.Read {
	path := fmt.Sprintf("snapshots/%d%s", key.Step, query)
	if key.Agent != "" {
		path = fmt.Sprintf("agents/%s/steps/%d%s", url.PathEscape(key.Agent), key.Step, query)
	}
	read := history.Read{AgentStep: key, Server: server, Start: observer.recorder.GetTime()}
	statusCode, body, err := observer.fetchRunPath(ctx, server, "/"+path)
	if err != nil {
		return read
	}
	if key.Agent != "" {
		body = bytes.TrimSuffix(body, []byte("\n"))
	}
	read.StatusCode, read.BodyHash = statusCode, xxhash.Sum64(body)
	return read
}
