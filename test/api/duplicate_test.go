package api_test

import (
	"crypto/rand"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

var uploadedBytesPattern = regexp.MustCompile(`(?m)^certkv_storage_uploaded_bytes_total\S* (\S+)$`)

func sumUploadedBytes(t *testing.T) (total int) {
	t.Helper()
	for _, node := range decodeJSON[admin.Status](t, callAdmin(t, 200, "GET", "/status", "")).Nodes {
		if node.Role == "storage" {
			metrics := requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", "/metrics?node="+node.Name, ""))
			byteCount, err := strconv.ParseFloat(string(uploadedBytesPattern.FindSubmatch(metrics.body)[1]), 64)
			require.NoError(t, err)
			total += int(byteCount)
		}
	}
	return total
}

func TestDuplicatePutSendsNoBodyWithinTenant(t *testing.T) {
	owner, other, value := createNamespace(t), createNamespace(t), strings.Repeat(rand.Text(), 50_000)
	putAndWaitForUploads := func(n namespace) {
		expected := sumUploadedBytes(t) + 3*len(value)
		n.callNative(t, 200, "PUT", "/source", value)
		require.Eventually(t, func() bool { return sumUploadedBytes(t) >= expected }, waitTimeout, pollInterval)
	}
	putAndWaitForUploads(owner)
	expected := sumUploadedBytes(t)
	owner.callNative(t, 200, "PUT", "/duplicate", value)
	owner.callNative(t, 200, "POST", "/copy?from_key=source", "")
	require.Equal(t, expected, sumUploadedBytes(t))
	putAndWaitForUploads(other)
}

func TestSmallerValuesThatAreCopiedToNewKeysAreSoonNotSent(t *testing.T) {
	const valueCount, maxResentCount = 100, 32
	owner, values := createNamespace(t), make([]string, valueCount)
	expected := sumUploadedBytes(t)
	for index := range values {
		values[index] = strings.Repeat(rand.Text(), 3000)
		expected += 3 * len(values[index])
		owner.callNative(t, 200, "PUT", "/old/"+strconv.Itoa(index), values[index])
	}
	require.Eventually(t, func() bool { return sumUploadedBytes(t) >= expected }, waitTimeout, pollInterval)
	for index, value := range values {
		owner.callNative(t, 200, "PUT", "/new/"+strconv.Itoa(index), value)
	}
	require.LessOrEqual(t, sumUploadedBytes(t), expected+3*maxResentCount*len(values[0]))
}
