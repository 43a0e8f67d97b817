// Package objectstore stores whole objects in a directory or an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
)

// Bucket is safe for concurrent use. A key is a relative path with slashes.
type Bucket interface {
	// PutObject is atomic and durable.
	PutObject(ctx context.Context, key string, content []byte) error
	// GetObject returns an error that wraps fs.ErrNotExist if there is no such object.
	GetObject(ctx context.Context, key string) ([]byte, error)
	// ListNames returns the first maxCount objects and directories directly under directory, in ascending order.
	ListNames(ctx context.Context, directory string, maxCount int) ([]string, error)
	// DeleteTree removes the object with key, and all objects under that directory. Neither need exist.
	DeleteTree(ctx context.Context, key string) error
}

// Open checks only the URL, which is file:///PATH or s3://BUCKET/PREFIX.
func Open(address string) (Bucket, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, err
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("the URL must have no credentials, query or fragment; " +
			"set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL instead")
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path):
		return directory(parsed.Path), nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openS3(parsed.Host, parsed.Path)
	}
	return nil, fmt.Errorf("expected file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX, got %.200q", address)
}
