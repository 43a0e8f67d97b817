package httpapi

import (
	"net/http"
	"time"
)

// interimInterval separates interim responses. It is below a client's inactivity timeout.
const interimInterval = time.Second

// runWithInterimResponses sends "102 Processing" while work runs. The progress of an upload does not show a client
// that the server is alive: a compressed body that fits in the network's buffers may expand to minutes of work.
//
// The client must ask for them, because HTTP/1.0 proxies and Python's http.client take status 102 as final.
// isEnabled, unless nil, is asked before each one.
func runWithInterimResponses(
	writer http.ResponseWriter, request *http.Request, isEnabled func() bool, work func() error,
) error {
	if request.Header.Get("Prefer") != "processing" || !request.ProtoAtLeast(1, 1) {
		return work()
	}
	result := make(chan error, 1)
	go func() { result <- work() }()
	for ticks := time.Tick(interimInterval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			if isEnabled == nil || isEnabled() {
				writer.WriteHeader(http.StatusProcessing)
			}
		}
	}
}
