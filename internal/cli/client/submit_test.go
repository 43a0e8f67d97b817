package client

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestMessagesAreUploadedDuringTheirScanAndAFailedScanAbortsTheBody(t *testing.T) {
	firstFrame, bodyErrors := make(chan *pb.SubmitRequest, 1), make(chan error, 1)
	client := newTestClient(t, func(_ http.ResponseWriter, request *http.Request) {
		body, frame := bufio.NewReader(request.Body), new(pb.SubmitRequest)
		_ = protodelim.UnmarshalFrom(body, frame) // The test checks the frame.
		firstFrame <- frame
		_, err := io.Copy(io.Discard, body)
		bodyErrors <- err
	})
	errScan, message := errors.New("the scan failed"), &pb.Message{Body: make([]byte, world.MaxMessageBodyBytes)}
	scanMessages := func(visit func(*pb.Message) error) error {
		for len(firstFrame) == 0 {
			if err := visit(message); err != nil {
				return err
			}
		}
		return errScan
	}
	_, err := client.SubmitRunWithScans(t.Context(), "fork", &pb.SubmitRequest{}, nil, scanMessages, nil)
	require.ErrorIs(t, err, errScan)
	require.Len(t, (<-firstFrame).GetCarriedMessages(), submitFrameBytes/world.MaxMessageBodyBytes)
	require.ErrorIs(t, <-bodyErrors, io.ErrUnexpectedEOF)
}

func TestUploadContinuesWhileTheScanOfMessagesIsSilent(t *testing.T) {
	t.Parallel()
	hasTwoFrames, errScan := make(chan struct{}), errors.New("the scan failed")
	client := newTestClient(t, func(_ http.ResponseWriter, request *http.Request) {
		body, frame := bufio.NewReader(request.Body), new(pb.SubmitRequest)
		for count := 1; protodelim.UnmarshalFrom(body, frame) == nil; count++ {
			if count == 2 {
				close(hasTwoFrames)
			}
		}
	})
	client.inactivityTimeout = time.Minute
	_, err := client.SubmitRunWithScans(t.Context(), "fork", &pb.SubmitRequest{}, nil,
		func(func(*pb.Message) error) error {
			select {
			case <-hasTwoFrames:
				return errScan
			case <-time.After(30 * time.Second):
				return errors.New("the server received no second frame")
			}
		}, nil)
	require.ErrorIs(t, err, errScan)
}
