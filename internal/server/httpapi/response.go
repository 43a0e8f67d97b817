package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/query"
)

// The limits of one server.
const (
	maxWait             = time.Hour
	maxWaitingReadCount = 4096
	streamBudgetBytes   = 256 << 20
	// Each bulk transfer reserves at least its share of streamBudgetBytes, which bounds their CPU time too.
	maxStreamCount = 32
	// Large records, id lists and live maps need no scan. They are counted apart, so that scans cannot block them.
	lookupBudgetBytes = 128 << 20
	// Submissions are counted apart, so that slow readers cannot block them.
	maxSubmissionCount = 16
	// A submission mostly waits for commits. So up to maxSmallSubmissionBytes, it counts only toward this higher limit.
	maxOpenSubmissionCount, maxSmallSubmissionBytes = 256, 256 << 10
	// queueTimeout is how long a request above those counts waits for another to end.
	queueTimeout = 2 * time.Second
	// stallTimeout is how long a client may take to transfer streamBufferBytes or one frame.
	stallTimeout      = 10 * time.Second
	streamBufferBytes = 64 << 10
)

const jsonContentType = "application/json"

var statusByCode = map[string]int{
	api.CodeInvalidArgument:  http.StatusBadRequest,
	api.CodeUnauthenticated:  http.StatusUnauthorized,
	api.CodeForbidden:        http.StatusForbidden,
	api.CodeNotFound:         http.StatusNotFound,
	api.CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	api.CodeNotSavedYet:      http.StatusConflict,
	api.CodeInvalidState:     http.StatusConflict,
	api.CodeVersionConflict:  http.StatusConflict,
	api.CodeUnavailable:      http.StatusServiceUnavailable,
}

