package model

import (
	"io"
	"mime"
	"net/http"
	"time"

	"outstep/internal/worker/model/openai"
)

// streamDrainTimeout bounds the wait for the end of a body after its last event, which lets the connection be reused.
const streamDrainTimeout = 100 * time.Millisecond

func isEventStream(header http.Header) bool {
	mediaType, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	return mediaType == "text/event-stream"
}

// readStream returns the completion that the events of answer make up. Secrets can be redacted only from that, since
// one may span several events.
func readStream(answer *http.Response, endsAtClose bool) ([]byte, error) {
	reader, err := decodeBody(answer)
	if err != nil {
		return nil, err
	}
	body, laterModel, err := openai.ReadStream(reader, endsAtClose)
	declareLateFallback(answer.Header, laterModel)
	if err == nil && !endsAtClose {
		defer time.AfterFunc(streamDrainTimeout, func() { answer.Body.Close() }).Stop()
		_, _ = io.Copy(io.Discard, answer.Body)
	}
	return body, err
}
