package model

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"outstep/internal/worker/model/openai"
)

const (
	// maxResponseBytes applies after decompression. It allows for the largest values with generous indentation.
	maxResponseBytes      = 32 << 20
	maxErrorResponseBytes = 64 << 10
	// maxPooledBytes exceeds the usual response with the largest private value.
	maxPooledBytes = 3 << 19
)

type response struct {
	status int
	header http.Header
	body   []byte
	// endsAtClose is true if the body has no framing, so that a lost connection looks like its end.
	endsAtClose bool
}

// postRequest sends one request, and classifies every result other than a
// complete response with status 200. digest is world.ComputeDigest of body.
func (caller *Caller) postRequest(
	ctx context.Context, target *endpoint, attempt *Attempt, body []byte, digest uint64,
) (response, *Error) {
	reader := bytes.NewReader(body)
	var isAbandoned, isExpired, hasStarted atomic.Bool
	var reused net.Conn
	exchangeCtx, stopConnectTimer := ctx, func() bool { return false }
	if target.url.Scheme == "https" { // The transport allows a proxy a minute between the dial and the handshake.
		var cancel context.CancelCauseFunc
		exchangeCtx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		stopConnectTimer = time.AfterFunc(2*connectTimeout, func() { cancel(os.ErrDeadlineExceeded) }).Stop
		defer stopConnectTimer()
	}
	trace := &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { // called by RoundTrip itself
			if info.Reused && hasExpired(info.Conn) { // Only now is it certain that no other call has the connection.
				isExpired.Store(true)
				info.Conn.Close()
				return
			}
			stopConnectTimer()
			target.hasPermanentError.Store(false)
			if info.Reused {
				reused = info.Conn
			}
			if attempt.OnConnected != nil {
				attempt.OnConnected()
			}
			if ctx.Err() != nil { // The transport would begin to write before it noticed.
				isAbandoned.Store(true)
				info.Conn.Close()
			}
		},
		WroteHeaders: func() {
			if isExpired.Load() {
				return
			}
			hasStarted.Store(!isAbandoned.Load())
			if attempt.OnStarted != nil {
				attempt.OnStarted()
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			reader.Reset(nil) // the transport has finished reading, but keeps reader until the response ends
			if !isExpired.Load() {
				attempt.OnSent()
			}
		},
	}
	// GetBody stays nil: with it, the transport would resend a request that has
	// an Idempotency-Key after a lost connection. RoundTrip follows no redirect.
	request := http.Request{
		Method: http.MethodPost, URL: target.url, Header: caller.buildHeader(target, attempt, digest),
		Body: io.NopCloser(reader), ContentLength: reader.Size(),
	}
	transport := getTransport(attempt.ModelAddress)
	answer, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(exchangeCtx, trace)))
	if err != nil && isExpired.Load() { // Nothing was sent.
		return caller.postRequest(ctx, target, attempt, body, digest)
	} else if err != nil {
		// Only a reused connection can have been closed for idleness. A service that
		// drops new connections too must use up retry_timeout, or it would be retried forever.
		wasClosedIdle := ctx.Err() == nil && isRequestUndelivered(reused)
		return response{}, caller.classifyTransportError(ctx, target, err, hasStarted.Load() && !wasClosedIdle)
	}
	defer answer.Body.Close()

	received := response{
		status: answer.StatusCode, header: answer.Header,
		endsAtClose: answer.ContentLength < 0 && len(answer.TransferEncoding) == 0,
	}
	if received.status != http.StatusOK {
		// The status decides even if the body is incomplete.
		received.body, _ = readBody(ctx, attempt, answer, maxErrorResponseBytes)
		return response{}, classifyErrorResponse(target, received, openai.ParseError(received.body))
	}
	if target.servesCompletions && isEventStream(answer.Header) {
		received.body, err = readStream(answer, received.endsAtClose)
	} else {
		received.body, err = readBody(ctx, attempt, answer, maxResponseBytes+1)
	}
	if errors.Is(err, openai.ErrMalformedStream) {
		return response{}, classifyBodyError(target, received, nil, err)
	} else if err != nil {
		return response{}, caller.classifyTransportError(ctx, target, err, true)
	}
	if len(received.body) > maxResponseBytes {
		received.body = received.body[:maxErrorResponseBytes]
		err = fmt.Errorf("response exceeds %d bytes", maxResponseBytes)
		return response{}, classifyBodyError(target, received, nil, err)
	}
	received.body = target.redactKeys(received.body)
	if err := target.checkAmbiguousTokens(received.body); err != nil {
		return response{}, classifyBodyError(target, received, nil, err)
	}
	return received, nil
}

