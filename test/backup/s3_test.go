package backup

import (
	"fmt"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
	var listeners []net.Listener
	for _, service := range []string{"s3", "master", "volume", "filer"} {
		for _, flag := range []string{"port", "port.grpc"} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listeners = append(listeners, listener)
			server.Args = append(server.Args, fmt.Sprintf("-%s.%s=%d", service, flag, listener.Addr().(*net.TCPAddr).Port))
		}
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	server.Dir, server.Stderr = directory, t.Output()
	server.Env = []string{
		"AWS_ACCESS_KEY_ID=" + keyID, "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_EC2_METADATA_DISABLED=true", "HOME=" + directory, "TMPDIR=" + directory,
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	address := listeners[0].Addr().String()
	s3Client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyID, secret, "")})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, s3Client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}))
	}, 2*time.Minute, 200*time.Millisecond)
	return "http://" + address + "/backups/production"
}
