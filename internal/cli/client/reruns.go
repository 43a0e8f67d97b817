package client

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net/http"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// ReserveRerun withholds from the run's budgets the cost of at least callCount and at most maxCallCount calls.
func (client *Client) ReserveRerun(
	ctx context.Context, run api.RunReference, callCount, maxCallCount int64, expectedUsage map[string]float64,
) (rerunID uint64, reservation *pb.Reservation, err error) {
	rerunID, reservation = rand.Uint64(), &pb.Reservation{}
	message := &pb.ReserveRerunRequest{
		RerunId: rerunID, CallCount: callCount, MaxCallCount: maxCallCount, ExpectedUsage: expectedUsage,
	}
	return rerunID, reservation, client.postMessage(ctx, buildRunPath(run, "/reruns/reserve"), message, reservation)
}

// SettleRerun replaces a reservation with the usage that was spent.
func (client *Client) SettleRerun(
	ctx context.Context, run api.RunReference, rerunID uint64, usage map[string]float64,
) error {
	message := &pb.SettleRerunRequest{RerunId: rerunID, Usage: usage}
	return client.postMessage(ctx, buildRunPath(run, "/reruns/settle"), message, &emptypb.Empty{})
}

func (client *Client) postMessage(ctx context.Context, path string, message, response proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return client.sendRequest(ctx, &request{
		method: http.MethodPost, path: path,
		writeBody: func(body io.Writer) error {
			_, err := body.Write(encoded)
			return err
		},
		readBody: func(body io.Reader) error {
			content, err := io.ReadAll(body)
			return cmp.Or(err, proto.Unmarshal(content, response))
		},
	})
}
