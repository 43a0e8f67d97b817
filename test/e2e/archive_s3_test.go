package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"outstep/internal/storage/objectstore"
)

// startS3Server starts the SeaweedFS binary that OUTSTEP_WEED names, with one bucket, and sets the AWS variables.
func startS3Server(t *testing.T, bucket string) {
	binary := os.Getenv("OUTSTEP_WEED")
	if binary == "" {
		t.Skip("run tools/s3/test, which sets OUTSTEP_WEED")
	}
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	directory, endpoint := t.TempDir(), reserveAddress(t)
	host, s3Port, _ := net.SplitHostPort(endpoint)
	arguments := []string{
		"server", "-dir", directory, "-ip", host, "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-s3", "-s3.port", s3Port, "-s3.port.iceberg=0",
		"-filer.localSocket", filepath.Join(directory, "f"), "-s3.localSocket", filepath.Join(directory, "s"),
	}
	for name := range strings.FieldsSeq(
		"master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		_, port, _ := net.SplitHostPort(reserveAddress(t))
		arguments = append(arguments, "-"+name, port)
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
		"AWS_ENDPOINT_URL_S3": "http://" + endpoint, "AWS_REGION": "us-east-1",
	} {
		t.Setenv(name, value)
	}
	server := exec.Command(binary, arguments...)
	server.Dir = directory
	startProcess(t, server)
	client, err := minio.New(endpoint, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	waitUntil(t, "the bucket exists", func() bool {
		return client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) == nil
	})
}

func TestArchiveOnS3Server(t *testing.T) {
	startS3Server(t, "studio")
	checkRestoreAfterLoss(t, "s3://studio/towns/", "max_skew: 6", false)
	checkPurge(t, "s3://studio/purged")
	bucket, err := objectstore.Open("s3://studio/purged")
	require.NoError(t, err)
	names, err := bucket.ListNames(t.Context(), "runs", 1)
	require.NoError(t, err)
	if len(names) > 0 { // SeaweedFS lists empty directories for a while.
		names, err = bucket.ListNames(t.Context(), "runs/"+names[0]+"/manifests", 1)
	}
	require.NoError(t, err)
	require.Empty(t, names)
	startOutstep(t, "runs", "--archive", "s3://studio/other").requireExit(1, "the URL has no archive")
	startOutstep(t, "runs", "--archive", "s3://missing").requireExit(1, "bucket does not exist")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	startOutstep(t, "runs", "--archive", "s3://studio/towns").requireExit(1, "signature")
}
