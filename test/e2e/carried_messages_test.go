package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/backupfile"
	"outstep/test/fixtures/loopback"
)

// startModifyingProxy returns the address of a reverse proxy of one server.
func (cluster *cluster) startModifyingProxy(t *testing.T, modifyResponse func(*http.Response)) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.GetServerAddresses()[0]})
	proxy.ModifyResponse = func(response *http.Response) error {
		modifyResponse(response)
		return nil
	}
	server := loopback.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// removeCarriedMessage returns a backup with valid checksums that lacks the last carried message.
func removeCarriedMessage(t *testing.T, backup string) string {
	return editBackup(t, backup, func(block *pb.BackupBlock) {
		if list := block.GetCarriedMessages(); list != nil {
			list.Messages = list.Messages[:len(list.Messages)-1]
		}
	})
}

func editBackup(t *testing.T, backup string, editBlock func(*pb.BackupBlock)) string {
	var output bytes.Buffer
	reader, err := backupfile.NewReader(strings.NewReader(backup))
	require.NoError(t, err)
	writer, err := backupfile.NewWriter(&output)
	require.NoError(t, err)
	for payload, err := reader.ReadPayload(); err == nil; payload, err = reader.ReadPayload() {
		block, err := backupfile.DecodeBlock(payload)
		require.NoError(t, err)
		editBlock(block)
		require.NoError(t, writer.WriteBlock(block))
	}
	require.NoError(t, writer.Finish())
	return output.String()
}

func TestChecksFindACarriedMessageThatABackupHasLost(t *testing.T) {
	t.Parallel()
	origin, path, _ := startEffectsRun(t)
	fork, directory := origin.cluster.submitRun(t, origin.writeEditedFork(path, 3), "--set=steps=3"), t.TempDir()
	fork.runCommand("verify")
	intact := fork.fetchBody("/backup")
	runOutstep(t, "restore", "--check", writeFile(t, directory, "intact", intact))
	damaged := removeCarriedMessage(t, intact)
	startOutstep(t, "restore", "--check", writeFile(t, directory, "damaged", damaged)).requireExit(2, "lost messages")

	address := fork.cluster.startModifyingProxy(t, func(response *http.Response) {
		replaceResponseBody(response, fork.id+"/undelivered/", "")
		replaceResponseBody(response, fork.id+"/backup", damaged)
	})
	startOutstep(t, "verify", fork.id, "--servers", address).requireExit(1, `undelivered messages of run "`+fork.id)
	startOutstep(t, "backup", fork.id, "--servers", address, "--output", filepath.Join(directory, "copy")).
		requireExit(1, "lost messages")

	fork.runCommand("delete", "--yes")
	backupURL := "http://" + fork.cluster.GetServerAddresses()[0] + "/v1/runs/" + fork.id + "/backup"
	upload, err := http.NewRequestWithContext(t.Context(), http.MethodPut, backupURL, strings.NewReader(damaged))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(upload)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	fork.cluster.startCommand(t, "restore", filepath.Join(directory, "intact")).requireExit(0, fork.id)
	fork.runCommand("verify")
}

// replaceResponseBody has no effect unless the path of the request contains pathPart.
func replaceResponseBody(response *http.Response, pathPart, body string) {
	if strings.Contains(response.Request.URL.Path, pathPart) {
		response.Body.Close()
		response.Body = io.NopCloser(strings.NewReader(body))
		response.Header.Del("Content-Length")
	}
}

func TestVerifyFindsAForkThatWasSubmittedWithoutItsOriginsMessages(t *testing.T) {
	t.Parallel()
	origin, path, _ := startEffectsRun(t)
	address := origin.cluster.startModifyingProxy(t, func(response *http.Response) {
		replaceResponseBody(response, "/undelivered/", "")
	})
	forkID := origin.id + "-fork"
	runOutstep(t, "submit", origin.writeEditedFork(path, 3), "--run-id", forkID, "--servers", address)
	origin.cluster.startCommand(t, "verify", forkID).requireExit(1, `undelivered messages of run "`+origin.id+`"`)
}

func TestAForkRefusesMessagesOfAnotherHistoryThanItsStates(t *testing.T) {
	t.Parallel()
	origin, path, _ := startEffectsRun(t)
	address := origin.cluster.startModifyingProxy(t, func(response *http.Response) {
		if strings.Contains(response.Request.URL.Path, "/undelivered/") {
			response.Header.Set("Outstep-History", strings.Repeat("0", 31)+"1")
		}
	})
	startOutstep(t, "submit", origin.writeEditedFork(path, 3), "--run-id", origin.id+"-fork", "--servers", address).
		requireExit(1, "lost steps and saved them again")
}

func TestVerifyIgnoresAnOriginThatHasRepeatedItsSteps(t *testing.T) {
	t.Parallel()
	origin, path, _ := startEffectsRun(t)
	fork := origin.cluster.submitRun(t, origin.writeEditedFork(path, 3), "--set=steps=3")
	address := origin.cluster.startModifyingProxy(t, func(response *http.Response) {
		if originPath := "/" + origin.id + "/undelivered/"; strings.Contains(response.Request.URL.Path, originPath) {
			replaceResponseBody(response, originPath, "")
			response.Header.Set("Outstep-History", strings.Repeat("0", 31)+"1")
		}
	})
	runOutstep(t, "verify", fork.id, "--servers", address)
}