// readBody returns at most maxBytes of the decompressed body.
func readBody(ctx context.Context, attempt *Attempt, answer *http.Response, maxBytes int64) (body []byte, err error) {
	decoded, err := decodeBody(answer)
	if err != nil {
		return nil, err
	}
	reader := &reservingReader{Reader: decoded, ctx: ctx, attempt: attempt, maxBytes: maxBytes, tiers: responseTiers}
	if decoded == answer.Body && answer.ContentLength >= 0 {
		reader.maxBytes = answer.ContentLength
	}
	buffer := bytes.NewBuffer((*responsePool.Get().(*[]byte))[:0])
	if size, err := buffer.ReadFrom(io.LimitReader(reader, min(maxBytes, maxPooledBytes))); size < maxPooledBytes {
		return buffer.Bytes(), err
	}
	// Unlike a bytes.Buffer, this allocates little more than it needs.
	return io.ReadAll(io.LimitReader(io.MultiReader(buffer, reader), maxBytes))
}

func decodeBody(answer *http.Response) (io.Reader, error) {
	if strings.EqualFold(answer.Header.Get("Content-Encoding"), "gzip") {
		return gzip.NewReader(answer.Body)
	}
	return answer.Body, nil
}

var responsePool = sync.Pool{New: func() any { return new([]byte) }}

// releaseResponseBody lets another call overwrite a result of readBody.
func releaseResponseBody(body []byte) {
	if len(body) < maxPooledBytes {
		responsePool.Put(&body)
	}
}

func (caller *Caller) buildHeader(target *endpoint, attempt *Attempt, bodyDigest uint64) http.Header {
	// One array holds the values, and the names are canonical already.
	values := [...]string{
		"application/json", "outstep", caller.formatKeyHeader(attempt, bodyDigest),
		url.PathEscape(attempt.Request.Agent.ID), attempt.Token, caller.stubParameters,
	}
	header := http.Header{
		"Content-Type": values[0:1], "User-Agent": values[1:2], "Idempotency-Key": values[2:3],
		"Outstep-Agent": values[3:4], "Outstep-Attempt": values[4:5],
	}
	if caller.stubParameters != "" {
		header["Outstep-Stub"] = values[5:6]
	}
	if attempt.Kind != "" {
		header.Set("Outstep-Attempt-Kind", attempt.Kind)
	}
	if attempt.PreviousError != "" {
		header.Set("Outstep-Previous-Error", escapeHeaderValue(attempt.PreviousError))
	}
	if caller.adapter != nil {
		header.Set("Accept-Encoding", "gzip") // without the header, a gateway may choose any encoding
	}
	maps.Copy(header, target.header)
	return header
}

// formatKeyHeader returns an Idempotency-Key that no other body or model version shares.
//
// Attempt.IdempotencyKey alone does not determine the body: a restored or copied run keeps its UID but may
// take another course, and a changed prompt gives the same input another body. No counter can tell these
// cases apart, since it would be restored or copied too, so the key includes a digest of what is sent.
// Only the few bodies of one step and variant could collide, each pair with probability 2^-64.
func (caller *Caller) formatKeyHeader(attempt *Attempt, bodyDigest uint64) string {
	prefix := strconv.AppendUint(make([]byte, 0, 16), bodyDigest^caller.versionDigest, 16)
	return string(prefix) + "-" + attempt.IdempotencyKey
}

// escapeHeaderValue returns at most maxMessageBytes of printable ASCII, with
// other characters as escapes such as \n and \u00e9.
func escapeHeaderValue(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		piece := string(character)
		if character < ' ' || character > '~' {
			piece = strings.Trim(strconv.QuoteRuneToASCII(character), "'")
		}
		if escaped.Len()+len(piece) > maxMessageBytes {
			break
		}
		escaped.WriteString(piece)
	}
	return escaped.String()
}
