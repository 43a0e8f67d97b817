package httpapi

import (
	"context"
	"io"
	"net/http"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// inputPageBytes covers a page of inputs, decoded and as JSON.
const inputPageBytes = 4 << 20

func (handler *handler) serveNewInput(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	body := http.MaxBytesReader(writer, request.Body, api.MaxInputBytes)
	text, err := io.ReadAll(deadlineReader{body, http.NewResponseController(writer)})
	if err != nil {
		return newError(api.CodeInvalidArgument, "cannot read the request body: %v", err)
	}
	if err := checkBodyDigest(request, text); err != nil {
		return err
	}
	parsed, err := api.ParseInput(text)
	if err != nil {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	input := pb.NewExternalInput(parsed)
	if input.HasAssignedStep = parsed.Step == api.NoStep; input.HasAssignedStep {
		input.Step = 0
	}
	if request.URL.Query().Get("request_id") != "" {
		id, err := parseUnsignedParameter(request, "request_id")
		if input.RequestId = &id; err != nil {
			return err
		}
	}
	response, err := callCoordinator(request.Context(), handler, rpc.CoordinatorServiceClient.SendInput,
		&pb.SendInputRequest{RunUid: run.GetUid(), Input: input}, controlTimeout)
	if err != nil {
		return err
	}
	return writeJSON(writer, api.AcceptedInput{Step: world.Step(response.GetStep())})
}

func (handler *handler) serveInputs(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	firstIndex, err := parseUnsignedParameter(request, "first_index")
	if err == nil {
		err = checkAbortable(request)
	}
	if err != nil {
		return err
	}
	writeLines := func(ctx context.Context, output io.Writer) error {
		var lines []byte
		first := int32(min(firstIndex, world.MaxInputCount))
		return handler.Cluster.ScanInputs(ctx, run, first, func(page []*pb.ExternalInput) error {
			lines = lines[:0]
			for _, input := range page {
				lines = append(new(input.Convert()).AppendJSON(lines), '\n')
			}
			_, err := output.Write(lines)
			return err
		})
	}
	return writeWithinBudget(writer, request, handler.lookups, inputPageBytes, 0, "application/x-ndjson", writeLines)
}
