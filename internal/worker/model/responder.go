package model

import (
	"crypto/sha256"
	"fmt"
	"net/http"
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
