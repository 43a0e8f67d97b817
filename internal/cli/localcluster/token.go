package localcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

// tokenPattern matches a complete token file: the result of rand.Text, and a newline.
var tokenPattern = regexp.MustCompile(`^[A-Z2-7]{26,}\n$`)

// lockToken returns the directory's token, which it generates if necessary, and marks it as in use.
func (directory *directory) lockToken() (token string, err error) {
	path := filepath.Join(directory.path, tokenName)
	if isPrivateFile(path) {
		content, _ := os.ReadFile(path) // an unreadable token is replaced
		token = parseToken(string(content))
	}
	if token == "" {
		token = rand.Text()
		if err := writeToken(path, token); err != nil {
			return "", err
		}
	}
	directory.tokenLock, err = lockFile(path, syscall.LOCK_EX)
	return token, err
}

// parseToken returns "" if content is incomplete.
func parseToken(content string) string {
	return strings.TrimSpace(tokenPattern.FindString(content))
}

// isPrivateFile reports whether no other user can have chosen or read the content. A copy may have lost its mode.
func isPrivateFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode() == 0o600 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

// writeToken creates a new file, since an existing one would keep its mode, its owner and its open descriptors.
func writeToken(path, token string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, token)
	return cmp.Or(err, file.Close())
}
