package model

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"outstep/internal/pb"
	"outstep/internal/worker/model/openai"
)

// endpoint is one URL of a model service, with the credentials of one moment. A call uses one endpoint throughout, so
// it redacts the secrets that it has sent.
type endpoint struct {
	credentials
	// servesCompletions is true for kind openai.
	servesCompletions bool
	*endpointState
}

// endpointState outlives a change of the credentials.
type endpointState struct {
	// hasPermanentError is set while the latest attempt to connect failed for a reason that no retry removes.
	hasPermanentError atomic.Bool
	urlIndex          int
	// contextsByAddress maps an Attempt.ModelAddress to its *openai.ContextWindows.
	contextsByAddress sync.Map
	// resetLimiter keeps a network that often loses connections from causing as many probes.
	resetLimiter rate.Sometimes
}

func (state *endpointState) getContexts(modelAddress string) *openai.ContextWindows {
	contexts, _ := state.contextsByAddress.LoadOrStore(modelAddress, &openai.ContextWindows{URLIndex: state.urlIndex})
	return contexts.(*openai.ContextWindows)
}

// endpointList provides the endpoints of a run. It is safe for concurrent use.
type endpointList struct {
	model   *pb.Model
	options Options
	// states has an entry for each URL of model.
	states []*endpointState
	// headersFile is nil unless headersFileVariable is set.
	headersFile *headersFile
	current     atomic.Pointer[resolvedEndpoints]
}

type resolvedEndpoints struct {
	// fileHeader is the content of headersFile, which the endpoints have unless it has changed again meanwhile.
	fileHeader *http.Header
	endpoints  []endpoint
}

func newEndpointList(model *pb.Model, options Options) (*endpointList, error) {
	file, err := loadHeadersFile(options.GetEnvironment)
	if err != nil {
		return nil, err
	}
	list := &endpointList{model: model, options: options, headersFile: file}
	for index := range model.GetUrls() {
		state := &endpointState{urlIndex: index, resetLimiter: rate.Sometimes{Interval: time.Minute}}
		list.states = append(list.states, state)
	}
	if _, err := list.resolveEndpoints(); err != nil {
		return nil, err
	}
	if len(list.states) == 0 {
		return nil, errors.New("model.url is not set")
	}
	return list, nil
}

// getEndpoint takes an index modulo the number of URLs.
func (list *endpointList) getEndpoint(index int) *endpoint {
	// Only the values of headers can have changed since newEndpointList, and a file has at least one.
	endpoints, _ := list.resolveEndpoints()
	return &endpoints[uint(index)%uint(len(endpoints))]
}

func (list *endpointList) resolveEndpoints() ([]endpoint, error) {
	var fileHeader *http.Header
	if list.headersFile != nil {
		fileHeader = list.headersFile.Get()
	}
	current := list.current.Load()
	if current != nil && current.fileHeader == fileHeader {
		return current.endpoints, nil
	}
	resolved, err := resolveCredentials(list.model, list.options)
	if err != nil {
		if current != nil {
			return current.endpoints, err
		}
		return nil, err
	}
	endpoints := make([]endpoint, len(resolved))
	for index, entry := range resolved {
		isOpenAI := list.model.GetKind() == pb.ModelKind_MODEL_KIND_OPENAI
		if isOpenAI {
			entry.url = getCompletionURL(entry.url)
		}
		endpoints[index] = endpoint{entry, isOpenAI, list.states[index]}
	}
	list.current.Store(&resolvedEndpoints{fileHeader, endpoints})
	return endpoints, nil
}
