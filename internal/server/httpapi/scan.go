package httpapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// selectedAgentBytes covers an agent's entries in the lists that the stores build from a selection.
const selectedAgentBytes = 16

// serveScan writes the selected records in stored form, and then an empty frame.
func (handler *handler) serveScan(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	scan, err := handler.readScanRequest(writer, request, run)
	err = cmp.Or(checkAbortable(request), err)
	if err != nil {
		return err
	}
	historyID, err := handler.Cluster.GetHistoryID(request.Context(), run, scan.Selection)
	if err != nil {
		return err
	}
	writeRecords := func(ctx context.Context, output io.Writer) error {
		var frame []byte
		err := handler.Cluster.ScanHistory(ctx, run, scan, historyID, func(_ *world.Record, encoded []byte) error {
			frame = appendFrame(frame[:0], encoded)
			_, err := output.Write(frame)
			return err
		})
		if err == nil {
			_, err = output.Write(appendFrame(nil, nil))
		}
		return explainScanError(err, scan.LastStep)
	}
	writer.Header().Set(api.HistoryHeader, historyID.Header)
	bufferBytes := selectedAgentBytes * scan.CountAgents(0)
	if slices.Contains(strings.Fields(strings.ReplaceAll(request.Header.Get("Accept-Encoding"), ",", " ")), "zstd") {
		writer.Header().Set("Content-Encoding", "zstd")
		writeRecords, bufferBytes = addCompression(writeRecords), bufferBytes+compressorBytes
	}
	return writeWithinBudget(writer, request, handler.streams, bufferBytes,
		handler.Cluster.GetInitialScanBytes(run, scan.Shards...), "application/octet-stream", writeRecords)
}

func appendFrame(buffer, encoded []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(encoded))), encoded...)
}

func (handler *handler) readScanRequest(
	writer http.ResponseWriter, request *http.Request, run *pb.Run,
) (*api.ScanRequest, error) {
	scan := &api.ScanRequest{}
	if err := readJSONBody(writer, request, scan); err != nil {
		return nil, err
	}
	if _, _, err := parseStepRange(run, fmt.Sprint(scan.FirstStep), fmt.Sprint(scan.LastStep)); err != nil {
		return nil, err
	}
	agentCount := world.AgentIndex(run.GetSpec().GetAgentCount())
	if run.GetSpec().HasBirths() {
		agentCount = world.MaxAgentCount
	}
	if err := refuseBirths(run, "fixed indexes to select"); err != nil && len(scan.Agents) > 0 {
		return nil, err
	}
	return scan, validateScan(scan, agentCount, handler.Cluster.GetShardCount())
}

func validateScan(scan *api.ScanRequest, agentCount world.AgentIndex, shardCount int) error {
	var previousEnd world.AgentIndex
	for index, agents := range scan.Agents {
		if agents[0] < previousEnd || agents[0] >= agents[1] || agents[1] > agentCount {
			return newError(api.CodeInvalidArgument,
				"agents[%d] must be [first, end] with %d <= first < end <= %d, got [%d, %d]",
				index, previousEnd, agentCount, agents[0], agents[1])
		}
		previousEnd = agents[1]
	}
	for index, shard := range scan.Shards {
		if shard < 0 || shard >= shardCount || index > 0 && shard <= scan.Shards[index-1] {
			return newError(api.CodeInvalidArgument,
				"shards must ascend within 0 to %d, but shards[%d] is %d", shardCount-1, index, shard)
		}
	}
	if scan.ResumeStep < 0 || scan.ResumeStep > scan.LastStep || scan.ResumeAgent < 0 || scan.ResumeAgent > agentCount {
		return newError(api.CodeInvalidArgument,
			"resume_step must be from 0 to %d and resume_agent from 0 to %d, got %d and %d",
			scan.LastStep, agentCount, scan.ResumeStep, scan.ResumeAgent)
	}
	return nil
}
