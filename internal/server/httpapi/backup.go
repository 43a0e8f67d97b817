package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/backup"
	"outstep/internal/storage/backupfile"
)

// backupBufferBytes covers the blocks and the compressors of a backupfile.Writer.
const backupBufferBytes = 48 << 20

func (handler *handler) serveBackup(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	if err := checkAbortable(request); err != nil {
		return err
	}
	return handler.writeStream(writer, request, run, backupBufferBytes, "application/octet-stream",
		func(ctx context.Context, output io.Writer) error {
			return backup.WriteRun(ctx, handler.Cluster, run, output)
		})
}

func (handler *handler) serveRestore(writer http.ResponseWriter, request *http.Request) (err error) {
	first := &pb.RestoreRequest{Name: request.PathValue("run"), CallerGroup: getCallerGroup(request.Context())}
	first.RestoreId, err = parseUnsignedParameter(request, "restore_id")
	if err == nil {
		first.Condition, err = parseCondition(request)
	}
	if err != nil {
		return err
	}
	coordinator, err := handler.Cluster.GetCoordinator()
	if err != nil {
		return err
	}
	var response *pb.SubmitResponse
	err = handler.submissions.runLimited(request, func() error {
		// The first read may write "100 Continue", so it must precede the interim responses.
		file, err := backupfile.NewReader(deadlineReader{request.Body, http.NewResponseController(writer)})
		if err != nil {
			return err
		}
		var frameCount atomic.Int64
		isAdvancing := func() bool { return handler.isSubmissionAdvancing(max(frameCount.Load(), 1)) }
		return runWithInterimResponses(writer, request, isAdvancing, func() (err error) {
			response, err = forwardBackup(request.Context(), coordinator, first, file, &frameCount)
			return err
		})
	})
	if errors.Is(err, backupfile.ErrInvalid) {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	if err != nil {
		return convertConflict(err)
	}
	return writeJSON(writer, convertSubmission(response))
}

// forwardBackup closes the stream only after the end of an intact file. Otherwise it cancels it, which drops the run.
func forwardBackup(
	ctx context.Context, coordinator rpc.CoordinatorServiceClient, first *pb.RestoreRequest, file *backupfile.Reader,
	frameCount *atomic.Int64,
) (*pb.SubmitResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := coordinator.Restore(ctx)
	for request := first; err == nil; request = (&pb.RestoreRequest{}) {
		request.Payload, err = file.ReadPayload()
		if err == nil {
			frameCount.Add(1)
			err = stream.Send(request) // io.EOF if the coordinator has already responded
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if transport.HasClientDisconnected(ctx) {
		return nil, errClientDisconnected
	}
	return stream.CloseAndRecv()
}
