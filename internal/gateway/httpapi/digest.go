package httpapi

import (
	"bytes"
	"crypto/md5" //nolint:gosec // Content-MD5 detects accidental damage.
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"strings"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const md5Header = "Content-MD5"

var (
	// These all describe the same bytes, because a put has neither a Content-Encoding nor a Content-Range.
	digestHeaders    = []string{"Content-Digest", "Repr-Digest", "Digest", md5Header}
	digestAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New, "md5": md5.New}
)

// digestChecker hashes an upload at most once per algorithm, however many members name it.
type digestChecker struct {
	operation *gateway.Operation
	upload    *writepath.Upload
	digests   map[string]string // in base64, by algorithm
}

func checkDigests(headers *httpserver.RequestHeader, operation *gateway.Operation, upload *writepath.Upload) error {
	checker := digestChecker{operation, upload, map[string]string{}}
	for _, name := range digestHeaders {
		if lines := headers.ListFields(name); len(lines) > 0 {
			if err := checker.checkField(name, string(bytes.Join(lines, []byte(",")))); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkField ignores a member with an unknown algorithm, as RFC 9530 permits, only beside one that it has checked.
func (c digestChecker) checkField(name, value string) error {
	isChecked := false
	for member := range strings.SplitSeq(value, ",") {
		if member = strings.TrimSpace(member); name == md5Header {
			member = "md5=" + member
		}
		algorithm, claimed, _ := strings.Cut(member, "=")
		if algorithm = strings.ToLower(algorithm); digestAlgorithms[algorithm] == nil {
			continue
		}
		if actual := c.getDigest(algorithm); strings.Trim(claimed, ":") != actual {
			return apierror.Invalidf("hash_mismatch", "%s is %.100q, but the value has %s=:%s:", name, value, algorithm, actual)
		}
		isChecked = true
	}
	if !isChecked {
		return apierror.Invalidf("header_unsupported", "%s is %.100q; expected a member sha-256, sha-512 or md5", name, value)
	}
	return nil
}

func (c digestChecker) getDigest(algorithm string) string {
	if c.digests[algorithm] == "" {
		c.operation.PrepareToProcess(c.upload.Size)
		digest := digestAlgorithms[algorithm]()
		for _, part := range c.upload.Parts {
			digest.Write(part)
		}
		c.digests[algorithm] = base64.StdEncoding.EncodeToString(digest.Sum(nil))
	}
	return c.digests[algorithm]
}
