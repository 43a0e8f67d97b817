package model

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"outstep/internal/pb"
	"outstep/internal/rpc/transport"
	"outstep/internal/world/settings"
)

// Whoever submits a run chooses its URLs, and whoever starts a worker owns its
// credentials. So each credential is configured together with the URLs that may receive it.
const (
	// urlVariable lists complete URLs, which may have credentials, and which receive headersVariable.
	// An entry NAME=URL replaces the model URL worker://NAME, and all of it is secret.
	urlVariable     = "OUTSTEP_MODEL_URL"
	headersVariable = "OUTSTEP_MODEL_HEADERS"
	// baseURLVariable lists the URLs that receive apiKeyVariable in runs of kind openai.
	baseURLVariable = "OPENAI_BASE_URL"
	apiKeyVariable  = "OPENAI_API_KEY"
)

// reservedHeaders are set by the caller or by the HTTP transport.
var reservedHeaders = []string{
	"Accept-Encoding", "Connection", "Content-Encoding", "Content-Length", "Content-Type", "Host", "Idempotency-Key",
	"Transfer-Encoding",
}

// HasCredentials reports whether a process with this environment would send a credential to some URL.
func HasCredentials(getEnvironment func(name string) string) bool {
	configured, err := loadCredentials(getEnvironment, pb.ModelKind_MODEL_KIND_OPENAI)
	return err != nil || slices.ContainsFunc(configured, credentials.hasSecret)
}

// MoveCredentialsToEnvironment replaces the credentials in the URLs of model with placeholders,
// and sets the variable from which this process and its children restore them.
func MoveCredentialsToEnvironment(model *pb.Model) error {
	err := settings.CheckNoCredentials(model)
	// Adding to a configured list would let a scenario direct headersVariable to any URL.
	if err == nil || os.Getenv(urlVariable)+os.Getenv(headersVariable)+os.Getenv(headersFileVariable) != "" {
		return err
	}
	list := strings.Join(model.GetUrls(), ",")
	settings.RedactModel(model)
	return os.Setenv(urlVariable, list)
}

// credentials holds a URL and everything that authorizes requests to it.
type credentials struct {
	// url has no user information: header holds that as basic authentication.
	url    *url.URL
	header http.Header
	// name is all that messages may say of url: worker://NAME if isNamed, or else the scheme and host.
	name    string
	isNamed bool
	// secrets are redacted from messages, in case the service echoes them.
	secrets []*regexp.Regexp
	// keys are the secrets that are redacted from successful responses too.
	keys []*regexp.Regexp
	// ambiguousTokens are the secrets that make a successful response invalid.
	ambiguousTokens []ambiguousToken
}

func newCredentials(address *url.URL, header http.Header) credentials {
	created := credentials{url: new(*address), header: header.Clone()}
	// The proxy settings exempt localhost only in lower case.
	created.url.User, created.url.Host = nil, strings.ToLower(address.Host)
	created.name = created.url.Scheme + "://" + created.url.Host
	for name, values := range header {
		for _, value := range values {
			created.addHeaderSecrets(name, value)
		}
	}
	ordinary := strings.Split(settings.RemoveCredentials(address).RawQuery, "&")
	for parameter := range strings.SplitSeq(address.RawQuery, "&") {
		if !slices.Contains(ordinary, parameter) {
			created.addQuerySecret(parameter)
		}
	}
	if user := address.User; user != nil && header.Get("Authorization") == "" {
		created.header.Set("Authorization", "Basic "+created.addUserSecrets(user))
	}
	// A call reports an invalid proxy setting.
	if proxy, _ := httpTransport.Proxy(&http.Request{URL: created.url}); proxy != nil && proxy.User != nil {
		created.addUserSecrets(proxy.User)
	}
	return created
}

func (credentials credentials) hasSecret() bool {
	return credentials.isNamed || len(credentials.header) > 0 || settings.NeedsCredentials(credentials.url)
}

// loadCredentials returns the credentials that the environment holds for runs of this kind.
func loadCredentials(getEnvironment func(string) string, kind pb.ModelKind) ([]credentials, error) {
	header, headerError := loadHeaders(getEnvironment)
	addresses, addressError := parseURLList(urlVariable, getEnvironment(urlVariable))
	if err := cmp.Or(headerError, addressError); err != nil {
		return nil, err
	}
	if len(header) > 0 && len(addresses) == 0 {
		return nil, fmt.Errorf("%s or %s is set, but %s lists no URL to send it to",
			headersVariable, headersFileVariable, urlVariable)
	}
	var baseURLs []listedURL
	apiKey := strings.TrimSpace(getEnvironment(apiKeyVariable))
	if apiKey != "" && kind == pb.ModelKind_MODEL_KIND_OPENAI {
		if !httpguts.ValidHeaderFieldValue(apiKey) {
			return nil, fmt.Errorf("%s contains a control character", apiKeyVariable)
		}
		baseURLs, addressError = parseURLList(baseURLVariable, getEnvironment(baseURLVariable))
		if addressError != nil {
			return nil, addressError
		}
	}
	var loaded []credentials
	for index, address := range slices.Concat(addresses, baseURLs) {
		isSame, combined := matchEndpoint(address.URL), header.Clone()
		if index >= len(addresses) {
			if slices.ContainsFunc(addresses, isSame) {
				continue
			}
			clear(combined)
		}
		if slices.ContainsFunc(baseURLs, isSame) && combined.Get("Authorization") == "" {
			combined.Set("Authorization", "Bearer "+apiKey)
		}
		entry := newCredentials(address.URL, combined)
		if address.name != "" {
			entry.setName(address.name)
		}
		loaded = append(loaded, entry)
	}
	return loaded, nil
}