func newError(code, format string, arguments ...any) error {
	return &api.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// convertError maps every error but an explicit refusal to api.CodeUnavailable, so the client tries another server.
func convertError(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	converted := &api.Error{Code: api.CodeUnavailable, Message: status.Convert(err).Message()}
	switch status.Code(err) {
	case codes.InvalidArgument:
		converted.Code = api.CodeInvalidArgument
	case codes.NotFound:
		converted.Code = api.CodeNotFound
	case codes.PermissionDenied:
		converted.Code = api.CodeForbidden
	case codes.FailedPrecondition:
		converted.Code = api.CodeInvalidState
	}
	return converted
}

func writeError(writer http.ResponseWriter, err error) {
	refusal := convertError(err)
	if refusal.Code == api.CodeUnauthenticated {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writer.Header().Del("Content-Encoding")
	writer.Header().Set("Content-Type", jsonContentType)
	writer.WriteHeader(statusByCode[refusal.Code])
	_ = writeJSON(writer, api.ErrorResponse{Error: refusal})
}

func encodeJSON(output io.Writer, value any) error {
	return json.MarshalWrite(output, value, jsontext.AllowInvalidUTF8(true), json.Deterministic(true))
}

func writeJSON(writer http.ResponseWriter, value any) error {
	return writeBody(writer, jsonContentType, func(output io.Writer) error { return encodeJSON(output, value) })
}

func writeEncodedJSON(writer http.ResponseWriter, encoded []byte) error {
	return writeBody(writer, jsonContentType, func(output io.Writer) error {
		_, err := output.Write(encoded)
		return err
	})
}

// writeBody aborts the connection if produce fails after its first write, so
// that a partial response never looks complete.
func writeBody(writer http.ResponseWriter, contentType string, produce func(io.Writer) error) error {
	writer.Header().Set("Content-Type", contentType)
	output := &deadlineWriter{writer: writer}
	err := produce(output)
	if err != nil && output.hasWritten {
		slog.Debug("aborting a response", "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

// writeStream is writeBody for a response whose size grows with the run. produce may
// scan the run with the context that it gets, and hold bufferBytes besides.
func (handler *handler) writeStream(
	writer http.ResponseWriter, request *http.Request, run *pb.Run, bufferBytes int,
	contentType string, produce func(context.Context, io.Writer) error,
) error {
	scanBytes := handler.Cluster.GetInitialScanBytes(run)
	return writeWithinBudget(writer, request, handler.streams, bufferBytes, scanBytes, contentType, produce)
}

func writeWithinBudget(
	writer http.ResponseWriter, request *http.Request, budget *memoryBudget, bufferBytes, initialScanBytes int,
	contentType string, produce func(context.Context, io.Writer) error,
) error {
	response := newBudgetedResponse(writer, request, budget)
	defer response.releaseBytes()
	reserve := func(scanBytes int) error {
		return response.reserveMemory(max(bufferBytes+scanBytes, budget.limitBytes/maxStreamCount))
	}
	if err := reserve(initialScanBytes); err != nil {
		return err
	}
	return writeBody(response, contentType, func(output io.Writer) error {
		buffered := bufio.NewWriterSize(output, streamBufferBytes)
		if err := produce(query.WithReserveFunc(request.Context(), reserve), buffered); err != nil {
			return err
		}
		return buffered.Flush()
	})
}

// budgetedResponse is a response that its budget can evict. Its owner must call releaseBytes.
type budgetedResponse struct {
	http.ResponseWriter
	*reservation
	request    *http.Request
	hasWritten bool
}

func newBudgetedResponse(writer http.ResponseWriter, request *http.Request, budget *memoryBudget) *budgetedResponse {
	// This fails only on a closed connection, where no write blocks.
	interruptWrite := func() { _ = http.NewResponseController(writer).SetWriteDeadline(time.Now()) }
	reserved := &reservation{budget: budget, interruptWrite: interruptWrite}
	return &budgetedResponse{ResponseWriter: writer, reservation: reserved, request: request}
}

// reserveMemory closes the connection after a refusal, so that pipelined requests do not fill the queue again.
func (response *budgetedResponse) reserveMemory(bytes int) error {
	precedesBody := func() bool { return !response.hasWritten }
	err := runWithInterimResponses(response, response.request, precedesBody, func() error {
		return response.reserveBytes(response.request.Context(), bytes)
	})
	if err != nil {
		response.Header().Set("Connection", "close")
	}
	return err
}

func (response *budgetedResponse) Write(data []byte) (size int, err error) {
	response.hasWritten = true
	err = response.runWrite(func() error {
		size, err = response.ResponseWriter.Write(data)
		return err
	})
	return size, err
}

// Unwrap is for http.ResponseController.
func (response *budgetedResponse) Unwrap() http.ResponseWriter { return response.ResponseWriter }

// deadlineWriter fails when the client stops reading. net/http clears the deadline after the response.
type deadlineWriter struct {
	writer     http.ResponseWriter
	hasWritten bool
}

func (output *deadlineWriter) Write(data []byte) (int, error) {
	output.hasWritten = true
	for chunk := range slices.Chunk(data, streamBufferBytes) {
		// Write reports a closed connection.
		_ = http.NewResponseController(output.writer).SetWriteDeadline(time.Now().Add(stallTimeout))
		if _, err := output.writer.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// limiter bounds the number of concurrent requests of one kind.
type limiter struct {
	permits *semaphore.Weighted
	refusal error
}

func newLimiter(kind string, maxCount int64) *limiter {
	refusal := newError(api.CodeUnavailable, "this server is at its limit of %d %s", maxCount, kind)
	return &limiter{semaphore.NewWeighted(maxCount), refusal}
}

func (limiter *limiter) runLimited(request *http.Request, run func() error) error {
	if err := limiter.acquirePermit(request); err != nil {
		return err
	}
	defer limiter.permits.Release(1)
	return run()
}

func (limiter *limiter) acquirePermit(request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), queueTimeout)
	defer cancel()
	if limiter.permits.Acquire(ctx, 1) != nil {
		return limiter.refusal
	}
	return nil
}
