// Package client calls the HTTP API. Every request is safe to repeat, so one that
// a server does not answer is sent to the next.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/inactivity"
	"outstep/internal/rpc/routing"
	"outstep/internal/rpc/transport"
)

const (
	// DefaultTimeout is the default of Client.Timeout.
	DefaultTimeout = 30 * time.Second

	// defaultInactivityTimeout exceeds the time in which a server without a quorum says so.
	defaultInactivityTimeout = 5 * time.Second
	singleAttemptTimeout     = 3 * time.Second
	maxErrorBytes            = 64 << 10
)

// ErrUnavailable reports that no server answered within Client.Timeout.
var ErrUnavailable = errors.New("no server could answer")

// Client is safe for concurrent use.
type Client struct {
	// Timeout is how long a request is repeated while no server answers it.
	Timeout time.Duration

	givenServers      []string
	scheme            string
	security          transport.Security
	transport         http.RoundTripper
	inactivityTimeout time.Duration
	// servers points to an immutable slice, in the order of preference.
	servers atomic.Pointer[[]string]
	// lastServer is the server that answered last.
	lastServer atomic.Pointer[string]
	// follower is nil without FollowServers.
	follower *serverFollower

	upgradeNotice sync.Once
}

// New returns a client for one or more HOST:PORT addresses.
func New(servers []string, security transport.Security) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("at least one server address is required")
	}
	client := &Client{
		Timeout: DefaultTimeout, givenServers: servers, security: security, inactivityTimeout: defaultInactivityTimeout,
	}
	client.servers.Store(&servers)
	client.lastServer.Store(&servers[0])
	var err error
	client.scheme, client.transport, err = newTransport(servers, security)
	return client, err
}

// GetURL returns the base URL of the server that answered last, or else of the first.
func (client *Client) GetURL() string { return client.FormatURL(*client.lastServer.Load()) }

// FormatURL returns the base URL of the server at address.
func (client *Client) FormatURL(address string) string { return client.scheme + "://" + address }

func (client *Client) getServers() []string { return *client.servers.Load() }

// listAttempts returns every server once, beginning with the first of preferred that is one.
func (client *Client) listAttempts(preferred ...string) []string {
	servers := client.getServers()
	for _, server := range preferred {
		if index := slices.Index(servers, server); index >= 0 {
			return slices.Concat([]string{server}, servers[:index], servers[index+1:])
		}
	}
	return slices.Clone(servers)
}

// HasCode reports whether err is a server's refusal with the given code.
func HasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == code
}

type request struct {
	method, path string
	// writeBody, unless nil, is called once for each attempt.
	writeBody func(io.Writer) error
	// readBody consumes a response with status 200 or 204. It may change writeBody for later attempts.
	readBody       func(io.Reader) error
	responseHeader http.Header
	// acceptsCompression asks for Zstandard, except on loopback, where it costs more time than it saves.
	acceptsCompression bool
	// firstServer, unless "", is asked before the server that answered last.
	firstServer string
	// hasAdvanced is set by readBody, an interim response or an upgrading server, to restart the timeout.
	hasAdvanced bool
	// maxRestartCount, unless 0, bounds those restarts, for a request whose attempts cannot build on each other.
	maxRestartCount int
	// control is set for a request that changes a run.
	control *control
}

// permanentError is a failure that another attempt cannot avoid.
type permanentError struct{ error }

func (client *Client) sendRequest(ctx context.Context, request *request) error {
	if client.follower != nil {
		client.follower.waitForClusterID(ctx) // The same answers show which servers are removed.
	}
	deadline, inactivityTimeout := time.Now().Add(client.Timeout), client.inactivityTimeout
	backoff, failures := routing.NewRequestBackoff(), map[string]error{}
	// attempted has the servers of the current round. The list is read anew for each attempt, since a stream may
	// outlast every server that was known at its start.
	var attempted []string
	listRemaining := func() []string {
		return slices.DeleteFunc(client.listAttempts(request.firstServer, *client.lastServer.Load()),
			func(server string) bool { return slices.Contains(attempted, server) })
	}
	for remaining, restartCount := listRemaining(), 0; ; {
		server := remaining[0]
		// Each server gets one attempt even after the deadline, so attempts stop growing at client.Timeout.
		attemptTimeout := min(inactivityTimeout, max(client.inactivityTimeout, client.Timeout))
		err := client.sendConditionalAttempt(ctx, server, request, attemptTimeout)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		refusal, isRefusal := errors.AsType[*api.Error](err)
		if err == nil || isRefusal && refusal.Code != api.CodeUnavailable && refusal.Code != api.CodeVersionConflict {
			client.lastServer.Store(&server)
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		failures[server], attempted = err, append(attempted, server)
		if errors.Is(err, inactivity.ErrTimeout) {
			inactivityTimeout += client.inactivityTimeout // the request may just be slow
		}
		if request.hasAdvanced && restartCount < cmp.Or(request.maxRestartCount, math.MaxInt) {
			restartCount++
			deadline, request.hasAdvanced = time.Now().Add(client.Timeout), false
		}
		if err := client.checkFailures(failures, deadline); err != nil {
			return err
		}
		remaining = listRemaining()
		if len(remaining) == 0 {
			backoff.Wait(ctx)
			attempted = nil
			remaining = listRemaining()
		}
	}
}

// checkFailures returns the error with which a request gives up, which is never before each server has failed.
func (client *Client) checkFailures(failuresByServer map[string]error, deadline time.Time) error {
	var failures []error
	for _, server := range client.getServers() {
		if failuresByServer[server] == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("  %s: %w", server, failuresByServer[server]))
	}
	if err := checkTLSFailures(failures); err != nil || !time.Now().After(deadline) {
		return err
	}
	return fmt.Errorf("%w within %v:\n%w", ErrUnavailable, client.Timeout, errors.Join(failures...))
}

