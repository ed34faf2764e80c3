package jsonrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

type method struct {
	name           string
	function       reflect.Value
	hasContext     bool
	parameterTypes []reflect.Type
}

// RegisterAPI serves each exported method of api, such as GetCode, under a name such as namespace_getCode, and replaces
// any with that name. A method takes an optional context and then its positional parameters, of which
// pointers may be omitted. It returns a result and an optional error.
func (s *Server) RegisterAPI(namespace string, api any) error {
	for declared, function := range reflect.ValueOf(api).Methods() {
		signature := function.Type()
		if count := signature.NumOut(); count != 1 && (count != 2 || signature.Out(1) != reflect.TypeFor[error]()) {
			return fmt.Errorf("method %s of %T has type %s, expected a result and an optional error", declared.Name, api, signature)
		}
		name := namespace + "_" + strings.ToLower(declared.Name[:1]) + declared.Name[1:]
		added := &method{name: name, function: function, parameterTypes: slices.Collect(signature.Ins())}
		if signature.NumIn() > 0 && signature.In(0) == reflect.TypeFor[context.Context]() {
			added.hasContext, added.parameterTypes = true, added.parameterTypes[1:]
		}
		s.methods.Store(name, added)
	}
	return nil
}

// decodeArguments leaves the first argument unset if it is the context.
func (m *method) decodeArguments(parameters []json.RawMessage) ([]reflect.Value, error) {
	if len(parameters) > len(m.parameterTypes) {
		return nil, newError(pinapi.CodeInvalidParams, "too many arguments, want at most %d", len(m.parameterTypes))
	}
	arguments := make([]reflect.Value, 0, 1+len(m.parameterTypes))
	if m.hasContext {
		arguments = arguments[:1]
	}
	for index, parameterType := range m.parameterTypes {
		argument := reflect.New(parameterType)
		if index < len(parameters) && string(parameters[index]) != "null" {
			if exceedsDepth(parameters[index], maxArgumentDepth) {
				return nil, newError(pinapi.CodeInvalidParams, "invalid argument %d: its nesting depth exceeds the limit of %d", index, maxArgumentDepth)
			}
			if err := decodeValidJSON(parameters[index], argument.Interface()); err != nil {
				return nil, newError(pinapi.CodeInvalidParams, "invalid argument %d: %v", index, err)
			}
		} else if parameterType.Kind() != reflect.Pointer {
			return nil, newError(pinapi.CodeInvalidParams, "missing value for required argument %d", index)
		}
		arguments = append(arguments, argument.Elem())
	}
	return arguments, nil
}

// decodeValidJSON is json.Unmarshal without its two scans of a value that decodes itself.
func decodeValidJSON(encoding []byte, target any) error {
	if unmarshaler, decodesItself := target.(json.Unmarshaler); decodesItself {
		return unmarshaler.UnmarshalJSON(encoding)
	}
	return json.Unmarshal(encoding, target)
}

func (s *Server) invokeMethod(ctx context.Context, m *method, arguments []reflect.Value) (_ json.RawMessage, err error) {
	defer s.recoverPanic(m.name, &err)
	if m.hasContext {
		ctx = fairshare.WithClass(ctx, m.name)
		arguments[0] = reflect.ValueOf(&ctx).Elem()
	}
	results := m.function.Call(arguments)
	if len(results) == 2 && !results[1].IsNil() {
		return nil, results[1].Interface().(error)
	}
	if encoding, isEncoded := reflect.TypeAssert[json.RawMessage](results[0]); isEncoded && encoding != nil {
		return encoding, nil
	}
	return json.Marshal(results[0].Interface())
}

// recoverPanic keeps a bug that a request can reach from stopping the node.
func (s *Server) recoverPanic(methodName string, err *error) {
	if cause := recover(); cause != nil {
		s.panicLog.Do(func() {
			s.logger.Error("RPC method panicked", "method", methodName, "cause", cause, "stack", string(debug.Stack()))
		})
		*err = newError(pinapi.CodeInternal, "method handler crashed")
	}
}
