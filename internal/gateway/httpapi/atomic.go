package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"

	"github.com/corvane/certkv/internal/encoding/atomicjson"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// failedChecksError is a 412 whose body names the checks.
type failedChecksError struct {
	Cause *apierror.Error `json:"error"`
	atomicjson.Failure
}

func (e *failedChecksError) Error() string { return e.Cause.Error() }
func (e *failedChecksError) Unwrap() error { return e.Cause }

func serveAtomicWrite(exchange *httpserver.Exchange, operation *gateway.Operation) error {
	writer, err := operation.OpenWriter(inflight.ActionWrite)
	if _, deleteErr := operation.OpenWriter(inflight.ActionDelete); err != nil && deleteErr != nil {
		return err
	}
	options, err := parseWriteOptions(&exchange.RequestHeader)
	if err != nil {
		return err
	}
	if err := writer.CheckAtomicWrites(); err != nil {
		return err
	}
	request, err := readAtomicWrite(exchange, operation)
	if err != nil {
		return err
	}
	checks, writes, err := convertAtomicWrite(request)
	if err != nil {
		return err
	}
	version, failedIndexes, err := writer.WriteAtomically(checks, writes, options)
	if len(failedIndexes) > 0 {
		failure := &failedChecksError{Cause: apierror.Classify(err)}
		for _, index := range failedIndexes {
			failure.FailedChecks = append(failure.FailedChecks, request.Checks[index])
		}
		return failure
	} else if err != nil {
		return err
	}
	return httpio.WriteJSON(exchange, http.StatusOK, map[string]string{"version": strconv.FormatUint(version, 10)})
}

func readAtomicWrite(exchange *httpserver.Exchange, operation *gateway.Operation) (*atomicjson.Request, error) {
	source, _ := exchange.GetBody()
	// The memory holds the text, its strings and the values.
	chunks, err := operation.ReceiveBody(&inflight.Receiver{Source: source, MaxSize: atomicjson.MaxBodyBytes, GetMemorySize: func(size int) int { return 3 * size }})
	if errors.Is(err, inflight.ErrBodyTooLarge) {
		return nil, apierror.Errorf(apierror.KindTooLarge, "body_too_large", "the request body is more than %d bytes, which is the limit", atomicjson.MaxBodyBytes)
	} else if err != nil {
		return nil, err
	}
	operation.PrepareToProcess(buffer.CountBytes(chunks))
	content := bytes.Join(chunks, nil)
	buffer.PutAll(chunks)
	request, err := atomicjson.Decode(content)
	if errors.Is(err, atomicjson.ErrTooManyKeys) {
		return nil, apierror.Invalidf("key_count_invalid", "%v", atomicjson.ErrTooManyKeys)
	} else if err != nil {
		return nil, apierror.Invalidf("body_invalid", `expected {"checks": [...], "puts": [...], "deletes": [...]}: %.400v`, err)
	}
	return request, nil
}

func convertAtomicWrite(request *atomicjson.Request) (checks []writepath.Check, writes []writepath.BulkWrite, err error) {
	for _, check := range request.Checks {
		checks = append(checks, writepath.Check{Key: []byte(check.Key), Version: check.Version})
	}
	for _, put := range request.Puts {
		write := writepath.BulkWrite{Key: []byte(put.Key), Attributes: writepath.Attributes{ContentType: put.ContentType}}
		if write.Value, write.Attributes.Metadata, err = put.DecodeContent(); err != nil {
			return nil, nil, apierror.Invalidf("body_invalid", "key %.100q: %v", put.Key, err)
		}
		if put.TTLSeconds != nil {
			write.Attributes.TTLSeconds = *put.TTLSeconds
		}
		writes = append(writes, write)
	}
	for _, key := range request.Deletes {
		writes = append(writes, writepath.BulkWrite{Key: []byte(key), IsDelete: true})
	}
	return checks, writes, nil
}
