package objectstore

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// requestTimeout includes the library's retries, and grows with an upload's size at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 256 << 10
	// downloadTimeout is for a response's body, whose size is not known in advance.
	downloadTimeout = 5 * time.Minute
	// maxPageLength is S3's limit for one list or delete request.
	maxPageLength = 1000
)

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

// openBucket uses static credentials and a fixed region, so the client asks no other host for either.
func openBucket(config Config, endpoint *url.URL) (Store, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(config.Location, bucketScheme), "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("location=%q: %w", config.Location, err)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.ResponseHeaderTimeout = nil, requestTimeout
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""), Region: config.Region, Secure: isSecure, Transport: transport, MaxRetries: 4,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint=%q: %w", config.Endpoint, err)
	}
	client.SetS3EnableDualstack(false)
	return &bucketStore{client, bucket, strings.Trim(prefix, "/")}, nil
}

func (b *bucketStore) getKey(name string) string { return path.Join(b.prefix, name) }

func (b *bucketStore) describeError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	var response minio.ErrorResponse
	errors.As(err, &response)
	switch status := response.StatusCode; {
	case response.Code == minio.NoSuchKey:
		err = ErrNotFound
	case errors.As(err, new(*tls.CertificateVerificationError)):
	case status < http.StatusMultipleChoices, status >= http.StatusInternalServerError, status == http.StatusTooManyRequests, response.Code == "RequestTimeout":
		err = transientError{err}
	}
	return fmt.Errorf("%s %s%s/%s: %w", operation, bucketScheme, b.bucket, b.getKey(name), err)
}

func (*bucketStore) CreateRoot(context.Context, string) error { return nil }

func (b *bucketStore) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(data)/minBytesPerSecond)*time.Second)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.bucket, b.getKey(name), bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true})
	return b.describeError("put", name, err)
}

func (b *bucketStore) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, b.describeError("get", name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.describeError("get", name, err)
}

// List does not rely on the server's order: rclone lists by modification time, and S3's directory buckets in none.
func (b *bucketStore) List(ctx context.Context, directory, startAfter string) (names []string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	options := minio.ListObjectsOptions{Prefix: b.getKey(directory) + "/", MaxKeys: maxPageLength}
	if len(startAfter) > 1 {
		// For the key of an object, rclone would omit the greater keys that are older.
		options.StartAfter = options.Prefix + startAfter[:len(startAfter)-1]
	}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, b.describeError("list", directory, object.Err)
		}
		timeout.Reset(requestTimeout)
		if name := strings.TrimPrefix(object.Key, options.Prefix); name > startAfter && !strings.HasSuffix(name, "/") {
			names = append(names, name)
		}
	}
	// The iterator ends without an error when its context does.
	if err := context.Cause(ctx); err != nil {
		return nil, b.describeError("list", directory, err)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (b *bucketStore) Delete(ctx context.Context, names []string) error {
	for page := range slices.Chunk(names, maxPageLength) {
		if err := b.deletePage(ctx, page); err != nil {
			return b.describeError("delete", page[0], err)
		}
	}
	return nil
}

func (b *bucketStore) deletePage(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	objects := make([]minio.ObjectInfo, len(names))
	for index, name := range names {
		objects[index].Key = b.getKey(name)
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}
