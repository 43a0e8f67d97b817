//go:build linux

package knownbugs

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestEmptiedFoundersDoNotDenyTheStatusOfARun(t *testing.T) {
	c := startSecondCluster(t)
	statusCode := pollStatusCode(c.Servers[0], "/v1/runs/town")
	require.Equal(knownbug.ExpectFailure(t), http.StatusServiceUnavailable, statusCode)
}
