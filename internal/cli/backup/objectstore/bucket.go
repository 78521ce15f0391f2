package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	maxConflictCount = 8
	conflictBackoff  = 25 * time.Millisecond
)

type bucketStore struct {
	client *minio.Core
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

// openBucket takes credentials from the environment only, so it contacts no host but that of location. For AWS and
// Google, that is the bucket's subdomain of the endpoint, and for AWS in the bucket's region.
func openBucket(location string, stallTimeout time.Duration) (Store, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	return openBucketWithTransport(location, newWholeResponseTransport(transport, stallTimeout))
}

func openBucketWithTransport(location string, transport http.RoundTripper) (Store, error) {
	address, err := url.Parse(location)
	if err != nil || address.Scheme != "https" && address.Scheme != "http" || address.User != nil || strings.Trim(address.Path, "/") == "" {
		return nil, errors.New("the repository's URL is invalid; expected https://HOST/BUCKET/PREFIX, without credentials")
	}
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, fmt.Errorf("repository %s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment", location)
	}
	client, err := minio.NewCore(address.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: address.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: listingChecker{transport},
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(address.Host, ".dualstack.")) // The library's default is true.
	bucket, prefix, _ := strings.Cut(strings.Trim(address.Path, "/")+"/", "/")
	return &bucketStore{client, bucket, prefix}, nil
}

// listingChecker refuses a proxy's page in place of a listing, which the library would take for an empty one.
type listingChecker struct{ http.RoundTripper }

func (c listingChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	if contentType := response.Header.Get("Content-Type"); !strings.Contains(contentType, "/xml") {
		return nil, errors.Join(fmt.Errorf("a listing has Content-Type %q; expected XML", contentType), response.Body.Close())
	}
	return response, nil
}

func (b *bucketStore) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("bucket %s, object %s%s: %w", b.bucket, b.prefix, name, err)
}

func (b *bucketStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	content := bytes.Join(pieces, nil)
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	for attemptCount := 1; ; attemptCount++ {
		_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
		// S3 asks for a retry when another request for the object interferes. The library makes none.
		isConflict := minio.ToErrorResponse(err).Code == "ConditionalRequestConflict"
		if !isConflict || attemptCount == maxConflictCount || !pace.Sleep(ctx, rand.N(conflictBackoff<<attemptCount)) {
			return b.convertError(name, err)
		}
	}
}

// readObject confirms an absence with a listing, because the library takes any 404, also a proxy's, for NoSuchKey.
func (b *bucketStore) readObject(ctx context.Context, name string, options minio.GetObjectOptions, read func(io.Reader) error) error {
	err := b.getObject(ctx, name, options, read)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listed, listErr := b.listPrefix(ctx, name)
	if listErr != nil || len(listed) == 0 || listed[0].Name != name {
		return cmp.Or(listErr, err)
	}
	if err = b.getObject(ctx, name, options, read); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("bucket %s lists object %s%s, but reading it gets status 404", b.bucket, b.prefix, name)
	}
	return err
}

func (b *bucketStore) getObject(ctx context.Context, name string, options minio.GetObjectOptions, read func(io.Reader) error) error {
	content, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	if err == nil {
		defer content.Close()
		err = read(content)
	}
	return b.convertError(name, err)
}

func (b *bucketStore) Read(ctx context.Context, name string) (content []byte, err error) {
	err = b.readObject(ctx, name, minio.GetObjectOptions{}, func(source io.Reader) (err error) {
		content, err = io.ReadAll(source)
		return err
	})
	return content, err
}

func (b *bucketStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(destination))-1); err != nil {
		return err
	}
	return b.readObject(ctx, name, options, func(source io.Reader) error {
		_, err := io.ReadFull(source, destination)
		return err
	})
}

func (b *bucketStore) List(ctx context.Context, directory string) ([]Object, error) {
	return b.listPrefix(ctx, directory+"/")
}

func (b *bucketStore) listPrefix(ctx context.Context, prefix string) (objects []Object, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, fmt.Errorf("list %s%s in bucket %s: %w", b.prefix, prefix, b.bucket, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") { // Some servers list directories.
			objects = append(objects, Object{strings.TrimPrefix(object.Key, b.prefix), object.Size})
		}
	}
	return objects, ctx.Err() // A canceled listing ends without an error.
}

func (b *bucketStore) Delete(ctx context.Context, name string) error {
	return b.convertError(name, b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}))
}
