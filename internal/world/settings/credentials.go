package settings

import (
	"net/url"
	"regexp"
	"strings"

	"outstep/internal/pb"
)

const (
	// credentialPlaceholder replaces a credential in a saved URL. It tells a worker that the URL is incomplete.
	credentialPlaceholder = "REDACTED"
	// minKeyBytes is the length from which a query value counts as a credential under any name.
	// Generated keys are longer, and API versions such as 2024-08-01-preview are shorter.
	minKeyBytes = 20
)

var (
	credentialNamePattern = regexp.MustCompile(
		`(?i)key|token([^s]|$)|secret|pass|pwd|auth|credential|signature|session|cookie|bearer|jwt|^(sig|code|pw|k)$`)
	// ordinaryNamePattern matches query parameters that are no credentials, despite a similar name or a long value.
	ordinaryNamePattern = regexp.MustCompile(
		`(?i)^(model|deployment|engine|(api.?)?version|author|keyword|passenger)(s|.?id|.?name)?$`)
)

// embeddedKeyPattern matches a long value in a host or path that has the prefix of a provider's keys, or that follows a
// name for one. Any other generated value may be the id of an ordinary endpoint.
var embeddedKeyPattern = regexp.MustCompile(`(?:^|[/.;])(?:sk[-_]|hf_|gsk_|xai-|nvapi-|pplx-|r8_|gh[ops]_|AIza|eyJ|` +
	`(?i:(?:api.?|access.?|auth.?)?(?:key|token|secret)[/=:]))[\w-]*[A-Za-z0-9]{20}`)

// HasEmbeddedKey reports whether the host or path of a model URL evidently contains a key.
func HasEmbeddedKey(address string) bool {
	parsed, err := url.Parse(address)
	return err == nil && embeddedKeyPattern.MatchString(parsed.Host+parsed.Path)
}

// workerURLPattern matches a model URL that is only a name, for which each worker has the real URL.
var workerURLPattern = regexp.MustCompile(`^worker://([\w-]{1,64})$`)

// ParseWorkerURL returns NAME if address has the form worker://NAME.
func ParseWorkerURL(address string) (name string, ok bool) {
	match := workerURLPattern.FindStringSubmatch(address)
	if match == nil {
		return "", false
	}
	return match[1], true
}

// IsCredentialName reports whether a query parameter or header of this name usually holds a credential.
func IsCredentialName(name string) bool { return credentialNamePattern.MatchString(name) }

// RemoveCredentials returns a copy of address without its user information, its
// fragment and the query parameters that may be credentials.
func RemoveCredentials(address *url.URL) *url.URL { return replaceCredentials(address, "") }

// FormatEndpointIdentity is equal for URLs that differ only in credentials, a final slash or the case of the host.
func FormatEndpointIdentity(address *url.URL) string {
	return address.Scheme + "://" + strings.ToLower(address.Host) + strings.TrimSuffix(address.EscapedPath(), "/") +
		"?" + RemoveCredentials(address).RawQuery
}

// replaceCredentials returns a copy of address with placeholder for each credential. An empty one removes them.
func replaceCredentials(address *url.URL, placeholder string) *url.URL {
	replaced := *address
	replaced.User, replaced.Fragment = nil, ""
	if address.User != nil && placeholder != "" {
		replaced.User = url.User(placeholder)
	}
	// url.Values would reorder and respell the other parameters.
	var parameters []string
	for parameter := range strings.SplitSeq(address.RawQuery, "&") {
		name, value, hasName := strings.Cut(parameter, "=")
		if !hasName {
			name, value = "", parameter
		}
		// Some servers also separate parameters with ';'.
		for _, next := range strings.Split(parameter, ";")[1:] {
			if nextName, _, _ := strings.Cut(next, "="); IsCredentialName(nextName) || len(next) >= minKeyBytes {
				name = "key"
			}
		}
		switch {
		case value != credentialPlaceholder && ordinaryNamePattern.MatchString(name),
			!IsCredentialName(name) && len(value) < minKeyBytes && value != credentialPlaceholder:
			parameters = append(parameters, parameter)
		case placeholder != "":
			parameters = append(parameters, strings.TrimSuffix(parameter, value)+placeholder)
		}
	}
	replaced.RawQuery = strings.Join(parameters, "&")
	return &replaced
}

// NeedsCredentials reports whether address has credentials or placeholders for them.
func NeedsCredentials(address *url.URL) bool {
	return !haveEqualCredentials(address, RemoveCredentials(address))
}

func haveEqualCredentials(first, second *url.URL) bool {
	return first.User.String() == second.User.String() && first.RawQuery == second.RawQuery
}

// RedactURL replaces the credentials in a valid model URL with a placeholder. It is idempotent.
func RedactURL(address string) string {
	parsed, err := url.Parse(address)
	if err != nil {
		return address
	}
	// A fragment is never sent, but would be saved.
	if redacted := replaceCredentials(parsed, credentialPlaceholder); !haveEqualCredentials(parsed, redacted) ||
		IsCredentialName(parsed.Fragment) || len(parsed.Fragment) >= minKeyBytes ||
		NeedsCredentials(&url.URL{RawQuery: parsed.Fragment}) {
		return redacted.String()
	}
	return address
}

// RedactModel applies RedactURL to the URLs of model, which may be nil.
func RedactModel(model *pb.Model) {
	for index, address := range model.GetUrls() {
		model.Urls[index] = RedactURL(address)
	}
}

// CheckNoCredentials returns a *KeyError if a URL of model has credentials, which servers must not save.
func CheckNoCredentials(model *pb.Model) error {
	for _, address := range model.GetUrls() {
		if redacted := RedactURL(address); redacted != address {
			return NewKeyError("model.url", "%.200q has credentials, which must stay on the workers: "+
				"remove them here, and list the complete URL in each worker's OUTSTEP_MODEL_URL", redacted)
		}
	}
	return nil
}
