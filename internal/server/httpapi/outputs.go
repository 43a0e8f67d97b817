package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const (
	maxOutputStepCount = 1000
	maxPreviewBytes    = 1 << 10
)

// serveOutputs lists the beginnings of one agent's outputs. It reads no public or private value.
func (handler *handler) serveOutputs(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	parameters := request.URL.Query()
	firstStep, lastStep, err := parseStepRange(run, parameters.Get("first_step"), parameters.Get("last_step"))
	if err != nil {
		return err
	}
	if stepCount := lastStep - firstStep + 1; stepCount > maxOutputStepCount {
		return newError(api.CodeInvalidArgument,
			"first_step to last_step may cover at most %d steps, got %d", maxOutputStepCount, stepCount)
	}
	life, err := handler.resolveAgent(request, run, lastStep, 0)
	if err != nil {
		return err
	}
	scan := &api.ScanRequest{Selection: api.Selection{
		FirstStep: firstStep, LastStep: lastStep, Agents: api.BuildAgentRanges(life.Agent), AllowUnsaved: true,
		Omitted: api.Omission{Public: true, Private: true, Costs: true},
	}}
	writeList := func(ctx context.Context, output io.Writer) error {
		list, nextStep := api.OutputList{}, max(firstStep, life.FirstStep)
		err := handler.Cluster.ScanSelection(ctx, run, scan, func(record *world.Record, _ []byte) error {
			// A scan may skip a step that is saved meanwhile. The list then ends before that step.
			if record.Step == nextStep && (record.ID == nil || string(record.ID) == life.ID) {
				list.Outputs, nextStep = append(list.Outputs, convertOutput(record)), record.GetLastStep()+1
			}
			return nil
		})
		if err != nil {
			return err
		}
		return encodeJSON(output, list)
	}
	return handler.writeStream(writer, request, run, maxOutputStepCount*maxPreviewBytes, jsonContentType, writeList)
}

func convertOutput(record *world.Record) api.OutputEntry {
	preview := string(record.Output[:min(len(record.Output), maxPreviewBytes)])
	return api.OutputEntry{
		FirstStep: record.Step, LastStep: record.GetLastStep(), IsIdle: record.IsSpan(),
		Preview: cmp.Or(strings.ToValidUTF8(preview, ""), "null"), IsTruncated: len(record.Output) > maxPreviewBytes,
	}
}
