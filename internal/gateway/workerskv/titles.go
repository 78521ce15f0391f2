package workerskv

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/corvane/certkv/internal/gateway/apierror"
)

const maxTenantNameLength = 128

// checkTitleUnused refuses the title of a namespace other than ownID, and returns all namespaces.
func (r *request) checkTitleUnused(title, ownID string) ([]namespace, error) {
	if err := r.operation.AuthorizeAdmin(); err != nil {
		return nil, err
	}
	namespaces, err := r.listVisibleNamespaces()
	if slices.ContainsFunc(namespaces, func(other namespace) bool { return other.Title == title && other.ID != ownID }) {
		return nil, apierror.Invalidf("tenant_exists", "a namespace with title %.100q already exists", title)
	}
	return namespaces, err
}

// convertConflict reports a name or title that a concurrent request took after checkTitleUnused.
func convertConflict(err error) error {
	if failure := apierror.Classify(err); failure.Kind == apierror.KindConflict {
		return apierror.Invalidf("tenant_exists", "%s", failure.Message)
	}
	return err
}

// deriveName returns title if that is a valid, unused tenant name. It is deterministic, so that concurrent creations
// of one title conflict in the root group.
func deriveName(title string, existing []namespace) string {
	stem := strings.TrimLeft(strings.Map(func(character rune) rune {
		if character <= unicode.MaxASCII && unicode.In(character, unicode.Letter, unicode.Digit) || character == '.' || character == '_' {
			return character
		}
		return '-'
	}, title), "._-")
	name, isValid := title, stem == title && len(title) <= maxTenantNameLength
	for !isValid || slices.ContainsFunc(existing, func(other namespace) bool { return other.ID == name }) {
		name, isValid = fmt.Sprintf("%.64s-%.4x", cmp.Or(stem, "namespace"), sha256.Sum256([]byte(name))), true
	}
	return name
}
