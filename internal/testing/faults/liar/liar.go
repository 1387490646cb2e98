// Package liar falsifies one field of the messages that a peer sends. faults.BuildLiarBinary inserts
// [RewriteMessage] into a copy of the product, so that the peer is otherwise honest. No daemon imports it.
package liar

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/format/wire/trackerpb"
)

const (
	// EnvironmentVariable holds the name of the process's lie.
	EnvironmentVariable = "FAULTS_LIE"
	// LogLine is written to standard error when the lie first changes a message.
	LogLine = "sent a falsified message"

	inflationFactor = 16
	// Random numbers have up to randomBitCount bits, so that they stay within most limits of the protocols.
	randomBitCount = 11
	// maxInventedStep separates the ascending numbers of an invented message, which thus form valid ranges.
	maxInventedStep   = 32
	defaultByteCount  = 32
	maxRecentKeyCount = 64
)

// Method is a way to falsify a field.
type Method string

const (
	// Omit clears the field.
	Omit Method = "omit"
	// Inflate multiplies a number.
	Inflate Method = "inflate"
	// Maximize sets the largest value of the field's type.
	Maximize Method = "maximize"
	// Randomize sets a plausible value, such as another blob's key. It adds an invented message to a message field.
	Randomize Method = "randomize"
)

// Lie applies Method to the last field of Path, which starts at a frame's message.
type Lie struct {
	Path   []protoreflect.FieldDescriptor
	Method Method
}

// String returns a name such as "session.offers.credit:inflate".
func (l Lie) String() string {
	name := string(l.Path[0].ParentFile().Package().Name())
	for _, field := range l.Path {
		name += "." + string(field.Name())
	}
	return name + ":" + string(l.Method)
}

// ListLies returns the lies about every field that a peer can send to a neighbor, the origin or a tracker.
func ListLies() []Lie {
	return slices.Concat(
		listLiesBelow(nil, new(sessionpb.Message).ProtoReflect().Descriptor()),
		listLiesBelow(nil, new(trackerpb.ClientMessage).ProtoReflect().Descriptor()))
}

func listLiesBelow(parentPath []protoreflect.FieldDescriptor, message protoreflect.MessageDescriptor) (lies []Lie) {
	for fieldIndex := range message.Fields().Len() {
		field := message.Fields().Get(fieldIndex)
		path := append(slices.Clone(parentPath), field)
		methods := []Method{Omit, Inflate, Maximize, Randomize}
		switch field.Kind() {
		case protoreflect.MessageKind:
			if field.IsMap() {
				break // The protocols' maps have numbers as values.
			}
			methods = []Method{Omit, Randomize}
			lies = append(lies, listLiesBelow(path, field.Message())...)
		case protoreflect.BoolKind:
			methods = []Method{Omit, Maximize}
		case protoreflect.BytesKind, protoreflect.StringKind, protoreflect.EnumKind:
			methods = []Method{Omit, Maximize, Randomize}
		}
		for _, method := range methods {
			lies = append(lies, Lie{path, method})
		}
	}
	return lies
}

// rewriter applies one lie.
type rewriter struct {
	Lie
	// mutex guards the fields below.
	mutex      sync.Mutex
	recentKeys []uint64
	hasLied    bool
}

var loadRewriter = sync.OnceValue(func() *rewriter {
	for _, lie := range ListLies() {
		if lie.String() == os.Getenv(EnvironmentVariable) {
			return &rewriter{Lie: lie}
		}
	}
	panic(fmt.Sprintf("%s=%q names no lie", EnvironmentVariable, os.Getenv(EnvironmentVariable)))
})

// RewriteMessage returns a copy of message with the lie of [EnvironmentVariable].
func RewriteMessage[Message proto.Message](message Message) Message {
	r := loadRewriter()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.rewriteMessage(message)
	if !r.hasLied && !proto.Equal(message, result) {
		r.hasLied = true
		fmt.Fprintln(os.Stderr, LogLine)
	}
	return result.(Message)
}

func (r *rewriter) rewriteMessage(message proto.Message) proto.Message {
	switch message := message.(type) {
	case *sessionpb.Message:
		r.recordKeys(message.GetSubscribedKeys())
	case *trackerpb.ClientMessage:
		r.recordKeys(message.GetRequests().GetKeys())
	}
	if message.ProtoReflect().Descriptor() != r.Path[0].ContainingMessage() {
		return message
	}
	result := proto.Clone(message)
	r.rewritePath(result.ProtoReflect(), r.Path)
	return result
}

func (r *rewriter) recordKeys(differences []uint64) {
	var key uint64
	for _, difference := range differences {
		key += difference
		r.recentKeys = append(r.recentKeys[max(0, len(r.recentKeys)+1-maxRecentKeyCount):], key)
	}
}

func (r *rewriter) rewritePath(message protoreflect.Message, path []protoreflect.FieldDescriptor) {
	switch field := path[0]; {
	case len(path) == 1:
		r.rewriteField(message, field)
	case field.IsList():
		list := message.Get(field).List()
		for elementIndex := range list.Len() {
			r.rewritePath(list.Get(elementIndex).Message(), path[1:])
		}
	case message.Has(field):
		r.rewritePath(message.Mutable(field).Message(), path[1:])
	}
}

