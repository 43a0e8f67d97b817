package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// requestTimeout lets an object of 8 MiB pass at 1 Mbit/s.
	requestTimeout  = 90 * time.Second
	maxAttemptCount = 3
	maxListPageSize = 1000
)

type s3Bucket struct {
	client       *minio.Client
	name, prefix string
}

// openS3 takes its endpoint, region and credentials from the variables and files of the AWS tools.
func openS3(name, prefix string) (Bucket, error) {
	endpoint, err := url.Parse(
		cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST:PORT")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		MaxRetries: maxAttemptCount,
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
	})
	return s3Bucket{client, name, strings.Trim(prefix, "/")}, err
}

func (bucket s3Bucket) PutObject(ctx context.Context, key string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := bucket.client.PutObject(ctx, bucket.name, path.Join(bucket.prefix, key), bytes.NewReader(content),
		int64(len(content)), minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return err
}

func (bucket s3Bucket) GetObject(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: bucket.client}.GetObject(ctx, bucket.name, path.Join(bucket.prefix, key),
		minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%w in bucket %s", fs.ErrNotExist, bucket.name)
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (bucket s3Bucket) ListNames(ctx context.Context, directory string, maxCount int) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	prefix := path.Join(bucket.prefix, directory) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix, MaxKeys: min(maxCount, maxListPageSize)}
	for object := range bucket.client.ListObjectsIter(ctx, bucket.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if name := strings.Trim(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			names = append(names, name)
		}
		if len(names) == maxCount {
			return names, nil
		}
	}
	return names, ctx.Err() // The iterator may end without an error.
}

func (bucket s3Bucket) DeleteTree(ctx context.Context, key string) error {
	key = path.Join(bucket.prefix, key)
	for isEmpty := false; !isEmpty; {
		objects, err := bucket.listPage(ctx, key+"/")
		isEmpty = len(objects) == 0
		if err == nil {
			err = bucket.deleteObjects(ctx, append(objects, minio.ObjectInfo{Key: key}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listPage returns fewer than maxListPageSize of the objects whose keys begin with prefix.
func (bucket s3Bucket) listPage(ctx context.Context, prefix string) (objects []minio.ObjectInfo, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true}
	for object := range bucket.client.ListObjectsIter(ctx, bucket.name, options) {
		if objects = append(objects, minio.ObjectInfo{Key: object.Key}); object.Err != nil ||
			len(objects) == maxListPageSize-1 {
			return objects, object.Err
		}
	}
	return objects, ctx.Err()
}

func (bucket s3Bucket) deleteObjects(ctx context.Context, objects []minio.ObjectInfo) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, err := bucket.client.RemoveObjectsWithIter(ctx, bucket.name, slices.Values(objects),
		minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return result.Err
		}
	}
	return ctx.Err()
}
