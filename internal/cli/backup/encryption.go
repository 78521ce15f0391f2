package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// keyNames are two copies of the repository's key, as an age identity file that is encrypted to the recipients.
var keyNames = [2]string{"encryption-key", "second-encryption-key"}

// formatRecipients returns the first line of the key's file.
func formatRecipients(recipients []string) string {
	return "# recipients: " + strings.Join(slices.Compact(slices.Sorted(slices.Values(recipients))), " ") + "\n"
}

// createKey returns an identity that opens the repository, or nil if another process has created the key.
func createKey(ctx context.Context, store objectstore.Store, recipientTexts []string) (*age.X25519Identity, error) {
	recipients, err := age.ParseRecipients(strings.NewReader(strings.Join(recipientTexts, "\n")))
	if err != nil {
		return nil, fmt.Errorf("--recipient expects a public key from age-keygen, which starts with age1: %w", err)
	}
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	var stored bytes.Buffer
	if err := objectstore.WriteEncrypted(&stored, strings.NewReader(formatRecipients(recipientTexts)+key.String()+"\n"), recipients...); err != nil {
		return nil, err
	}
	if err := store.Create(ctx, keyNames[0], stored.Bytes()); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	first, err := store.Read(ctx, keyNames[0])
	if err != nil {
		return nil, err
	}
	if err := store.Create(ctx, keyNames[1], first); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if !bytes.Equal(first, stored.Bytes()) {
		return nil, nil
	}
	return key, nil
}

// readKey tries both copies, and names a damaged one.
func readKey(ctx context.Context, store objectstore.Store, options Options) (key *age.X25519Identity, _ error) {
	if len(options.Identities) == 0 {
		return nil, errors.New("the repository is encrypted; pass --identity FILE, which a backup also needs to find the values that are stored already")
	}
	var text []byte
	var failures []error
	for _, name := range keyNames {
		if decrypted, err := decryptKey(ctx, store, name, options.Identities); err != nil {
			failures = append(failures, fmt.Errorf("object %s: %w", name, err))
		} else {
			text = decrypted
		}
	}
	if text == nil {
		return nil, fmt.Errorf("--identity does not open the repository's key: %w", failures[0])
	}
	if len(failures) > 0 {
		fmt.Fprintf(options.Messages, "replace the damaged copy of the repository's key by the other of %v: %v\n", keyNames, failures[0])
	}
	recipientLine, keyLine, _ := strings.Cut(string(text), "\n")
	if len(options.Recipients) > 0 && recipientLine+"\n" != formatRecipients(options.Recipients) {
		return nil, fmt.Errorf("the repository has the%s; --recipient cannot change them", strings.TrimPrefix(recipientLine, "#"))
	}
	return age.ParseX25519Identity(strings.TrimSpace(keyLine))
}

func decryptKey(ctx context.Context, store objectstore.Store, name string, identities []age.Identity) ([]byte, error) {
	stored, err := store.Read(ctx, name)
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(stored), identities...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
