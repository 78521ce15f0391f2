package transfer

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"github.com/corvane/certkv/client"
)

// ReadValue reads source to its end, and fails as soon as it exceeds the limit of a value.
func ReadValue(source io.Reader) ([]byte, error) { return readSizedValue(source, 0) }

// ReadValueFile is ReadValue for the file at path.
func ReadValueFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readSizedValue(file, information.Size())
}

func readSizedValue(source io.Reader, expectedBytes int64) ([]byte, error) {
	value := bytes.NewBuffer(make([]byte, 0, min(expectedBytes, client.MaxValueBytes)+bytes.MinRead))
	if _, err := value.ReadFrom(io.LimitReader(source, client.MaxValueBytes+1)); err != nil {
		return nil, err
	}
	if value.Len() > client.MaxValueBytes {
		return nil, fmt.Errorf("value exceeds the limit of %d bytes", client.MaxValueBytes)
	}
	return value.Bytes(), nil
}