func (client *Client) sendAttempt(
	ctx context.Context, server string, request *request, inactivityTimeout time.Duration,
) error {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, inactivityTimeout)
	defer cancel()
	var hasInterimResponse atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		hasInterimResponse.Store(true)
		timer.Reset()
		return nil
	}})

	httpRequest, err := http.NewRequestWithContext(ctx, request.method, client.scheme+"://"+server+request.path, nil)
	if err != nil {
		return permanentError{err}
	}
	httpRequest.Header.Set(api.VersionHeader, api.Version)
	if group, _ := ctx.Value(groupKey{}).(string); group != "" {
		httpRequest.Header.Set(api.GroupHeader, group)
	}
	httpRequest.Header.Set("Prefer", "processing") // asks for the interim responses
	if authorization := client.security.GetAuthorization(); authorization != "" {
		httpRequest.Header.Set("Authorization", authorization)
	}
	if client.follower != nil && !strings.HasPrefix(request.path, serverListPath) {
		httpRequest.Header.Set(transport.ClusterKey, transport.FormatClusterID(client.follower.waitForClusterID(ctx)))
	}
	if request.acceptsCompression && !transport.IsLoopback(server) {
		httpRequest.Header.Set("Accept-Encoding", "zstd")
	}
	if writeBody := request.writeBody; writeBody != nil {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() { writer.CloseWithError(writeBody(timedWriter{writer, timer})) }()
		httpRequest.Body = reader
	}
	response, err := client.transport.RoundTrip(httpRequest)
	request.hasAdvanced = hasInterimResponse.Load()
	if client.scheme == "http" && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		return fmt.Errorf("%w (if the server uses TLS, pass --tls-ca)", err)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	request.responseHeader = response.Header
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return request.readBody(timedReader{response.Body, timer})
	}
	if response.StatusCode == http.StatusServiceUnavailable && response.Header.Get(api.UpgradingHeader) != "" {
		request.hasAdvanced = true
		client.upgradeNotice.Do(func() { slog.Info("waiting while the servers upgrade an earlier release's data") })
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // a partial body fails to parse
	var failure api.ErrorResponse
	if json.Unmarshal(body, &failure) != nil || failure.Error == nil {
		return fmt.Errorf("unexpected response with status %d: %.200q", response.StatusCode, body)
	}
	return failure.Error
}

func requestJSON[Response any](ctx context.Context, client *Client, request request) (response *Response, err error) {
	request.readBody = func(body io.Reader) error {
		response = new(Response)
		return json.UnmarshalRead(body, response)
	}
	if err := client.sendRequest(ctx, &request); err != nil {
		return nil, err
	}
	return response, nil
}

// fetchOnce returns the response of one server to a GET request, or nil.
func fetchOnce[Response any](ctx context.Context, client *Client, server, path string) *Response {
	response := new(Response)
	readBody := func(body io.Reader) error { return json.UnmarshalRead(body, response) }
	if client.sendAttempt(ctx, server, &request{path: path, readBody: readBody}, singleAttemptTimeout) != nil {
		return nil
	}
	return response
}

// GetBody returns the whole response to a GET request for path, such as /metrics.
func (client *Client) GetBody(ctx context.Context, path string) (content []byte, err error) {
	err = client.sendRequest(ctx, &request{path: path, readBody: func(body io.Reader) (err error) {
		content, err = io.ReadAll(body)
		return err
	}})
	return content, err
}

// buildRunPath takes query parameters as alternating names and values.
func buildRunPath(run api.RunReference, suffix string, parameters ...any) string {
	query := url.Values{"uid": {run.UID}}
	for index := 0; index < len(parameters); index += 2 {
		query.Set(fmt.Sprint(parameters[index]), fmt.Sprint(parameters[index+1]))
	}
	return "/v1/runs/" + url.PathEscape(run.ID) + suffix + "?" + query.Encode()
}
