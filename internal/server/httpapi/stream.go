package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/projection"
	"outstep/internal/server/feed"
	"outstep/internal/world"
)

const (
	maxViewerCount  = 4096
	commentInterval = 15 * time.Second
	// maxUnreservedPageBytes is the size of a page above which a viewer reserves memory in largePageBudgetBytes.
	maxUnreservedPageBytes = 256 << 10
	largePageBudgetBytes   = 128 << 20
)

// parseProjection reads the query parameters "fields" and "box".
func parseProjection(request *http.Request) (fields []*projection.Field, box projection.Box, err error) {
	parameters := request.URL.Query()
	var names []string
	if parameters.Has("fields") {
		names = strings.Split(parameters.Get("fields"), ",")
	}
	if fields, err = projection.SelectFields(names); err != nil {
		return nil, box, newError(api.CodeInvalidArgument, "fields: %.500v", err)
	}
	if box, err = projection.ParseBox(parameters.Get("box")); err != nil {
		return nil, box, newError(api.CodeInvalidArgument, "box: %v", err)
	}
	return fields, box, nil
}

// An EventSource reconnects with its first URL and the last id, and a step alone does not say in which history it was
// received. So each of its events is followed by a block that has only an id, of the form STEP@CHECKPOINT. The standard
// makes that the last id without dispatching an event. Other clients get no such block, since several libraries would
// report it as an empty event. They can change their URL, and so send the checkpoint there.

func isEventSource(request *http.Request) bool {
	return request.Header.Get("Accept") == "text/event-stream" && request.Header.Get("Cache-Control") == "no-cache"
}

func parseLastEventID(request *http.Request) (step, checkpoint string) {
	step, checkpoint, _ = strings.Cut(request.Header.Get("Last-Event-ID"), "@")
	return step, checkpoint
}

// parseFirstStreamStep accepts steps above the run's last, since the run may be extended.
func parseFirstStreamStep(request *http.Request, run *pb.Run) (world.Step, error) {
	name, text, offset := "first_step", cmp.Or(request.URL.Query().Get("first_step"), "0"), uint64(0)
	if lastStep, _ := parseLastEventID(request); lastStep != "" {
		name, text, offset = "Last-Event-ID", lastStep, 1
	}
	step, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, newError(api.CodeInvalidArgument, "%s must be a non-negative integer, got %.50q", name, text)
	}
	return max(world.Step(min(step+offset, world.MaxStep+1)), world.Step(run.GetSpec().GetFirstStep())), nil
}

func formatRewindID(run *pb.Run) string { return fmt.Sprintf("%016x", run.GetRewindGeneration()) }

// formatRecoverySuffix completes a rewind id, since a recovery may give up steps of any run without a rewind.
func (handler *handler) formatRecoverySuffix() string {
	if id := handler.Cluster.GetRouting().GetRecoveryId(); id != 0 {
		return fmt.Sprintf("-%016x", id)
	}
	return ""
}

// checkRewindID ignores a recovery if the viewer has a checkpoint, which shows whether that has replaced its steps.
func (handler *handler) checkRewindID(id string, run *pb.Run, hasCheckpoint bool) error {
	suffix, isSameRewind := strings.CutPrefix(id, formatRewindID(run))
	switch {
	case id == "":
	case !isSameRewind || suffix != "" && suffix[0] != '-':
		return feed.ErrRewound
	case !hasCheckpoint && suffix != handler.formatRecoverySuffix():
		return newError(api.CodeInvalidState, "the cluster was recovered since that rewind_id, so steps may differ")
	}
	return nil
}

// serveStream sends one server-sent event for each step.
func (handler *handler) serveStream(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	ctx, parameters := request.Context(), request.URL.Query()
	fields, box, projectionErr := parseProjection(request)
	firstStep, stepErr := parseFirstStreamStep(request, run)
	if err := cmp.Or(checkAbortable(request), projectionErr, stepErr); err != nil {
		return err
	}
	_, lastCheckpoint := parseLastEventID(request)
	hasCheckpoint := lastCheckpoint != "" || parameters.Get("checkpoint") != ""
	if err := handler.checkRewindID(parameters.Get("rewind_id"), run, hasCheckpoint); err != nil {
		return err
	}
	checkpoint, err := feed.ParseCheckpoint(cmp.Or(lastCheckpoint, parameters.Get("checkpoint")))
	if err != nil {
		return newError(api.CodeInvalidArgument, "checkpoint must be empty, or that of an earlier event")
	}
	selection := feed.Selection{
		FirstStep: firstStep, Fields: fields, FieldNames: parameters.Get("fields"), Checkpoint: checkpoint,
	}
	if request.Header.Get("Last-Event-ID") != "" && parameters.Get("rewind_id") != "" && !parameters.Has("agent") &&
		run.IsActive() {
		selection.Checkpoint.IncludeStep(firstStep - 1)
	}
	var isPastAgent bool
	if parameters.Has("agent") {
		if isPastAgent, err = handler.selectAgent(ctx, run, parameters.Get("agent"), &selection); err != nil {
			return err
		}
	}
	handler.shareSpec(run)
	return handler.eventStreams.runLimited(request, func() error {
		cursor, err := handler.feeds.OpenCursor(ctx, run, selection)
		if err != nil {
			return err
		}
		defer cursor.Close()
		if isPastAgent { // The cursor has shown that the run still exists.
			writer.WriteHeader(http.StatusNoContent)
			return nil
		}
		stream := &eventStream{
			cursor: cursor, box: box, commentInterval: commentInterval,
			response:         newBudgetedResponse(writer, request, handler.largePages),
			sendsCheckpoints: parameters.Has("checkpoint"), extendsIDs: isEventSource(request),
		}
		if request.Header.Get("Prefer") == "processing" {
			stream.commentInterval = interimInterval
		}
		return stream.serveEvents(ctx)
	})
}

