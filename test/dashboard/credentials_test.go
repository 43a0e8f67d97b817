package dashboard

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func (town *town) sendRequest(method, path, authorization string) (statusCode int) {
	request, err := http.NewRequestWithContext(town.t.Context(), method, town.getFirstURL()+path, nil)
	require.NoError(town.t, err)
	request.Header.Set("Authorization", authorization)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(town.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestThePortsNextOwnerGetsNoValidCredential(t *testing.T) {
	t.Parallel()
	page, town := openHeldRun(t)
	page.evaluateScript(t, `window.fetch = ((original) => (url, options) => {
		window.authorization = options.headers.Authorization;
		return original(url, options);
	})(fetch)`)
	page.waitForValue("typeof authorization", "string")
	authorization := page.evaluateScript(t, "authorization")
	require.NotContains(t, authorization, town.cluster.GeneratedToken)
	require.NotContains(t, page.evaluateScript(t, "JSON.stringify(sessionStorage)"), town.cluster.GeneratedToken)
	require.Equal(t, http.StatusOK, town.sendRequest("GET", "/v1/cluster/servers", authorization))
	require.Equal(t, http.StatusUnauthorized, town.sendRequest("POST", "/v1/runs/demo/delete", authorization))

	town.cluster.Servers[0].Kill()
	page.waitForText("#connection-error", "does not answer")
	require.Equal(t, authorization, page.evaluateScript(t, "authorization"))
	require.NoError(t, town.cluster.Servers[0].Restart())
	page.waitUntilEmpty("#connection-error")
	require.Equal(t, http.StatusUnauthorized, town.sendRequest("GET", "/v1/cluster/servers", authorization))

	// The page signs no challenge that is relayed from another port.
	authorization = page.evaluateScript(t, "authorization")
	page.importModule("credentials.js")
	page.evaluateScript(t, `(imported.acceptChallenge("127.0.0.1:1 nonce"), imported.acceptChallenge(null),
		imported.buildAuthorization().then((value) => (window.relayed = value)))`)
	page.waitForValue("window.relayed", authorization)
}
