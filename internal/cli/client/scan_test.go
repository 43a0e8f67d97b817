package client

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// scanServer is one server of a cluster that stores each shard on all of its servers.
type scanServer struct {
	t          *testing.T
	agentCount int
	cluster    *api.Cluster
	// interrupt, unless nil, replaces the rest of a response after maxRecordCount records.
	interrupt      http.HandlerFunc
	maxRecordCount int
	history        string
	isCompressed   bool
	skipped        *world.AgentStep
	sentCount      atomic.Int64
}

func startScanServers(t *testing.T, agentCount, shardCount int, servers ...*scanServer) *Client {
	var handlers []http.HandlerFunc
	for _, server := range servers {
		handlers = append(handlers, server.serveRequest)
	}
	client := newTestClient(t, handlers...)
	for _, server := range servers {
		server.t, server.agentCount = t, agentCount
		server.cluster = buildCluster(client.getServers(), shardCount, len(servers))
	}
	return client
}

func buildCluster(addresses []string, shardCount, replicaCount int) *api.Cluster {
	cluster := &api.Cluster{Shards: make([]api.Shard, shardCount)}
	for index, address := range addresses {
		cluster.Nodes = append(cluster.Nodes, api.Node{ID: uint64(index), Address: address, Ready: true})
	}
	for index := range shardCount * replicaCount {
		shard := &cluster.Shards[index/replicaCount]
		shard.ID, shard.Replicas = index/replicaCount, append(shard.Replicas, uint64(index%len(addresses)))
	}
	return cluster
}

func isSelected(scan *api.ScanRequest, agent world.AgentIndex, shardCount int) bool {
	hasAgent := func(agents api.AgentRange) bool { return agents[0] <= agent && agent < agents[1] }
	return (len(scan.Agents) == 0 || slices.ContainsFunc(scan.Agents, hasAgent)) &&
		(len(scan.Shards) == 0 || slices.Contains(scan.Shards, agent.GetShard(shardCount)))
}

func appendFrame(buffer []byte, record *world.Record) []byte {
	encoded := world.AppendRecord(nil, record)
	return append(binary.AppendUvarint(buffer, uint64(len(encoded))), encoded...)
}

func (server *scanServer) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/v1/cluster" {
		_ = json.MarshalWrite(writer, server.cluster)
		return
	}
	if !strings.HasSuffix(request.URL.Path, "/scan") {
		fmt.Fprintf(writer, `{"id":"town","uid":"7","agent_count":%d}`, server.agentCount)
		return
	}
	var scan api.ScanRequest
	if json.UnmarshalRead(request.Body, &scan) != nil {
		return // The client has left.
	}
	assert.Equal(server.t, "7", request.FormValue("uid"))
	writer.Header().Set(api.HistoryHeader, server.history)
	body, isComplete := server.buildBody(&scan)
	if server.isCompressed {
		encoder, _ := zstd.NewWriter(nil, zstd.WithWindowSize(api.CompressionWindowBytes))
		body = encoder.EncodeAll(body, nil)
		writer.Header().Set("Content-Encoding", "zstd")
	}
	_, _ = writer.Write(body)
	if !isComplete {
		writer.(http.Flusher).Flush()
		server.interrupt(writer, request)
	}
}

// buildBody ends an incomplete body within a frame.
func (server *scanServer) buildBody(scan *api.ScanRequest) (body []byte, isComplete bool) {
	recordCount, resumeKey := 0, world.AgentStep{Agent: scan.ResumeAgent, Step: scan.ResumeStep}
	for step := scan.FirstStep; step <= scan.LastStep; step++ {
		for agent := range world.AgentIndex(server.agentCount) {
			record := &world.Record{AgentStep: world.AgentStep{Agent: agent, Step: step}}
			if record.Compare(resumeKey) < 0 || !isSelected(scan, agent, len(server.cluster.Shards)) ||
				server.skipped != nil && record.AgentStep == *server.skipped {
				continue
			}
			body = appendFrame(body, record)
			recordCount++
			if server.interrupt != nil && recordCount > server.maxRecordCount {
				return body[:len(body)-1], false
			}
			server.sentCount.Add(1)
		}
	}
	return append(body, 0), true
}

