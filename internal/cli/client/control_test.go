package client

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// addControlVersion serves the control versions 1, 2, 3 and so on, and passes other requests to next.
func addControlVersion(next http.HandlerFunc) http.HandlerFunc {
	var version atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/control-version") {
			fmt.Fprintf(writer, `{"control_version":"%d"}`, version.Add(1))
		} else {
			next(writer, request)
		}
	}
}

func TestEachAttemptOfAControlRequestHasTheSameIDAndANewVersion(t *testing.T) {
	ctx := t.Context()
	getError := func(_ any, err error) error { return err }
	for name, send := range map[string]func(*Client) error{
		"resume":     func(client *Client) error { return client.ControlRun(ctx, testRun, "resume") },
		"pause step": func(client *Client) error { return client.SetPauseStep(ctx, testRun, "5") },
		"rewind":     func(client *Client) error { return getError(client.RewindRun(ctx, testRun, false)) },
		"restore": func(client *Client) error {
			return getError(client.RestoreRun(ctx, "town", 1, func(io.Writer) error { return nil }))
		},
		"submit": func(client *Client) error {
			return getError(client.SubmitRun(ctx, "town", &pb.RunSpec{}, nil, false))
		},
	} {
		type condition struct{ version, requestID string }
		conditions := make(chan condition, 2)
		client := newTestClient(t, addControlVersion(func(writer http.ResponseWriter, request *http.Request) {
			received := condition{request.URL.Query().Get("control_version"), request.URL.Query().Get("request_id")}
			body, frame := bufio.NewReader(request.Body), new(pb.SubmitRequest)
			for protodelim.UnmarshalFrom(body, frame) == nil {
				last := frame.GetCondition()
				received = condition{fmt.Sprint(last.GetVersion()), fmt.Sprint(last.GetRequestId())}
			}
			conditions <- received
			if len(conditions) == 1 {
				newRefusingHandler(api.CodeVersionConflict, new(atomic.Int64))(writer, request)
			} else {
				serveStatus(writer, request)
			}
		}))
		require.NoError(t, send(client), name)
		first := <-conditions
		require.Equal(t, "1", first.version, name)
		require.NotContains(t, []string{"", "0"}, first.requestID, name)
		require.Equal(t, condition{"2", first.requestID}, <-conditions, name)
	}
}

func TestAServerWithoutControlVersionsDoesNotConfirmADeletion(t *testing.T) {
	client := newTestClient(t, newRefusingHandler(api.CodeNotFound, new(atomic.Int64)))
	err := client.ControlRun(t.Context(), api.RunReference{ID: "town", UID: "7"}, "delete")
	require.ErrorContains(t, err, "older release")
}
