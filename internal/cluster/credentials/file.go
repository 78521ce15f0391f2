package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/google/renameio/v2"
)

const formatVersion = 1

type versionedFile struct {
	FormatVersion int `json:"format_version"`
}

func (f versionedFile) getFormatVersion() int { return f.FormatVersion }

func writeSecretFile(path string, content any) error {
	encoded, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	// renameio.WriteFile would keep the mode of the file that it replaces.
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	if _, err = file.Write(append(encoded, '\n')); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

func readSecretFile(path string, content interface{ getFormatVersion() int }) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, content); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	if version := content.getFormatVersion(); version != formatVersion {
		return fmt.Errorf("%s has format version %d; this release reads version %d", path, version, formatVersion)
	}
	return nil
}
