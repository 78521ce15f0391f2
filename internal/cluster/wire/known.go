package wire

import (
	"fmt"
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
)

// Decodable is a generated message.
type Decodable interface {
	proto.Message
	UnmarshalVT(encoded []byte) error
}

// DecodeKnown decodes message and applies CheckKnown.
func DecodeKnown(message Decodable, encoded []byte) error {
	if err := message.UnmarshalVT(encoded); err != nil {
		return err
	}
	return CheckKnown(message)
}

// CheckKnown fails if message has, at any depth, a field or an enum value that its schema lacks.
// It runs for every write on every replica, so it walks the Go structs: protoreflect would allocate.
func CheckKnown(message proto.Message) error {
	return checkValue(reflect.ValueOf(message))
}

// CheckRequest refuses a request that fails CheckKnown. In the log it would stop every replica, and
// without its unknown fields it would mean something else.
func CheckRequest(request proto.Message) error {
	if err := CheckKnown(request); err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	return nil
}

// getHeadFieldMask has a bit for each field number of a Head.
var getHeadFieldMask = sync.OnceValue(func() (mask uint64) {
	fields := (*Head)(nil).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		mask |= 1 << fields.Get(index).Number()
	}
	return mask
})

// CheckKnownHeads is CheckKnown for encoded heads, which have no nested message or enum.
func CheckKnownHeads(heads ...[]byte) error {
	fieldMask := getHeadFieldMask()
	for _, encoded := range heads {
		for len(encoded) > 0 {
			number, _, length := protowire.ConsumeField(encoded)
			if length < 0 {
				return fmt.Errorf("decode head: %w", protowire.ParseError(length))
			}
			if fieldMask&(1<<number) == 0 {
				return release.NewUnknownError("message Head has field %d", number)
			}
			encoded = encoded[length:]
		}
	}
	return nil
}

// structLayout has the field indexes that CheckKnown visits in a message or a oneof wrapper.
type structLayout struct {
	unknownIndex  int // -1 in a oneof wrapper
	nestedIndexes []int
}

var structLayouts sync.Map // from reflect.Type

func getStructLayout(structType reflect.Type) *structLayout {
	if layout, ok := structLayouts.Load(structType); ok {
		return layout.(*structLayout)
	}
	layout := &structLayout{unknownIndex: -1}
	for index := range structType.NumField() {
		if field := structType.Field(index); field.Name == "unknownFields" {
			layout.unknownIndex = index
		} else if field.IsExported() && canHoldUnknown(field.Type) {
			layout.nestedIndexes = append(layout.nestedIndexes, index)
		}
	}
	structLayouts.Store(structType, layout)
	return layout
}

func canHoldUnknown(fieldType reflect.Type) bool {
	switch fieldType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return canHoldUnknown(fieldType.Elem())
	case reflect.Struct, reflect.Interface:
		return true
	default:
		return fieldType.Implements(reflect.TypeFor[protoreflect.Enum]())
	}
}

// checkValue takes a value whose type satisfies canHoldUnknown.
func checkValue(value reflect.Value) (err error) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !value.IsNil() {
			err = checkValue(value.Elem())
		}
	case reflect.Slice:
		err = checkSlice(value)
	case reflect.Map:
		for iterator := value.MapRange(); err == nil && iterator.Next(); {
			err = checkValue(iterator.Value())
		}
	case reflect.Struct:
		err = checkStruct(value, getStructLayout(value.Type()))
	default:
		enum := reflect.Zero(value.Type()).Interface().(protoreflect.Enum).Descriptor()
		if enum.Values().ByNumber(protoreflect.EnumNumber(value.Int())) == nil {
			err = release.NewUnknownError("enum %s has value %d", enum.Name(), value.Int())
		}
	}
	return err
}

// checkSlice finds the layout of repeated messages once, because that costs more than the check of one.
func checkSlice(value reflect.Value) (err error) {
	var layout *structLayout
	for index := 0; index < value.Len() && err == nil; index++ {
		element := value.Index(index)
		if element.Kind() != reflect.Pointer || element.IsNil() {
			err = checkValue(element)
			continue
		}
		if layout == nil {
			layout = getStructLayout(element.Type().Elem())
		}
		err = checkStruct(element.Elem(), layout)
	}
	return err
}

func checkStruct(value reflect.Value, layout *structLayout) error {
	if layout.unknownIndex >= 0 && value.Field(layout.unknownIndex).Len() > 0 {
		number, _, _ := protowire.ConsumeTag(value.Field(layout.unknownIndex).Bytes())
		return release.NewUnknownError("message %s has field %d", value.Type().Name(), number)
	}
	for _, index := range layout.nestedIndexes {
		if err := checkValue(value.Field(index)); err != nil {
			return err
		}
	}
	return nil
}
