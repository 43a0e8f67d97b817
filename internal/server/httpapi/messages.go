package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const (
	messagePageBytes = pb.MessagePageSize * world.MaxMessageBodyBytes
	// scannedAgentBytes covers an agent's inbox cursor, or its typical counters.
	scannedAgentBytes = 48
)

func convertMessage(recipientID string, message world.InboxMessage) api.Message {
	return api.Message{
		To: recipientID, From: message.From, Step: message.Step, BodyJSON: cmp.Or(string(message.Body), "null"),
	}
}

func (handler *handler) serveInbox(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	step, err := parseStep(run, "the step", request.PathValue("t"))
	if err != nil {
		return err
	}
	life, err := handler.resolveAgent(request, run, step, 0)
	if err != nil {
		return err
	}
	writeInbox := func(ctx context.Context, output io.Writer) error {
		messages, err := handler.Cluster.ReadInbox(ctx, run, life, step)
		if status.Code(err) == codes.FailedPrecondition {
			return newError(api.CodeNotSavedYet,
				"the inbox of agent %q at step %d depends on steps that are not saved yet", life.ID, step)
		} else if err != nil {
			return err
		}
		var inbox api.Inbox
		for _, message := range messages {
			inbox.Messages = append(inbox.Messages, convertMessage(life.ID, message))
		}
		return encodeJSON(output, inbox)
	}
	return writeWithinBudget(writer, request, handler.lookups, 2*messagePageBytes, 0, jsonContentType, writeInbox)
}

// repeatIfIDChanges serves a request without a body once more if its history id was outdated. A handler returns an
// error only if it has sent nothing.
func repeatIfIDChanges(serve serveFunc) serveFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if err := serve(writer, request); !errors.Is(err, query.ErrHistoryIDChanged) {
			return err
		}
		return serve(writer, request)
	}
}

func (handler *handler) serveUndeliveredMessages(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	step, err := parseStep(run, "the step", request.PathValue("t"))
	if err := cmp.Or(checkAbortable(request), err); err != nil {
		return err
	}
	ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
	if err != nil {
		return err
	}
	historyID, err := handler.Cluster.GetHistoryID(request.Context(), run, api.Selection{LastStep: step})
	if err != nil {
		return err
	}
	writer.Header().Set(api.HistoryHeader, historyID.Header)
	writeLines := func(ctx context.Context, output io.Writer) error {
		writeLine := func(recipientID string, message *pb.Message) error {
			if err := encodeJSON(output, convertMessage(recipientID, message.ConvertToInboxMessage())); err != nil {
				return err
			}
			_, err := io.WriteString(output, "\n")
			return err
		}
		var err error
		if run.GetSpec().HasBirths() {
			err = handler.Cluster.ScanUndeliveredEnvelopes(ctx, run, step, writeLine)
		} else {
			err = handler.Cluster.ScanUndeliveredMessages(ctx, run, step, func(message *pb.Message) error {
				return writeLine(ids[message.GetKey().GetRecipient()], message)
			})
		}
		if err != nil {
			return explainScanError(err, step)
		}
		// Each page is a separate read, so only a second comparison shows that all are of one history.
		return handler.Cluster.ConfirmHistoryID(ctx, run, historyID)
	}
	bufferBytes := messagePageBytes + scannedAgentBytes*len(ids)
	return handler.writeStream(writer, request, run, bufferBytes, "application/x-ndjson", writeLines)
}

// serveTotals also accepts the steps before a fork's first whose totals the fork has carried.
func (handler *handler) serveTotals(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	parameters, spec := request.URL.Query(), run.GetSpec()
	lowestStep := world.GetFirstCarriedTotalsStep(world.Step(spec.GetFirstStep()))
	knownSteps := &pb.Run{Spec: &pb.RunSpec{FirstStep: int32(lowestStep), Steps: spec.GetSteps()}}
	firstStep, lastStep, err := parseStepRange(knownSteps, parameters.Get("first_step"), parameters.Get("last_step"))
	if err != nil {
		return err
	}
	if stepCount := lastStep - firstStep + 1; stepCount > api.MaxTotalsStepCount {
		return newError(api.CodeInvalidArgument,
			"first_step to last_step may cover at most %d steps, got %d", api.MaxTotalsStepCount, stepCount)
	}
	writeTotals := func(ctx context.Context, output io.Writer) error {
		totals, err := handler.Cluster.ReadTotals(ctx, run, firstStep, lastStep)
		if err != nil {
			return explainScanError(err, lastStep)
		}
		var list api.TotalsList
		for _, counters := range totals {
			amounts := map[string]int64{}
			for name, amount := range counters.All() {
				amounts[string(name)] = amount
			}
			list.Totals = append(list.Totals, amounts)
		}
		return encodeJSON(output, list)
	}
	bufferBytes := scannedAgentBytes * int(run.GetSpec().GetAgentCount())
	return handler.writeStream(writer, request, run, bufferBytes, jsonContentType, writeTotals)
}
