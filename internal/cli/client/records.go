package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

const scanBufferBytes = 256 << 10

// GetRecord returns the JSON record of one agent step.
func (client *Client) GetRecord(
	ctx context.Context, run api.RunReference, agentID string, step world.Step,
) ([]byte, error) {
	return client.GetBody(ctx, buildRunPath(run, fmt.Sprintf("/agents/%s/steps/%d", url.PathEscape(agentID), step)))
}

// DiscardSnapshot reads every agent's JSON record at step without keeping any, to time the read.
func (client *Client) DiscardSnapshot(ctx context.Context, run api.RunReference, step world.Step) error {
	path := buildRunPath(run, fmt.Sprintf("/snapshots/%d", step))
	return client.sendRequest(ctx, &request{path: path, readBody: func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	}})
}

// ScanRecords calls visit exactly once with every resolved record from firstStep
// to lastStep inclusive, by step and then id order. The record is valid only until
// visit returns. A broken stream is continued on another server.
func (client *Client) ScanRecords(
	ctx context.Context, run api.RunReference, firstStep, lastStep world.Step, visit func(*world.Record) error,
) error {
	status, err := client.GetRun(ctx, run)
	if err != nil {
		return err
	}
	expected := world.AgentStep{Step: firstStep}
	buildPath := func() string {
		return buildRunPath(status.RunReference, "/records", "first_step", expected.Step, "last_step", lastStep)
	}
	scan := &request{path: buildPath()}
	scan.readBody = func(body io.Reader) error {
		defer func() { scan.path = buildPath() }()
		decoder := recordDecoder{reader: bufio.NewReaderSize(body, scanBufferBytes)}
		for expected.Step <= lastStep {
			record, err := decoder.readRecord()
			switch {
			case err != nil:
				return err
			case record.Step == expected.Step && record.Agent < expected.Agent:
				continue // a continued stream repeats the beginning of its first step
			case record.AgentStep != expected:
				return fmt.Errorf("received record %+v instead of %+v", record.AgentStep, expected)
			}
			if err := visit(record); err != nil {
				return permanentError{err}
			}
			scan.hasAdvanced = true
			if expected.Agent++; int(expected.Agent) == status.AgentCount {
				expected = world.AgentStep{Step: expected.Step + 1}
			}
		}
		return nil
	}
	return client.sendRequest(ctx, scan)
}

type recordDecoder struct {
	reader *bufio.Reader
	frame  []byte
	record world.Record
}

// readRecord is called only while a record is expected, so any end of the stream is an error.
func (decoder *recordDecoder) readRecord() (*world.Record, error) {
	size, err := binary.ReadUvarint(decoder.reader)
	if size > api.MaxFrameBytes {
		return nil, world.ErrMalformedRecord
	}
	if err == nil {
		decoder.frame = slices.Grow(decoder.frame[:0], int(size))[:size]
		_, err = io.ReadFull(decoder.reader, decoder.frame)
	}
	if err == nil {
		_, err = world.DecodeRecord(decoder.frame, &decoder.record)
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return &decoder.record, err
}
