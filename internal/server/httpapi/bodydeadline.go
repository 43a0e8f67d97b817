package httpapi

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// SetBodyDeadline bounds the wait for a request body that no handler reads, which net/http discards without a
// deadline of its own. net/http removes the deadline at the end of the body, so it cannot cancel a long response.
func SetBodyDeadline(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength != 0 {
		extendReadDeadline(http.NewResponseController(writer))
	}
}

func extendReadDeadline(controller *http.ResponseController) {
	_ = controller.SetReadDeadline(time.Now().Add(stallTimeout)) // The read reports a closed connection.
}

// deadlineReader fails when the client stops sending a request body.
type deadlineReader struct {
	body       io.Reader
	controller *http.ResponseController
}

// Read leaves its deadline in place until the body ends, since the handler may stop reading before that.
func (reader deadlineReader) Read(buffer []byte) (int, error) {
	extendReadDeadline(reader.controller)
	size, err := reader.body.Read(buffer)
	if errors.Is(err, io.EOF) {
		_ = reader.controller.SetReadDeadline(time.Time{})
	}
	return size, err
}