func (r *rewriter) rewriteField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case r.Method == Omit:
		message.Clear(field)
	case field.IsMap():
		r.rewriteMap(message, field)
	case field.Message() != nil:
		r.inventMessage(message, field)
	case !field.IsList():
		message.Set(field, r.falsifyValue(field, message.Get(field), drawNumber()))
	case !message.Has(field):
		r.addValue(message, field, drawNumber())
	default:
		list := message.Mutable(field).List()
		for elementIndex := range list.Len() {
			list.Set(elementIndex, r.falsifyValue(field, list.Get(elementIndex), drawNumber()))
		}
	}
}

// rewriteMap falsifies each value of a map field, or adds an entry if it has none.
func (r *rewriter) rewriteMap(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	entries := message.Mutable(field).Map()
	if entries.Len() == 0 {
		entries.Set(r.falsifyValue(field.MapKey(), field.MapKey().Default(), drawNumber()).MapKey(), entries.NewValue())
	}
	entries.Range(func(key protoreflect.MapKey, value protoreflect.Value) bool {
		entries.Set(key, r.falsifyValue(field.MapValue(), value, drawNumber()))
		return true
	})
}

// addValue sets a scalar field, or appends to a list of scalars.
func (r *rewriter) addValue(message protoreflect.Message, field protoreflect.FieldDescriptor, number uint64) {
	if !field.IsList() {
		message.Set(field, r.falsifyValue(field, message.Get(field), number))
		return
	}
	list := message.Mutable(field).List()
	list.Append(r.falsifyValue(field, list.NewElement(), number))
}

// inventMessage sets or appends to a message field of parent, with a value in every field.
func (r *rewriter) inventMessage(parent protoreflect.Message, field protoreflect.FieldDescriptor) {
	var message protoreflect.Message
	if field.IsList() {
		message = parent.Mutable(field).List().AppendMutable().Message()
	} else {
		parent.Clear(field)
		message = parent.Mutable(field).Message()
	}
	var number uint64
	for fieldIndex := range field.Message().Fields().Len() {
		number += 1 + rand.Uint64N(maxInventedStep)
		if child := field.Message().Fields().Get(fieldIndex); child.IsMap() {
			r.rewriteMap(message, child)
		} else if child.Message() != nil {
			r.inventMessage(message, child)
		} else {
			r.addValue(message, child, number)
		}
	}
}

func drawNumber() uint64 { return uint64(math.Exp2(randomBitCount * rand.Float64())) }

// falsifyValue returns the replacement of a scalar. [Randomize] uses randomNumber for a number that is not a key.
func (r *rewriter) falsifyValue(
	field protoreflect.FieldDescriptor, value protoreflect.Value, randomNumber uint64,
) protoreflect.Value {
	if strings.Contains(string(field.Name()), "key") && len(r.recentKeys) > 0 {
		randomNumber = r.recentKeys[rand.IntN(len(r.recentKeys))]
	}
	falsifyNumber := func(number, maximum uint64) uint64 {
		return map[Method]uint64{
			Inflate: (number + 1) * inflationFactor, Maximize: maximum, Randomize: randomNumber,
		}[r.Method]
	}
	switch value := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOfBool(r.Method == Maximize || rand.IntN(2) == 0)
	case protoreflect.EnumNumber:
		values := field.Enum().Values()
		valueIndex := falsifyNumber(0, uint64(values.Len()-1)) % uint64(values.Len())
		return protoreflect.ValueOfEnum(values.Get(int(valueIndex)).Number())
	case int32:
		return protoreflect.ValueOfInt32(int32(falsifyNumber(uint64(value), math.MaxInt32)))
	case int64:
		return protoreflect.ValueOfInt64(int64(falsifyNumber(uint64(value), math.MaxInt64)))
	case uint32:
		return protoreflect.ValueOfUint32(uint32(falsifyNumber(uint64(value), math.MaxUint32)))
	case uint64:
		return protoreflect.ValueOfUint64(falsifyNumber(value, math.MaxUint64))
	case string:
		return protoreflect.ValueOfString(strings.Repeat("x", int(falsifyNumber(0, math.MaxUint8)%(math.MaxUint8+1))))
	case []byte:
		return protoreflect.ValueOfBytes(r.falsifyBytes(field, value))
	}
	panic(fmt.Sprintf("field %s has the unsupported kind %s", field.FullName(), field.Kind()))
}

func (r *rewriter) falsifyBytes(field protoreflect.FieldDescriptor, value []byte) []byte {
	if len(value) == 0 {
		value = make([]byte, defaultByteCount)
	}
	result := bytes.Repeat([]byte{math.MaxUint8}, len(value))
	switch {
	case r.Method == Maximize:
	case strings.HasSuffix(string(field.Name()), "address"):
		// The address belongs to the test's own network namespaces. MarshalBinary cannot fail.
		address := netip.AddrFrom4([4]byte{198, 18, byte(rand.Uint32()), 1})
		result, _ = netip.AddrPortFrom(address, uint16(rand.Uint32())).MarshalBinary()
	default:
		for byteIndex := range result {
			result[byteIndex] = byte(rand.Uint32())
		}
	}
	return result
}
