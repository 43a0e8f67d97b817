package httpapi

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOlderCommandIsRefusedARecovery(t *testing.T) {
	request := httptest.NewRequest("POST", "/v1/cluster/recover", nil)
	request.Header.Set("User-Agent", "Go-http-client/1.1")
	require.Error(t, checkVersion(request))
	request.Header.Set("Accept-Encoding", "gzip")
	require.NoError(t, checkVersion(request))
	request.Header.Set("Prefer", "processing")
	require.Error(t, checkVersion(request))
}
