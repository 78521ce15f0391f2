package backup

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// startS3Server starts SeaweedFS on the loopback interface, and returns the URL of a repository in an empty bucket.
func startS3Server(t *testing.T) string {
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on the path; scripts/install-s3-server.sh installs it")
	}
	const keyID, secret = "test-key", "test-secret"
	t.Setenv("AWS_ACCESS_KEY_ID", keyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "")
	directory := t.TempDir()
	server := exec.CommandContext(t.Context(), executable, "server", "-dir="+directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-s3", "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	// Any outgoing connection could take an ephemeral port before the server has bound it.
	firstPort := testcluster.ReservePorts(t)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := firstPort + 2*index
		server.Args = append(server.Args, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	server.Dir, server.Stderr = directory, t.Output()
	server.Env = []string{
		"AWS_ACCESS_KEY_ID=" + keyID, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_EC2_METADATA_DISABLED=true", "HOME=" + directory, "TMPDIR=" + directory,
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	address := fmt.Sprintf("127.0.0.1:%d", firstPort)
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyID, secret, "")})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, s3Client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}))
	}, 2*time.Minute, 200*time.Millisecond)
	return "http://" + address + "/backups/production"
}
