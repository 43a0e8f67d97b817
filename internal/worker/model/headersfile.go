package model

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"

	"outstep/internal/watchedfile"
)

// headersFileVariable names a file in the format of headersVariable, for credentials that expire.
const headersFileVariable = "OUTSTEP_MODEL_HEADERS_FILE"

// headersFile gives a new pointer after each change.
type headersFile = watchedfile.Value[*http.Header]

// headersFiles lets all runs of a process share the polling of a file, and its last valid content.
var headersFiles = struct {
	sync.Mutex
	byPath map[string]*headersFile
}{byPath: map[string]*headersFile{}}

// loadHeadersFile returns nil if headersFileVariable is not set.
func loadHeadersFile(getEnvironment func(string) string) (*headersFile, error) {
	path := getEnvironment(headersFileVariable)
	if path == "" {
		return nil, nil
	}
	headersFiles.Lock()
	defer headersFiles.Unlock()
	if headersFiles.byPath[path] == nil {
		file, err := watchedfile.Load(parseHeadersFile, path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", headersFileVariable, err)
		}
		headersFiles.byPath[path] = file
	}
	return headersFiles.byPath[path], nil
}

// parseHeadersFile refuses an empty file, which is what a shell leaves while the command that fills it runs.
func parseHeadersFile(contents ...[]byte) (*http.Header, error) {
	header, err := parseHeaders("the file", string(contents[0]))
	if err == nil && len(header) == 0 {
		err = errors.New("the file has no header")
	}
	return &header, err
}

// loadHeaders returns the headers of both variables. Those of the file replace others of the same name.
func loadHeaders(getEnvironment func(string) string) (http.Header, error) {
	header, err := parseHeaders(headersVariable, getEnvironment(headersVariable))
	if err != nil {
		return nil, err
	}
	file, err := loadHeadersFile(getEnvironment)
	if file != nil {
		maps.Copy(header, *file.Get())
	}
	return header, err
}
