package credentials

import (
	"encoding/json"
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
	return renameio.WriteFile(path, append(encoded, '\n'), 0o600)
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
