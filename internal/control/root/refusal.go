package root

import (
	"fmt"
)

// Reason classifies a RefusalError.
type Reason int

// The reasons.
const (
	ReasonInvalid Reason = iota
	ReasonNotFound
	ReasonConflict
)

// RefusalError is the result of a command that changed nothing.
type RefusalError struct {
	Reason  Reason
	Message string
}

func (r *RefusalError) Error() string { return r.Message }

// Refuse returns a *RefusalError with a formatted message.
func Refuse(reason Reason, format string, arguments ...any) error {
	return &RefusalError{reason, fmt.Sprintf(format, arguments...)}
}
