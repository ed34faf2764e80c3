package precompile

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// A call costs baseGas plus its method's itemGas for each item. See journal/decisions/parallel-execution.md.
const (
	baseGas   = 100
	lookupGas = 400
	// storedLookupGas also pays for a storage slot, which may be cold.
	storedLookupGas = lookupGas + params.ColdSloadCostEIP2929
	// cachedSlotGas pays for a system storage slot that is read at most once per block from the database.
	cachedSlotGas = params.WarmStorageReadCostEIP2929
	// reorgGas pays for nine slots that may be cold.
	reorgGas = 9 * lookupGas
	// stallSearchGas pays for the count of stalls, and a binary search among 2^17.
	stallSearchGas = 18 * lookupGas
)

const (
	selectorBytes = 4
	// outpointBytes is an item of getOutputBatch: the txid, then vout big-endian.
	outpointBytes = 36
)

// argumentKind is the ABI type of a method's arguments.
type argumentKind uint8

const (
	staticTuple argumentKind = iota // one item
	wordArray                       // bytes32[]: the length counts items
	packedBytes                     // bytes: the length counts bytes
	slotRange                       // a static tuple that names storage slots, which are the items
	pageRequest                     // a static tuple that ends with a count, which is one less than the items
)

type method struct {
	signature string
	kind      argumentKind
	itemBytes int
	itemGas   uint64
	// answer returns the encoded result, a revertReason, or a view error.
	answer func(c *Contract, items []byte) ([]byte, error)
}

// The items of these methods are txids.
var (
	confirmationsMethod      = &method{"getConfirmations(bytes32)", staticTuple, abiword.Size, lookupGas, (*Contract).getConfirmations}
	confirmationsBatchMethod = &method{"getConfirmationsBatch(bytes32[])", wordArray, abiword.Size, lookupGas, (*Contract).getConfirmationsBatch}
)

var methodsBySelector = indexMethods([]*method{
	{"getOutput(bytes32,uint32)", staticTuple, 2 * abiword.Size, lookupGas, (*Contract).getOutput},
	{"getOutputById(bytes32)", staticTuple, abiword.Size, lookupGas, (*Contract).getOutputByID},
	{"isUnspent(bytes32)", staticTuple, abiword.Size, lookupGas, (*Contract).isUnspent},
	confirmationsMethod,
	{"getOutputBatch(bytes)", packedBytes, outpointBytes, lookupGas, (*Contract).getOutputBatch},
	{"getOutputByIdBatch(bytes32[])", wordArray, abiword.Size, lookupGas, (*Contract).getOutputByIDBatch},
	{"isUnspentBatch(bytes32[])", wordArray, abiword.Size, lookupGas, (*Contract).isUnspentBatch},
	confirmationsBatchMethod,
	{"sumStoredSpendable(address,bytes32,uint8,uint256)", slotRange, slotRangeBytes, storedLookupGas, (*Contract).sumStoredSpendable},
	{"getPin()", staticTuple, 0, 2 * cachedSlotGas, (*Contract).getPin},
	{"getHeader(uint32)", staticTuple, abiword.Size, lookupGas, (*Contract).getHeader},
	{"isOnPinnedChain(bytes32)", staticTuple, abiword.Size, lookupGas, (*Contract).isOnPinnedChain},
	{"getReorg(uint64)", staticTuple, abiword.Size, reorgGas, (*Contract).getReorg},
	{"getSuperfinalHeight()", staticTuple, 0, cachedSlotGas, (*Contract).getSuperfinalHeight},
})

// version3MethodsBySelector has the methods that Contract.EnableVersion3Methods adds.
var version3MethodsBySelector = indexMethods([]*method{
	{"getPinCaughtUpAt(uint64)", staticTuple, abiword.Size, stallSearchGas, (*Contract).getPinCaughtUpAt},
	{"getSpentWindow()", staticTuple, 0, 0, (*Contract).getSpentWindow},
})

var errorSelector = computeSelector("Error(string)")

func computeSelector(signature string) [selectorBytes]byte {
	return [selectorBytes]byte(crypto.Keccak256([]byte(signature)))
}

func indexMethods(methods []*method) map[[selectorBytes]byte]*method {
	index := make(map[[selectorBytes]byte]*method)
	for _, method := range methods {
		index[computeSelector(method.signature)] = method
	}
	return index
}

