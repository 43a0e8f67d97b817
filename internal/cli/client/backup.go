package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"

	"outstep/internal/rpc/api"
)

// maxTransferRestartCount is the number of broken backup transfers that restart Client.Timeout. A transfer may take
// longer than that timeout and cannot be continued, so without a count it could be repeated forever.
const maxTransferRestartCount = 5

// GetBackup passes a backup of the run to save. After a broken stream it calls save again, with a new backup from its
// beginning. A *fs.PathError from save ends the request.
func (client *Client) GetBackup(ctx context.Context, run api.RunReference, save func(io.Reader) error) error {
	download := &request{path: buildRunPath(run, "/backup"), maxRestartCount: maxTransferRestartCount}
	download.readBody = func(body io.Reader) error {
		download.hasAdvanced = true
		err := save(body)
		if _, isLocal := errors.AsType[*fs.PathError](err); isLocal {
			return permanentError{err}
		}
		return err
	}
	return client.sendRequest(ctx, download)
}

// RestoreRun creates the run id from a backup. Each attempt calls write for the whole file, possibly concurrently.
// It also succeeds if a call with the same restoreID has created the run.
func (client *Client) RestoreRun(
	ctx context.Context, id string, restoreID uint64, write func(io.Writer) error,
) (*api.Submission, error) {
	return requestJSON[api.Submission](ctx, client, request{
		method: http.MethodPut, writeBody: write, maxRestartCount: maxTransferRestartCount,
		path: buildRunPath(api.RunReference{ID: id}, "/backup", "restore_id", restoreID), control: newControl(id),
	})
}
