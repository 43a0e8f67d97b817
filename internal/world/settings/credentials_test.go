package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestRedactURL_ReplacesEveryFormOfCredential(t *testing.T) {
	for _, test := range []struct{ address, redacted, removed string }{
		{"http://ada:hunter2@host/step", "http://REDACTED@host/step", "http://host/step"},
		{"http://hunter2@host", "http://REDACTED@host", "http://host"},
		{"http://:hunter2@host", "http://REDACTED@host", "http://host"},
		{"http://host/?z=%41&key=hunter2&a", "http://host/?z=%41&key=REDACTED&a", "http://host/?z=%41&a"},
		{"http://host/?Access_Token=hunter2", "http://host/?Access_Token=REDACTED", "http://host/"},
		{"http://host/?code=hunter2&sig=hunter2", "http://host/?code=REDACTED&sig=REDACTED", "http://host/"},
		{"http://host/?q=hunter2-0123456789abcdef", "http://host/?q=REDACTED", "http://host/"},
		{"http://host/?hunter2-0123456789abcdef", "http://host/?REDACTED", "http://host/"},
	} {
		require.Equal(t, test.redacted, RedactURL(test.address))
		for _, address := range []string{test.address, test.redacted} {
			parsed, err := ParseModelURL(address)
			require.NoError(t, err)
			require.True(t, NeedsCredentials(parsed), address)
			require.Equal(t, test.removed, RemoveCredentials(parsed).String())
		}
		model := &pb.Model{Urls: []string{"http://host", test.address}}
		err := CheckNoCredentials(model)
		require.ErrorContains(t, err, "OUTSTEP_MODEL_URL")
		require.NotContains(t, err.Error(), "hunter2")
		RedactModel(model)
		require.NoError(t, CheckNoCredentials(model))
	}
}

func TestRedactURL_KeepsOrdinaryURLs(t *testing.T) {
	for _, address := range []string{
		"HTTP://Host:80/a b#c", "https://host/v1?api-version=2024-08-01-preview", "http://host/?max_tokens=5&fast",
		"http://host/?model=meta-llama/Llama-3.1-8B-Instruct&author=ada&passengers=3&keyword=fish",
	} {
		require.Equal(t, address, RedactURL(address))
		parsed, err := ParseModelURL(address)
		require.NoError(t, err)
		require.False(t, NeedsCredentials(parsed), address)
	}
}

func TestHasEmbeddedKey_TellsKeysFromEndpointIDs(t *testing.T) {
	const generated = "0a1b2c3d4e5f60718293"
	for address, expected := range map[string]bool{
		"host/sk-test-" + generated + "/v1": true, "hf_" + generated + ".host": true, "host/api-key/" + generated: true,
		generated + ".host/v1/" + generated: false, "host/task-" + generated: false,
		"host/sk-learn-town-model-2030-01-01": false, "host/token/count": false,
	} {
		require.Equal(t, expected, HasEmbeddedKey("https://"+address), address)
	}
}
