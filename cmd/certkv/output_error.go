package main

import (
	"errors"
	"fmt"
	"slices"
)

var errResultLost = errors.New("the command took effect, but its result could not be written")

// classifyOutputError keeps a script from taking an applied write for a refused one.
func (i *invocation[Client]) classifyOutputError(err error) error {
	readOnlyCommands := []string{"export", "head", "list", "locate", "missing", "show", "status", "usage", "verify", "versions"}
	if err == nil || slices.Contains(readOnlyCommands, i.command.Name()) {
		return err
	}
	return fmt.Errorf("%w: %w", errResultLost, err)
}
