package client

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

// control makes a request take effect at most once, and never after a later request. All attempts have the same
// requestID, and each has a control version that it reads anew.
type control struct {
	runID     string
	requestID uint64
	// writeCondition, unless nil, appends the condition to the body. The version is then read after the upload, so
	// that other requests do not invalidate it meanwhile. Otherwise the condition is appended to the query.
	writeCondition func(body io.Writer, condition *pb.ControlCondition) error
}

func newControl(runID string) *control {
	return &control{runID: runID, requestID: 1 + rand.Uint64N(math.MaxUint64)}
}

// sendConditionalAttempt is sendAttempt with the condition of original.control, unless that is nil.
func (client *Client) sendConditionalAttempt(
	ctx context.Context, server string, original *request, inactivityTimeout time.Duration,
) error {
	control := original.control
	if control == nil {
		return client.sendAttempt(ctx, server, original, inactivityTimeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempt := *original
	if control.writeCondition == nil {
		version, err := client.fetchControlVersion(ctx, server, control.runID, inactivityTimeout)
		if err != nil {
			return err
		}
		attempt.path += fmt.Sprintf("&control_version=%d&request_id=%d", version, control.requestID)
	} else {
		attempt.writeBody = func(body io.Writer) error {
			if err := original.writeBody(body); err != nil {
				return err
			}
			version, err := client.fetchControlVersion(ctx, server, control.runID, inactivityTimeout)
			if err != nil {
				return err
			}
			return control.writeCondition(body, &pb.ControlCondition{Version: &version, RequestId: control.requestID})
		}
	}
	err := client.sendAttempt(ctx, server, &attempt, inactivityTimeout)
	original.hasAdvanced = attempt.hasAdvanced
	return err
}

func (client *Client) fetchControlVersion(
	ctx context.Context, server, runID string, inactivityTimeout time.Duration,
) (uint64, error) {
	var response api.ControlVersion
	read := &request{
		path:     "/v1/runs/" + url.PathEscape(runID) + "/control-version",
		readBody: func(body io.Reader) error { return json.UnmarshalRead(body, &response) },
	}
	err := client.sendAttempt(ctx, server, read, inactivityTimeout)
	if HasCode(err, api.CodeNotFound) && read.responseHeader.Get(api.VersionHeader) != "" {
		return 0, nil // The run is of another group, which the response to the request itself will say.
	} else if HasCode(err, api.CodeNotFound) { // The route is missing, which says nothing about the run.
		err = permanentError{fmt.Errorf("server %s has an older release than this command", server)}
	}
	return response.Version, err
}