// selectAgent restricts selection to the agent's life, and reports whether that may have ended before it.
func (handler *handler) selectAgent(
	ctx context.Context, run *pb.Run, id string, selection *feed.Selection,
) (isPastAgent bool, err error) {
	selection.Agent, err = handler.findLife(ctx, run, id, world.MaxStep, 0)
	selection.FirstStep = max(selection.FirstStep, selection.Agent.FirstStep)
	if err != nil || !run.GetSpec().HasBirths() || selection.FirstStep == selection.Agent.FirstStep {
		return false, err
	}
	previousStep := min(selection.FirstStep-1, world.Step(run.GetSpec().GetSteps()))
	previous, err := handler.Cluster.GetRecordOfLife(ctx, run, selection.Agent, previousStep, 0)
	switch status.Code(err) {
	case codes.OK:
		return previous.IsRemoved, nil
	case codes.NotFound:
		return true, nil
	case codes.FailedPrecondition:
		return false, nil
	default:
		return false, err
	}
}

// eventStream is the response to one viewer.
type eventStream struct {
	cursor           *feed.Cursor
	box              projection.Box
	commentInterval  time.Duration
	sendsCheckpoints bool
	extendsIDs       bool
	response         *budgetedResponse

	output io.Writer
	buffer []byte
	// isInEvent is set between the first and the last page of a step, and hasRecord once that event has a record.
	isInEvent, hasRecord bool
}

func (stream *eventStream) serveEvents(ctx context.Context) error {
	defer stream.response.releaseBytes()
	// An ended run has its next page or none, and the status must say which.
	var first *feed.Page
	for first == nil && stream.cursor.IsEnding() {
		var err error
		if first, err = stream.cursor.ReadPage(ctx, time.Second); errors.Is(err, io.EOF) {
			stream.response.WriteHeader(http.StatusNoContent)
			return nil
		} else if err != nil {
			return err
		}
	}
	stream.response.Header().Set("X-Accel-Buffering", "no") // nginx would hold events back.
	return writeBody(stream.response, "text/event-stream", func(output io.Writer) error {
		if stream.output = output; stream.response.request.Method == http.MethodHead {
			return nil
		}
		return stream.writeEvents(ctx, first)
	})
}

// writeEvents begins with page, unless that is nil. It sends what it has before each wait.
func (stream *eventStream) writeEvents(ctx context.Context, page *feed.Page) (err error) {
	for commentTime := time.Now(); err == nil; {
		if !stream.isInEvent && !time.Now().Before(commentTime) {
			stream.buffer, commentTime = append(stream.buffer, ":\n\n"...), time.Now().Add(stream.commentInterval)
		}
		if page != nil {
			if err = stream.writePage(page); err == nil {
				page, err = stream.cursor.ReadPage(ctx, 0)
			}
		} else if err = stream.flushBuffer(); err == nil {
			page, err = stream.cursor.ReadPage(ctx, max(time.Until(commentTime), stream.commentInterval/100))
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	stream.buffer = append(stream.buffer, "event: end\ndata: {}\n\n"...) // Browsers drop an event without data.
	return stream.flushBuffer()
}

// writePage relies on compact JSON, which has no line break.
func (stream *eventStream) writePage(page *feed.Page) error {
	if page.CountBytes() > maxUnreservedPageBytes {
		if err := stream.response.reserveMemory(2 * page.CountBytes()); err != nil {
			return err
		}
		defer stream.response.releaseBytes()
	}
	if page.BeginsStep {
		stream.buffer = strconv.AppendInt(append(stream.buffer, "id: "...), int64(page.Step), 10)
		if stream.sendsCheckpoints {
			stream.buffer = fmt.Appendf(stream.buffer, "\ncheckpoint: %v", stream.cursor.GetCheckpoint())
		}
		stream.buffer, stream.isInEvent, stream.hasRecord = append(stream.buffer, "\ndata: ["...), true, false
	}
	previousBytes := len(stream.buffer)
	stream.buffer = page.AppendRecords(stream.buffer, stream.box, !stream.hasRecord)
	stream.hasRecord = stream.hasRecord || len(stream.buffer) > previousBytes
	if page.EndsStep {
		stream.buffer, stream.isInEvent = append(stream.buffer, "]\n\n"...), false
		if stream.extendsIDs {
			stream.buffer = fmt.Appendf(stream.buffer, "id: %d@%v\n\n", page.Step, stream.cursor.GetCheckpoint())
		}
	}
	if len(stream.buffer) < streamBufferBytes/2 {
		return nil
	}
	return stream.flushBuffer()
}

func (stream *eventStream) flushBuffer() error {
	if len(stream.buffer) == 0 {
		return nil
	}
	_, err := stream.output.Write(stream.buffer)
	if stream.buffer = stream.buffer[:0]; cap(stream.buffer) > maxUnreservedPageBytes {
		stream.buffer = nil
	}
	if err != nil {
		return err
	}
	return http.NewResponseController(stream.response).Flush()
}