// findMethod returns nil unless input starts with the selector of an enabled method.
func (c *Contract) findMethod(input []byte) (found *method, isScriptMethod bool) {
	if len(input) < selectorBytes {
		return nil, false
	}
	found = methodsBySelector[[selectorBytes]byte(input)]
	if found == nil && c.hasVersion3Methods {
		found = version3MethodsBySelector[[selectorBytes]byte(input)]
	}
	if found == nil && c.hasScriptMethods {
		return scriptMethodsBySelector[[selectorBytes]byte(input)], true
	}
	return found, false
}

// parseArguments accepts only the canonical layout, so that gas bounds the input's length. items aliases arguments.
func (m *method) parseArguments(arguments []byte) (items []byte, itemCount int, isValid bool) {
	if m.kind == staticTuple {
		return arguments, 1, len(arguments) == m.itemBytes
	}
	if m.kind == slotRange || m.kind == pageRequest {
		if len(arguments) != m.itemBytes {
			return nil, 0, false
		}
		if m.kind == pageRequest {
			return arguments, min(int(arguments[len(arguments)-1]), maxListedOutputs) + 1, true
		}
		return arguments, getSlotCount(arguments), true
	}
	elementBytes := 1
	if m.kind == wordArray {
		elementBytes = abiword.Size
	}
	items, isValid = parseDynamicArgument(arguments, elementBytes)
	return items, len(items) / m.itemBytes, isValid && len(items)%m.itemBytes == 0
}

// parseDynamicArgument returns the content of a sole dynamic argument:
//
//	| offset = 32 | element count | content | zeros up to a word boundary |
func parseDynamicArgument(arguments []byte, elementBytes int) ([]byte, bool) {
	if len(arguments) < 2*abiword.Size || len(arguments)%abiword.Size != 0 {
		return nil, false
	}
	padded := arguments[2*abiword.Size:]
	offset, isOffsetValid := parseUint[uint8](arguments)
	count, isCountValid := parseUint[uint64](arguments[abiword.Size:])
	if !isOffsetValid || offset != abiword.Size || !isCountValid || count > uint64(len(padded)/elementBytes) {
		return nil, false
	}
	var zeros [abiword.Size - 1]byte
	contentBytes := int(count) * elementBytes
	return padded[:contentBytes], bytes.HasPrefix(zeros[:], padded[contentBytes:])
}

// parseUint decodes the first word of encoding, and returns false if the value does not fit T.
func parseUint[T ~uint8 | ~uint32 | ~uint64](encoding []byte) (T, bool) {
	word := [abiword.Size]byte(encoding)
	value := T(abiword.ToUint64(word))
	return value, abiword.FromUint(value) == word
}

// buildDynamicResult overwrites buffer with the encoding of a sole dynamic value, and returns it with its zeroed content.
func buildDynamicResult(buffer *[]byte, elementCount, elementBytes int) (encoding, content []byte) {
	contentWords := (elementCount*elementBytes + abiword.Size - 1) / abiword.Size
	*buffer = append((*buffer)[:0], make([]byte, (2+contentWords)*abiword.Size)...)
	encoding = *buffer
	putWord(encoding, 0, abiword.FromUint[uint8](abiword.Size))
	putWord(encoding, 1, abiword.FromUint(uint64(elementCount)))
	return encoding, encoding[2*abiword.Size:]
}

func putWord(words []byte, index int, word [abiword.Size]byte) {
	copy(words[index*abiword.Size:], word[:])
}

// revertReason is a deterministic refusal of a call.
type revertReason string

const (
	errMalformedInput revertReason = "malformed input"
	errNotPayable     revertReason = "not payable"
	errHeightAbovePin revertReason = "height is above the pin"
	errReorgIndex     revertReason = "reorg index is out of range"
	errPageLength     revertReason = "count is not from 1 to 100"
)

func (r revertReason) Error() string { return string(r) }

// encodeABI returns r as Solidity's Error(string).
func (r revertReason) encodeABI() []byte {
	encoding, content := buildDynamicResult(new([]byte), len(r), 1)
	copy(content, r)
	return slices.Concat(errorSelector[:], encoding)
}