// listedURL is an entry of a variable. Its name may be empty.
type listedURL struct {
	*url.URL
	name string
}

var listedURLPattern = regexp.MustCompile(`(?s)^(?:([\w-]+)=)?(.*)$`)

// parseURLList splits list at each comma that precedes a scheme, so a URL may contain commas.
func parseURLList(variable, list string) (addresses []listedURL, err error) {
	var texts []string
	for field := range strings.SplitSeq(list, ",") {
		if last := len(texts) - 1; last >= 0 && !strings.Contains(field, "://") {
			texts[last] += "," + field
		} else if strings.TrimSpace(field) != "" {
			texts = append(texts, field)
		}
	}
	for index, text := range texts {
		match := listedURLPattern.FindStringSubmatch(strings.Trim(text, ", \t\r\n"))
		address, err := settings.ParseHTTPURL(match[2])
		if err != nil {
			return nil, fmt.Errorf("URL %d of %s %w", index+1, variable, err)
		}
		addresses = append(addresses, listedURL{address, match[1]})
	}
	return addresses, nil
}

// parseHeaders reads one header per line. Its errors quote no value.
func parseHeaders(source, text string) (http.Header, error) {
	header := http.Header{}
	for index, line := range strings.Split(text, "\n") {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		name, value = http.CanonicalHeaderKey(name), strings.TrimSpace(value)
		switch {
		case name == "" && value == "":
		case value == "" || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value):
			return nil, fmt.Errorf("line %d of %s must have the form NAME: VALUE", index+1, source)
		case slices.Contains(reservedHeaders, name) || strings.HasPrefix(name, "Outstep-"):
			return nil, fmt.Errorf("line %d of %s sets the reserved header %s", index+1, source, name)
		default:
			header.Add(name, value)
		}
	}
	return header, nil
}

// matchEndpoint returns a predicate for the URLs that equal address apart from credentials and a final slash.
func matchEndpoint(address *url.URL) func(listedURL) bool {
	identity := settings.FormatEndpointIdentity(address)
	return func(other listedURL) bool { return settings.FormatEndpointIdentity(other.URL) == identity }
}

// resolveCredentials returns the credentials for each URL of model. If the environment has
// several entries for one endpoint, the nth URL of model with that endpoint gets the nth entry.
func resolveCredentials(model *pb.Model, options Options) ([]credentials, error) {
	configured, err := loadCredentials(options.GetEnvironment, model.GetKind())
	if err != nil {
		return nil, err
	}
	entriesByEndpoint, useCounts := map[string][]credentials{}, map[string]int{}
	for _, entry := range configured {
		identity := settings.FormatEndpointIdentity(entry.url)
		if entry.isNamed {
			identity = entry.name
		}
		entriesByEndpoint[identity] = append(entriesByEndpoint[identity], entry)
	}
	resolved := make([]credentials, len(model.GetUrls()))
	for index, text := range model.GetUrls() {
		address, err := settings.ParseModelURL(text)
		if err != nil {
			return nil, fmt.Errorf("model URL %d %w", index+1, err)
		}
		identity := settings.FormatEndpointIdentity(address)
		name, isNamed := settings.ParseWorkerURL(text)
		if isNamed {
			identity = text
		}
		switch entries := entriesByEndpoint[identity]; {
		case len(entries) > 0:
			entry := entries[useCounts[identity]%len(entries)]
			if !isNamed {
				entry.url = new(*entry.url)
				entry.url.Path, entry.url.RawPath = address.Path, address.RawPath // with the run's final slash, if any
			}
			resolved[index] = entry
			useCounts[identity]++
		case isNamed:
			return nil, fmt.Errorf("model URL %s is undefined: list %s=URL in %s of each worker",
				text, name, urlVariable)
		case settings.NeedsCredentials(address):
			return nil, fmt.Errorf("model URL %d needs credentials: list the complete URL in %s of each worker (%s)",
				index+1, urlVariable, settings.RedactURL(text))
		default:
			resolved[index] = newCredentials(address, http.Header{})
		}
		entry := resolved[index]
		isExposed := entry.url.Scheme == "http" && !transport.IsLoopback(entry.url.Host)
		if isExposed && entry.hasSecret() && !options.AllowPlaintext {
			return nil, fmt.Errorf("refusing to send model credentials to %s unencrypted: "+
				"use https, or pass --allow-plaintext on a trusted network", entry.name)
		}
	}
	return resolved, nil
}
