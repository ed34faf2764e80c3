// Package precompile implements contracts/src/IExternalChain.sol at system.Address.
//
// An answer depends only on the input, the view and the state, and gas depends only on
// the input. A view error is never an answer: it cancels the EVM and is reported by Contract.Err,
// and the caller must then discard everything that the EVM computed.
package precompile

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// Call is one query with its answer, both in the ABI encoding.
type Call struct {
	Input, Output []byte
	IsReverted    bool
	// StoredIDs are the output ids that the call read from storage.
	StoredIDs []common.Hash
}

// Contract is the precompile of one EVM. It is not safe for concurrent use.
type Contract struct {
	// Trace, if set, receives each call that Summary.Digest covers. It must not retain the slices.
	Trace func(Call)

	view    bitcoin.View
	records system.Records
	slots   SlotReader
	cancel  func()

	digest hash.Hash
	// digestInput buffers the short writes to digest.
	digestInput *bufio.Writer
	hasCalls    bool
	queryCount  uint64
	failure     error
	// hasValue is set from go-ethereum's transfer to the precompile until its revert.
	hasValue bool

	rejectsValue       bool
	hasVersion3Methods bool
	hasScriptMethods   bool
	spentWindow        uint32

	// Scratch buffers, reused between calls.
	digestPrefix [9]byte
	result       []byte
	storedIDs    []common.Hash
	ids          []bitcoin.OutputID
	outpoints    []wire.OutPoint
	outputs      []bitcoin.Output
}

// New returns a precompile that calls cancel if view fails. The caller keeps ownership of view.
func New(view bitcoin.View, slots SlotReader, records system.Records, cancel func()) *Contract {
	contract := &Contract{view: view, records: records, slots: slots, cancel: cancel, digest: sha256.New()}
	contract.digestInput = bufio.NewWriter(contract.digest)
	return contract
}

// RejectValue makes each later call of c revert if it transfers native tokens, which nobody could withdraw.
func (c *Contract) RejectValue() { c.rejectsValue = true }

// EnableVersion3Methods adds getPinCaughtUpAt and getSpentWindow. Below rules version 3, their selectors are malformed input.
func (c *Contract) EnableVersion3Methods(spentWindow uint32) {
	c.hasVersion3Methods, c.spentWindow = true, spentWindow
}

// Query is the parsed input of a call.
type Query struct {
	Gas uint64
	// ItemCount is the number of lookups that the input asks for, or 0 if it is malformed.
	ItemCount int
	// TxidCount is ItemCount for a method that looks up whole transactions, and otherwise 0.
	TxidCount int
	// SearchWork is the part of Gas that counts as work in full, in place of ItemCount. Only the script methods have any.
	SearchWork uint64
	// method is nil if the input is malformed.
	method       *method
	input, items []byte
}

// ParseQuery takes constant time. The result aliases input.
func (c *Contract) ParseQuery(input []byte) Query {
	if method, isScriptMethod := c.findMethod(input); method != nil {
		if items, itemCount, isValid := method.parseArguments(input[selectorBytes:]); isValid {
			itemsGas := method.itemGas * uint64(itemCount)
			if isScriptMethod {
				return Query{Gas: baseGas + itemsGas, SearchWork: itemsGas, method: method, input: input, items: items}
			}
			query := Query{Gas: baseGas + itemsGas, ItemCount: itemCount, method: method, input: input, items: items}
			if method == confirmationsMethod || method == confirmationsBatchMethod {
				query.TxidCount = itemCount
			}
			return query
		}
	}
	return Query{Gas: baseGas}
}

// AnswerQuery runs a call, which transferred native tokens if hasValue. The output is valid until the next call, which also
// replaces the EVM's return data.
func (c *Contract) AnswerQuery(query *Query, hasValue bool) ([]byte, error) {
	if query.method == nil {
		// This is not a query: the result is the same in every view, and the gas does not pay for hashing the input.
		return errMalformedInput.encodeABI(), vm.ErrExecutionReverted
	}
	if hasValue && c.rejectsValue {
		return errNotPayable.encodeABI(), vm.ErrExecutionReverted
	}
	c.storedIDs = c.storedIDs[:0]
	output, err := query.method.answer(c, query.items)
	if reason, isRevert := errors.AsType[revertReason](err); isRevert {
		output, err = reason.encodeABI(), vm.ErrExecutionReverted
	} else if err != nil {
		c.failure = fmt.Errorf("answer %s at pin %s: %w", query.method.signature, c.view.Pin(), err)
		c.cancel()
		return nil, c.failure
	}
	c.updateDigest(query.input, output, err != nil)
	if c.Trace != nil {
		c.Trace(Call{Input: query.input, Output: output, IsReverted: err != nil, StoredIDs: c.storedIDs})
	}
	return output, err
}

// encodeTuple is abiword.Join with the result in a buffer of c.
func (c *Contract) encodeTuple(words ...[abiword.Size]byte) []byte {
	c.result = abiword.AppendWords(c.result[:0], words...)
	return c.result
}

// updateDigest appends one query to the digest. Lengths are 4 bytes big-endian:
//
//	| input length | output length | reverted, 1 | input | output |
func (c *Contract) updateDigest(input, output []byte, isReverted bool) {
	c.hasCalls, c.digestPrefix = true, [9]byte{}
	binary.BigEndian.PutUint32(c.digestPrefix[0:], uint32(len(input)))
	binary.BigEndian.PutUint32(c.digestPrefix[4:], uint32(len(output)))
	if isReverted {
		c.digestPrefix[8] = 1
	}
	for _, part := range [...][]byte{c.digestPrefix[:], input, output} {
		_, _ = c.digestInput.Write(part) // A hash does not fail.
	}
}

// Summary describes the calls of one transaction, whether or not the calling frames reverted.
type Summary struct {
	// Digest is the SHA-256 of every query and answer in call order, or nil if there was none.
	Digest []byte
	// LookupCount is the number of output and confirmation lookups. A script method counts as one.
	LookupCount uint64
}

// TakeSummary returns the summary of the calls since the previous TakeSummary.
func (c *Contract) TakeSummary() Summary {
	summary := Summary{LookupCount: c.queryCount}
	if c.hasCalls {
		_ = c.digestInput.Flush()
		summary.Digest = c.digest.Sum(nil)
		c.digest.Reset()
	}
	c.hasCalls, c.queryCount = false, 0
	return summary
}

// Err returns a non-nil error if the view has failed.
func (c *Contract) Err() error { return c.failure }
