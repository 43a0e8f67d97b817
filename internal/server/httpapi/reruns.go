package httpapi

import (
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/api"
)

func (handler *handler) serveRerunReservation(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	message := &pb.ReserveRerunRequest{}
	return exchangeMessages(writer, request, message, func() (proto.Message, error) {
		message.RunUid = run.GetUid()
		method := rpc.CoordinatorServiceClient.ReserveRerun
		return callCoordinator(request.Context(), handler, method, message, controlTimeout)
	})
}

func (handler *handler) serveRerunSettlement(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {
	message := &pb.SettleRerunRequest{}
	return exchangeMessages(writer, request, message, func() (proto.Message, error) {
		message.RunUid = run.GetUid()
		method := rpc.CoordinatorServiceClient.SettleRerun
		return callCoordinator(request.Context(), handler, method, message, controlTimeout)
	})
}

// exchangeMessages parses the request's body into message, and responds with the result of respond.
func exchangeMessages(
	writer http.ResponseWriter, request *http.Request, message proto.Message, respond func() (proto.Message, error),
) error {
	encoded, err := readSmallBody(writer, request)
	if err != nil {
		return err
	}
	if proto.Unmarshal(encoded, message) != nil {
		return newError(api.CodeInvalidArgument, "the body is not a %s", proto.MessageName(message).Name())
	}
	response, err := respond()
	if err != nil {
		return err
	}
	return writeBody(writer, "application/octet-stream", func(output io.Writer) error {
		encoded, err = proto.Marshal(response)
		if err == nil {
			_, err = output.Write(encoded)
		}
		return err
	})
}

func readSmallBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	input := deadlineReader{request.Body, http.NewResponseController(writer)}
	body, err := io.ReadAll(io.LimitReader(input, api.MaxFrameBytes+1))
	if err == nil && len(body) > api.MaxFrameBytes {
		err = newError(api.CodeInvalidArgument, "the body has more than %d bytes", api.MaxFrameBytes)
	}
	return body, err
}