func abortResponse(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// scanInOrder requires each record of steps 1 to 5 to be the next one, and all of them unless it returns an error.
func scanInOrder(t *testing.T, client *Client, agentCount int) error {
	ordinal, selection := agentCount, api.Selection{FirstStep: 1, LastStep: 5}
	err := client.ScanRecords(t.Context(), testRun, selection, func(record *world.Record) error {
		require.Equal(t, ordinal, int(record.Step)*agentCount+int(record.Agent))
		ordinal++
		return nil
	})
	require.True(t, err != nil || ordinal == 6*agentCount)
	return err
}

func TestScanVisitsEachRecordOnceThroughBrokenStreams(t *testing.T) {
	for agentCount, maxRecordCount := range map[int]int{3: 4, 4000: 1500} {
		client := startScanServers(t, agentCount, 1,
			&scanServer{interrupt: serveNothing},
			&scanServer{interrupt: abortResponse, maxRecordCount: maxRecordCount, isCompressed: true},
			&scanServer{interrupt: func(http.ResponseWriter, *http.Request) {}, maxRecordCount: maxRecordCount},
			&scanServer{interrupt: serveNothing, maxRecordCount: maxRecordCount})
		client.inactivityTimeout = 50 * time.Millisecond
		require.NoError(t, scanInOrder(t, client, agentCount))

		expected, selection := errors.New("disk full"), api.Selection{LastStep: 5}
		require.Equal(t, expected, client.ScanRecords(t.Context(), testRun, selection, func(*world.Record) error {
			return expected
		}))
	}
}

func TestALargeScanTakesAnEqualShareFromEachServer(t *testing.T) {
	const agentCount = 6 * stripeAgents
	for _, shardCount := range []int{1, 3, 6} {
		servers := []*scanServer{{}, {isCompressed: true}, {}}
		require.NoError(t, scanInOrder(t, startScanServers(t, agentCount, shardCount, servers...), agentCount))
		for _, server := range servers {
			require.EqualValues(t, 5*agentCount/3, server.sentCount.Load())
		}
	}
}

func TestAScanNeverMixesTheHistoriesBeforeAndAfterARewind(t *testing.T) {
	resumed := startScanServers(t, 3, 1,
		&scanServer{interrupt: abortResponse, maxRecordCount: 4}, &scanServer{history: "1"})
	require.ErrorIs(t, scanInOrder(t, resumed, 3), errRewound)
	parallel := startScanServers(t, 4000, 2, &scanServer{}, &scanServer{history: "1"})
	require.ErrorIs(t, scanInOrder(t, parallel, 4000), errRewound)
}

func TestAScanThatLacksARecordFails(t *testing.T) {
	for ordinal := range int32(15) {
		skipped := world.AgentStep{Agent: world.AgentIndex(ordinal % 3), Step: world.Step(1 + ordinal/3)}
		client := startScanServers(t, 3, 1, &scanServer{skipped: &skipped})
		for _, selection := range []api.Selection{{FirstStep: 1, LastStep: 5}, {FirstStep: 1, LastStep: skipped.Step}} {
			require.Error(t, client.ScanSteps(t.Context(), testRun, selection, func(*world.Record) error {
				return nil
			}))
		}
	}
}

func TestPartsCoverEachAgentOnceAndNameOnlyGivenServers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		addresses := strings.Split("abcdefghi", "")[:rapid.IntRange(3, 9).Draw(t, "node_count")]
		cluster := buildCluster(addresses, rapid.IntRange(1, 12).Draw(t, "shard_count"), 3)
		cluster.Nodes[0].Ready = false
		servers := rapid.SliceOfN(rapid.SampledFrom(append(addresses, "alias")), 1, 9).Draw(t, "servers")
		agentCount := rapid.IntRange(1, 100_000).Draw(t, "agent_count")
		agent, coverCount := world.AgentIndex(rapid.IntRange(0, agentCount-1).Draw(t, "agent")), 0
		hasAlternative := slices.Max(servers) != "a"
		for _, part := range assignParts(api.Selection{}, agentCount, cluster, servers) {
			require.Contains(t, servers, part.server)
			require.False(t, hasAlternative && part.server == "a", "the server is not ready")
			if isSelected(&part.ScanRequest, agent, len(cluster.Shards)) {
				coverCount++
			}
		}
		require.Equal(t, 1, coverCount)
	})
}

// The input is decoded as a stream, and also as the output of a framed record.
func FuzzReadFrames(f *testing.F) {
	for _, input := range []string{"", "\x00", "\x05", "\x05\x01", "\xff\xff\xff\xff\xff\xff\xff\xff\x7f"} {
		f.Add([]byte(input), uint(1))
	}
	readBody := func(body []byte) ([]byte, error) {
		chunk, _, err := readFrames(bufio.NewReader(bytes.NewReader(body)), nil)
		return chunk, err
	}
	f.Fuzz(func(t *testing.T, input []byte, prefixLength uint) {
		chunk, _ := readBody(input)
		require.LessOrEqual(t, len(chunk), len(input))

		record := &world.Record{Output: input[:min(len(input), chunkBytes/2)]}
		body := append(appendFrame(nil, record), 0)
		chunk, err := readBody(body)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, world.AppendRecord(nil, record), chunk)

		_, err = readBody(body[:prefixLength%uint(len(body))])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}
