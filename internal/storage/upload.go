package storage

import (
	"errors"
	"io"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/rpc"
	"github.com/corvane/certkv/internal/storage/segment"
	"github.com/corvane/certkv/internal/wire"
)

// Upload is a valid item of a StoreBodies request. Unless it is a renewal, it has either a body that
// matched the item's hash or a hashErr.
type Upload struct {
	*wire.StoreItem
	verified segment.Body
	hashErr  error
}

// ReadUploads fills attachment from source, and verifies each body in it as it arrives.
func ReadUploads(request *wire.StoreBodiesRequest, source io.Reader, attachment []byte) ([]Upload, error) {
	if err := validateItems(request.Items, len(attachment)); err != nil {
		return nil, err
	}
	uploads := make([]Upload, len(request.Items))
	for index, item := range request.Items {
		upload := &uploads[index]
		upload.StoreItem = item
		if item.IsRenewal {
			continue
		}
		upload.verified, upload.hashErr = segment.ReadBody(source, attachment[:item.Size], body.Hash(item.Hash))
		if upload.hashErr != nil && !errors.Is(upload.hashErr, body.ErrCorrupt) {
			return nil, upload.hashErr
		}
		attachment = attachment[item.Size:]
	}
	return uploads, nil
}

func validateItems(items []*wire.StoreItem, attachmentSize int) error {
	byteCount := 0
	for index, item := range items {
		if len(item.Hash) != body.HashSize || item.Size > body.MaxSize {
			return rpc.Errorf(rpc.CodeInvalid, "item %d has a hash of %d bytes and size %d; expected %d bytes and at most %d",
				index, len(item.Hash), item.Size, body.HashSize, body.MaxSize)
		}
		if !item.IsRenewal {
			byteCount += int(item.Size)
		}
	}
	if byteCount != attachmentSize {
		return rpc.Errorf(rpc.CodeInvalid, "attachment is %d bytes, but the items' sizes add up to %d", attachmentSize, byteCount)
	}
	return nil
}
