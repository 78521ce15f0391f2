package wire

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func newPutCommand() *Command {
	var buffer CommandBuffer
	buffer.SetWrite(&Write{Key: []byte("key"), RequestId: make([]byte, RequestIDSize), Hash: make([]byte, 32)})
	return buffer.CloneVT()
}

func decodeCommand(command *Command) error {
	var submission Submission
	submission.Seal(command)
	return new(CommandBuffer).Decode(submission.Command, submission.Checksum)
}

// It follows the schema, so that it also covers the messages that are added later.
func TestDecodeFindsAnUnknownFieldInEveryMessageOfACommand(t *testing.T) {
	var visit func(descriptor protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor)
	visit = func(descriptor protoreflect.MessageDescriptor, path []protoreflect.FieldDescriptor) {
		command := newPutCommand()
		message := command.ProtoReflect()
		for _, field := range path {
			if field.IsList() {
				if list := message.Mutable(field).List(); list.Len() == 0 {
					list.AppendMutable()
				}
				message = message.Get(field).List().Get(0).Message()
			} else {
				message = message.Mutable(field).Message()
			}
		}
		addUnknownField(message.Interface())
		err := decodeCommand(command)
		require.ErrorIs(t, err, errors.ErrUnsupported, descriptor.Name())
		require.ErrorContains(t, err, string(descriptor.Name())+" has field 900")
		for index := range descriptor.Fields().Len() {
			if field := descriptor.Fields().Get(index); field.Message() != nil {
				visit(field.Message(), append(path, field))
			}
		}
	}
	visit((*Command)(nil).ProtoReflect().Descriptor(), nil)
}

func TestDecodeRefusesAMalformedCommand(t *testing.T) {
	require.NoError(t, decodeCommand(newPutCommand()))
	for expectedText, edit := range map[string]func(*Command){
		"has 0 of mutations": func(c *Command) { c.Mutations = nil },
		"has 2 of mutations": func(c *Command) { c.ResultQuery = &ResultQuery{} },
		"has 101 mutations":  func(c *Command) { c.Mutations = slices.Repeat(c.Mutations, MaxMutationCount+1) },
		"have one key":       func(c *Command) { c.Mutations = slices.Repeat(c.Mutations, 2) },
		"needs one put":      func(c *Command) { c.Increment = &Increment{} },
		"have one request_id": func(c *Command) {
			request := &IncrementRequest{Identity: c.Identity, Deadline: c.Deadline}
			c.Mutations[0].Condition, c.Increment = &Condition{}, &Increment{Requests: []*IncrementRequest{request, request}}
		},
		"request_id":      func(c *Command) { c.Identity = nil },
		"content_id":      func(c *Command) { c.Identity.ContentId = []byte{1} },
		"hash is 0 bytes": func(c *Command) { c.Mutations[0].Kind = nil },
	} {
		command := newPutCommand()
		edit(command)
		require.ErrorContains(t, decodeCommand(command), expectedText)
	}
}

func TestDecodingAPutDoesNotAllocate(t *testing.T) {
	var submission Submission
	submission.Seal(newPutCommand())
	buffer := &CommandBuffer{}
	var err error
	require.Zero(t, testing.AllocsPerRun(10, func() { err = buffer.Decode(submission.Command, submission.Checksum) }))
	require.NoError(t, err)
}
