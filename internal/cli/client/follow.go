package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// StreamPosition is where a follower continues, and in which history.
type StreamPosition struct {
	NextStep   world.Step
	checkpoint string
}

// FollowSteps calls visit once for each step from position on, with a JSON array of its records, until the run is
// completed or canceled. parameters may have the stream's "fields", "box" and "agent". It advances position after
// each visit, and fails after a rewind or a rollback.
func (client *Client) FollowSteps(
	ctx context.Context, run *api.RunStatus, position *StreamPosition, parameters url.Values,
	visit func(step world.Step, records []byte) error,
) error {
	follow := &request{}
	setPath := func() {
		follow.path = buildRunPath(run.RunReference, "/stream", "rewind_id", run.RewindID,
			"first_step", position.NextStep, "checkpoint", position.checkpoint) + "&" + parameters.Encode()
	}
	setPath()
	follow.readBody = func(body io.Reader) error {
		defer setPath()
		if follow.responseHeader.Get("Content-Type") == "" {
			return nil // Status 204: the run has ended before that step.
		}
		for lines := bufio.NewReaderSize(body, readBufferBytes); ; {
			event, err := readEvent(lines)
			if err != nil || event.name == "end" {
				return err
			}
			follow.hasAdvanced = true // A comment counts too, since a step may take any time.
			if event.data == nil {
				continue
			}
			step, err := strconv.ParseInt(event.id, 10, 32)
			if err != nil {
				return permanentError{fmt.Errorf("the stream has an event with the id %.50q", event.id)}
			}
			if err := visit(world.Step(step), event.data); err != nil {
				return permanentError{err}
			}
			*position = StreamPosition{world.Step(step) + 1, event.checkpoint}
		}
	}
	return client.sendRequest(ctx, follow)
}

// serverEvent is a block of a text/event-stream as the server writes it, with at most one line of data.
type serverEvent struct {
	name, id, checkpoint string
	data                 []byte
}

func readEvent(lines *bufio.Reader) (event serverEvent, err error) {
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil || len(line) == 1 {
			return event, err
		}
		switch name, value, _ := bytes.Cut(line[:len(line)-1], []byte(": ")); string(name) {
		case "event":
			event.name = string(value)
		case "id":
			event.id = string(value)
		case "checkpoint":
			event.checkpoint = string(value)
		case "data":
			event.data = value
		}
	}
}
