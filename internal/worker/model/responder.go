package model

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// maxSourceNameBytes bounds a service version or a model name in a run's catalog entry.
const maxSourceNameBytes = 128

// ShortenSourceName returns valid UTF-8 of at most maxSourceNameBytes. Different names have different results.
func ShortenSourceName(name string) string {
	if len(name) <= maxSourceNameBytes && strings.ToValidUTF8(name, "") == name {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	suffix := fmt.Sprintf("...%x", digest[:8])
	return strings.ToValidUTF8(name[:min(len(name), maxSourceNameBytes-len(suffix))], "") + suffix
}

func (target *endpoint) readServiceVersion(header http.Header) string {
	values := header["Outstep-Service-Version"]
	if len(values) == 0 {
		return ""
	}
	return ShortenSourceName(string(target.redactKeys([]byte(strings.Join(values, ", ")))))
}

const fallbackCountHeader, modelGroupHeader = "X-Litellm-Attempted-Fallbacks", "X-Litellm-Model-Group"

// declareLateFallback corrects the header of a stream that has changed to laterModel, unless that is "". LiteLLM falls
// back even after it has sent the header, and its versions with X-Litellm-Model-Name name one group in all other cases.
func declareLateFallback(header http.Header, laterModel string) {
	if laterModel != "" && header.Get("X-Litellm-Model-Name") != "" {
		header.Set(fallbackCountHeader, "1")
		header.Set(modelGroupHeader, laterModel)
	}
}

// readFallback returns the model group that has answered after a fallback of LiteLLM, or "". No name in a body tells a
// fallback from an alias, such as a dated snapshot of the requested model.
func (target *endpoint) readFallback(header http.Header) string {
	if count, _ := strconv.Atoi(header.Get(fallbackCountHeader)); count <= 0 {
		return ""
	}
	return string(target.redactKeys([]byte(header.Get(modelGroupHeader))))
}
