package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const exampleURL = "s3://evidence/tapseal?endpoint=https://s3.example:9000&region=eu-west-1"

// maxObject bounds the memory that a server can make the office use. It is far above the size of any bundle.
const maxObject = 2 << 30

// A bucket is a Store under a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes a URL like exampleURL. It looks for credentials as AWS's tools do: in the environment, then in
// ~/.aws/credentials, and then in the machine's or the pod's role.
func openBucket(place, folder string) (Store, error) {
	u, err := url.Parse(place)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, fmt.Errorf("--archive should look like %s, with its credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", exampleURL)
	}
	query := u.Query()
	for option := range query {
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("--archive has no option %q, only endpoint and region", option)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the endpoint of --archive should be http:// or https://, and a host with no path")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Secure:     endpoint.Scheme == "https",
		Region:     query.Get("region"),
		Creds:      credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		MaxRetries: 1, // the next pass is the retry
	})
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	return bucket{client, u.Host, path.Join(strings.Trim(u.Path, "/"), folder) + "/"}, nil
}

func (b bucket) List(ctx context.Context) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err() // a listing that is cancelled just ends
}

func (b bucket) Read(ctx context.Context, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(io.LimitReader(object, maxObject))
}

// Create is one conditional PUT. Its checksum lets the server refuse a damaged upload, and buckets with Object Lock require one.
func (b bucket) Create(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true}
	options.SetMatchETagExcept("*") // If-None-Match: *
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return fs.ErrExist
	}
	return err
}
