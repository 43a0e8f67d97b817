package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// InputScan passes inputs to visit, which may retain them. Each call begins at the first.
type InputScan func(visit func(world.ExternalInput) error) error

// SendInput adds an input to a run once for each requestID, and returns its step. input.Step may be api.NoStep.
func (client *Client) SendInput(
	ctx context.Context, run api.RunReference, input world.ExternalInput, requestID uint64,
) (world.Step, error) {
	accepted, err := requestJSON[api.AcceptedInput](ctx, client, request{
		method: http.MethodPost, path: buildRunPath(run, "/inputs", "request_id", requestID),
		writeBody: func(body io.Writer) error {
			_, err := body.Write(input.AppendJSON(nil))
			return err
		},
	})
	if err != nil {
		return 0, err
	}
	return accepted.Step, nil
}

// ScanInputs calls visit exactly once for each input that the run has accepted so far, in order.
func (client *Client) ScanInputs(
	ctx context.Context, run api.RunReference, visit func(world.ExternalInput) error,
) error {
	scan, index := &request{path: buildRunPath(run, "/inputs")}, int32(0)
	scan.readBody = func(body io.Reader) error {
		defer func() { scan.path = buildRunPath(run, "/inputs", "first_index", index) }()
		for lines := bufio.NewReaderSize(body, readBufferBytes); ; index++ {
			line, err := lines.ReadSlice('\n')
			if errors.Is(err, io.EOF) && len(line) == 0 {
				return nil
			} else if err != nil {
				return err
			}
			input, err := api.ParseInput(line)
			if err != nil {
				return permanentError{fmt.Errorf("input %d: %w", index, err)}
			}
			input.Index, scan.hasAdvanced = index, true
			if err := visit(input); err != nil {
				return permanentError{err}
			}
		}
	}
	return client.sendRequest(ctx, scan)
}

// ScanUndeliveredInputs is ScanInputs reduced by the world.InputFilter of step. Above run.MinStep, it is
// right only for the agents that have saved step.
func (client *Client) ScanUndeliveredInputs(
	ctx context.Context, run *api.RunStatus, step world.Step, visit func(world.ExternalInput) error,
) error {
	filter := world.NewInputFilter(run.FirstStep, step)
	if run.InputCount > 0 { // An input that was accepted since then is for a step that was not saved.
		ids, err := client.GetInitialIDs(ctx, run)
		if err != nil {
			return err
		}
		selection := api.Selection{
			FirstStep: step, LastStep: step, AllowUnsaved: step > run.MinStep,
			Omitted: api.Omission{Private: true, Output: true, Costs: true},
		}
		if err := client.ScanStoredRecords(ctx, run.RunReference, selection, func(record *world.Record) error {
			filter.AddRecord(record.GetID(ids), record)
			return nil
		}); err != nil {
			return err
		}
	}
	var undelivered []world.ExternalInput
	return client.ScanInputs(ctx, run.RunReference, func(input world.ExternalInput) (err error) {
		undelivered = filter.AppendUndelivered(undelivered[:0], input)
		for index := 0; index < len(undelivered) && err == nil; index++ {
			err = visit(undelivered[index])
		}
		return err
	})
}
