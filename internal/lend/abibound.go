package lend

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
)

const (
	wordBytes = 32
	// maxOutputBytes is over three times a page of full positions, which is the largest output of a view.
	maxOutputBytes = 1 << 20
)

var (
	errMalformedOutput = errors.New("the output of the call has values that overlap or lie outside it")
	errOversizedPage   = errors.New("the page has more elements than the call requested")
)

// checkCallOutput bounds the time and memory of unpacking the output of the call with input. go-ethereum's decoder lets any
// number of offsets point at one value, so its result can grow with the square of the output.
func checkCallOutput(input, output []byte) error {
	if len(output) > maxOutputBytes {
		return fmt.Errorf("the output of the call has %d bytes, and the limit is %d", len(output), maxOutputBytes)
	}
	for _, contract := range []abi.ABI{lendBinding.GetABI(), tokenBinding.GetABI(), externalBinding.GetABI()} {
		method, err := contract.MethodById(input)
		if err != nil {
			continue
		}
		var kinds []*abi.Type
		for _, argument := range method.Outputs {
			kinds = append(kinds, &argument.Type)
		}
		if _, isValid := (&wordBudget{len(output) / wordBytes}).visitSequence(kinds, output); !isValid {
			return errMalformedOutput
		}
	}
	return nil
}

// wordBudget traverses ABI data, and fails once it has read more words than the data has.
type wordBudget struct{ remainingCount int }

// readWord returns the first word of data. A value above maxOutputBytes yields maxOutputBytes+1.
func (b *wordBudget) readWord(data []byte) (value int, isValid bool) {
	if b.remainingCount--; b.remainingCount < 0 || len(data) < wordBytes {
		return 0, false
	}
	if word := new(big.Int).SetBytes(data[:wordBytes]); word.IsInt64() && word.Int64() <= maxOutputBytes {
		return int(word.Int64()), true
	}
	return maxOutputBytes + 1, true
}

// visitSequence traverses values of kinds whose heads start data, and returns the size of those heads.
func (b *wordBudget) visitSequence(kinds []*abi.Type, data []byte) (headBytes int, isValid bool) {
	for _, kind := range kinds {
		size, offset := wordBytes, 0
		if members := listMemberTypes(kind); members != nil && !isDynamicType(kind) {
			size, isValid = b.visitSequence(members, data[headBytes:])
		} else if offset, isValid = b.readWord(data[headBytes:]); isValid && isDynamicType(kind) {
			isValid = offset <= len(data) && b.visitDynamicValue(kind, data[offset:])
		}
		if !isValid {
			return 0, false
		}
		headBytes += size
	}
	return headBytes, true
}

func (b *wordBudget) visitDynamicValue(kind *abi.Type, data []byte) bool {
	members := listMemberTypes(kind)
	if members == nil {
		length, hasLength := b.readWord(data)
		if !hasLength || kind.T != abi.SliceTy {
			b.remainingCount -= length / wordBytes
			return hasLength && b.remainingCount >= 0
		}
		if length > b.remainingCount {
			return false
		}
		members, data = slices.Repeat([]*abi.Type{kind.Elem}, length), data[wordBytes:]
	}
	_, isValid := b.visitSequence(members, data)
	return isValid
}

// listMemberTypes returns nil unless kind is a tuple or an array of fixed length.
func listMemberTypes(kind *abi.Type) []*abi.Type {
	if kind.T == abi.ArrayTy {
		return slices.Repeat([]*abi.Type{kind.Elem}, kind.Size)
	}
	return kind.TupleElems
}

func isDynamicType(kind *abi.Type) bool {
	return kind.T == abi.SliceTy || kind.T == abi.BytesTy || kind.T == abi.StringTy || slices.ContainsFunc(listMemberTypes(kind), isDynamicType)
}
