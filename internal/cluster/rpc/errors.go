package rpc

import (
	"errors"
	"fmt"
)

// Code classifies a failed call by what the caller can conclude.
type Code uint8

// The codes. A handler's error that is no *Error becomes CodeUnknown.
const (
	codeOK Code = iota
	// CodeUnknown: the request may have taken effect. Timeouts and lost connections have this code.
	CodeUnknown
	// CodeUnavailable: the request had no effect; it was not sent, or the node is not ready or overloaded.
	CodeUnavailable
	// CodeNotLeader: the request had no effect, and another node may serve it.
	CodeNotLeader
	// CodeInvalid: the request had no effect, and repeating it cannot succeed.
	CodeInvalid
	// CodeBusy: the request had no effect, because a queue is full. The node is working, so the caller should wait and repeat it.
	CodeBusy
	// CodeConflict: the request had no effect, because the caller does not hold its identity. The caller exits.
	CodeConflict
)

// Error is a classified failure.
type Error struct {
	Code    Code
	Message string
	// LeaderNodeID accompanies CodeNotLeader. It is 0 if the node knows no leader.
	LeaderNodeID uint32
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewNotLeaderError returns the refusal of a node that does not lead groupID.
func NewNotLeaderError(groupID, leaderNodeID uint32) error {
	return &Error{CodeNotLeader, fmt.Sprintf("this node does not lead group %d", groupID), leaderNodeID}
}

// Classify returns the *Error in err's chain, or one with CodeUnknown. err is not nil.
func Classify(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	return &Error{Code: CodeUnknown, Message: err.Error()}
}
