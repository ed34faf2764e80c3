package loanmodel

import (
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// Call is a decoded transaction.
type Call struct {
	// Signature names the called function.
	Signature string
	// Outpoints and Txids are the external keys in the calldata.
	Outpoints []pinapi.Outpoint
	Txids     []common.Hash
	// prepare, if it is not nil, does the work that depends on the pin alone. It runs before execute,
	// concurrently with that of other calls.
	prepare     func(external *chainmodel.Model)
	preparation sync.WaitGroup
	// execute returns the reason if the call reverts.
	execute func(m *Model, sender common.Address) error
}

// function is a contract function that the model implements.
type function struct {
	signature string
	decode    func(*decoder) *Call
}

type functionTable map[[selectorBytes]byte]function

var (
	lendFunctions = newFunctionTable(
		function{"announcePayments(uint256,uint256)", decodeAnnouncePayments},
		function{"auditPositions(address[])", decodeAuditPositions},
		function{"borrow(uint256)", decodeBorrow},
		function{"checkCollateral(address)", decodeCheckCollateral},
		function{"claimDeposit(address,uint8,bytes32,uint32)", decodeClaimDeposit},
		function{"claimDeposits((address,uint8,bytes32,uint32)[])", decodeClaimDeposits},
		function{"liquidate(bytes32,uint256,bytes)", decodeLiquidate},
		function{"liquidateDeposits((bytes32,uint256)[],bytes)", decodeLiquidateDeposits},
		function{"recordPayouts(bytes32[])", decodeRecordPayouts},
		function{"refreshPayout(bytes32)", decodeRefreshPayout},
		function{"repay(address,uint256)", decodeRepay},
		function{"requestRelease(bytes32,bytes)", decodeRequestRelease},
		function{"setFeeRate(uint16)", decodeSetFeeRate},
		function{"setPrice(uint256)", decodeSetPrice},
	)
	tokenFunctions = newFunctionTable(
		function{"approve(address,uint256)", decodeApprove},
		function{"transfer(address,uint256)", decodeTransfer},
	)
	watchlistFunctions = newFunctionTable(function{"sumUnspentValue(address)", decodeSumUnspentValue})
	probeFunctions     = newFunctionTable(function{"runQueries(address,address[],bytes,uint32,bytes32[],uint32)", decodeRunQueries})
)

func newFunctionTable(functions ...function) functionTable {
	table := make(functionTable)
	for _, entry := range functions {
		table[[selectorBytes]byte(crypto.Keccak256([]byte(entry.signature)))] = entry
	}
	return table
}

// DecodeCall returns nil for a transaction to an address outside book, and an error for a function
// that the model does not implement.
func DecodeCall(book *record.LoanBook, transaction *types.Transaction) (*Call, error) {
	var functions functionTable
	switch recipient := transaction.To(); {
	case recipient == nil || *recipient == common.Address{}:
		return nil, nil
	case *recipient == book.Lend:
		functions = lendFunctions
	case *recipient == book.Token:
		functions = tokenFunctions
	case *recipient == book.Probe:
		functions = probeFunctions
	case *recipient == book.Watchlist:
		functions = watchlistFunctions
	default:
		return nil, nil
	}
	var selector [selectorBytes]byte
	input := transaction.Data()
	arguments := &decoder{data: input[copy(selector[:], input):]}
	called, isImplemented := functions[selector]
	if !isImplemented {
		return nil, fmt.Errorf("the model does not implement selector %x of contract %s", selector, transaction.To())
	}
	call := called.decode(arguments)
	if arguments.isMalformed || transaction.Value().Sign() != 0 {
		call = &Call{execute: func(*Model, common.Address) error { return errors.New("malformed calldata or a nonzero value") }}
	}
	call.Signature = called.signature
	return call, nil
}
