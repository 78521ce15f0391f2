package storage

import (
	"errors"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

// Upload is a valid item of a StoreBodies request. Unless it is a reverification, it has either a body that
// matched its storage id or a hashErr.
type Upload struct {
	*wire.StoreItem
	verified segment.Body
	hashErr  error
	// unregisteredIncarnation is that of the request.
	unregisteredIncarnation uint64
}

// ReadUploads verifies each body in an attachment as it arrives. The caller passes the result to ReleaseUploads.
func (s *Service) ReadUploads(request *wire.StoreBodiesRequest, attachment rpc.SizedReader) ([]Upload, error) {
	if err := validateItems(request.Items, attachment.Len()); err != nil {
		return nil, err
	}
	uploads := make([]Upload, len(request.Items))
	for index, item := range request.Items {
		upload := &uploads[index]
		upload.StoreItem, upload.unregisteredIncarnation = item, request.UnregisteredIncarnation
		if item.IsReverification {
			continue
		}
		upload.verified, upload.hashErr = s.config.Store.ReceiveBody(attachment, int(item.Size), body.StorageID(item.StorageId))
		if upload.hashErr != nil && !errors.Is(upload.hashErr, body.ErrCorrupt) {
			ReleaseUploads(uploads)
			return nil, upload.hashErr
		}
	}
	return uploads, nil
}

// ReleaseUploads frees the memory of uploads, and the disk space of those that were not stored.
func ReleaseUploads(uploads []Upload) {
	for _, upload := range uploads {
		upload.verified.Release()
	}
}

func validateItems(items []*wire.StoreItem, attachmentSize int) error {
	byteCount := 0
	for index, item := range items {
		if len(item.StorageId) != body.StorageIDSize || item.Size > body.MaxSize {
			return rpc.Errorf(rpc.CodeInvalid, "item %d has a storage_id of %d bytes and size %d; expected %d bytes and at most %d",
				index, len(item.StorageId), item.Size, body.StorageIDSize, body.MaxSize)
		}
		if !item.IsReverification {
			byteCount += int(item.Size)
		}
	}
	if byteCount != attachmentSize {
		return rpc.Errorf(rpc.CodeInvalid, "attachment is %d bytes, but the items' sizes add up to %d", attachmentSize, byteCount)
	}
	return nil
}
