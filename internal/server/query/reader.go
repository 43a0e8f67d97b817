package query

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

// shardReader is the part of one node's rpc.ShardServiceServer that reads need. The local
// service's messages are not copied, so neither side may modify one after it is sent.
type shardReader interface {
	GetRun(context.Context, *pb.GetRunRequest) (*pb.Run, error)
	ListRuns(context.Context, *emptypb.Empty) (*pb.ListRunsResponse, error)
	ListTokens(context.Context, *emptypb.Empty) (*pb.TokenList, error)
	ReadInputs(context.Context, *pb.ReadInputsRequest) (*pb.ExternalInputList, error)
	GetProgress(context.Context, *pb.GetProgressRequest) (*pb.Progress, error)
	GetRecord(context.Context, *pb.GetRecordRequest) (*pb.RecordBatch, error)
	FindChildren(context.Context, *pb.FindChildrenRequest) (*pb.FindChildrenResponse, error)
	ReadMessages(context.Context, *pb.ReadMessagesRequest) (*pb.MessageList, error)
	ListAgentIDs(*pb.ShardRun, grpc.ServerStreamingServer[pb.AgentIDs]) error
	ScanRecords(*pb.ScanRecordsRequest, grpc.ServerStreamingServer[pb.RecordBatch]) error
	Propose(context.Context, *pb.ProposeRequest) (*emptypb.Empty, error)
}

// remoteReader is the shardReader of another node.
type remoteReader struct{ client rpc.ShardServiceClient }

func (reader remoteReader) GetRun(ctx context.Context, request *pb.GetRunRequest) (*pb.Run, error) {
	return reader.client.GetRun(ctx, request)
}

func (reader remoteReader) ListRuns(ctx context.Context, request *emptypb.Empty) (*pb.ListRunsResponse, error) {
	return reader.client.ListRuns(ctx, request)
}

func (reader remoteReader) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	return reader.client.GetProgress(ctx, request)
}

func (reader remoteReader) GetRecord(ctx context.Context, request *pb.GetRecordRequest) (*pb.RecordBatch, error) {
	return reader.client.GetRecord(ctx, request)
}

func (reader remoteReader) FindChildren(
	ctx context.Context, request *pb.FindChildrenRequest,
) (*pb.FindChildrenResponse, error) {
	return reader.client.FindChildren(ctx, request)
}

func (reader remoteReader) ReadMessages(ctx context.Context, request *pb.ReadMessagesRequest) (*pb.MessageList, error) {
	return reader.client.ReadMessages(ctx, request)
}

func (reader remoteReader) ListAgentIDs(request *pb.ShardRun, output grpc.ServerStreamingServer[pb.AgentIDs]) error {
	return forwardStream(reader.client.ListAgentIDs, request, output)
}

func (reader remoteReader) ScanRecords(
	request *pb.ScanRecordsRequest, output grpc.ServerStreamingServer[pb.RecordBatch],
) error {
	return forwardStream(reader.client.ScanRecords, request, output)
}

func forwardStream[Request, Message any](
	open func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Message], error),
	request *Request, output grpc.ServerStreamingServer[Message],
) error {
	input, err := open(output.Context(), request)
	for err == nil {
		var message *Message
		message, err = input.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = output.Send(message)
		}
	}
	return err
}

// callbackStream passes a server stream's messages to a function. It has no metadata.
type callbackStream[Message any] struct {
	grpc.ServerStream
	ctx     context.Context
	receive func(*Message) error
}

func newCallbackStream[Message any](
	ctx context.Context, receive func(*Message) error,
) grpc.ServerStreamingServer[Message] {
	return callbackStream[Message]{ctx: ctx, receive: receive}
}

func (stream callbackStream[Message]) Context() context.Context { return stream.ctx }

func (stream callbackStream[Message]) Send(message *Message) error { return stream.receive(message) }
