package loanmodel

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
)

func decodeRunQueries(arguments *decoder) *Call {
	lend, accounts := arguments.readAddress(), arguments.readAddresses()
	outpoints, singleOutpointCount := arguments.readPackedOutpoints(), int(arguments.readUint(32))
	txids, singleTxidCount := arguments.readWords(), int(arguments.readUint(32))
	var digest common.Hash
	prepare := func(external *chainmodel.Model) { digest = hashAnswers(external, outpoints, txids) }
	return &Call{Outpoints: outpoints, Txids: txids, prepare: prepare, execute: func(m *Model, _ common.Address) error {
		if singleOutpointCount > len(outpoints) || singleTxidCount > len(txids) {
			return errors.New("a single-call count exceeds the length of its list")
		}
		if len(accounts) > 0 {
			if lend != m.book.Lend {
				return errors.New("the lend argument is not the lending contract")
			}
			m.auditPositions(accounts)
		}
		m.outcome.QueryCount += uint64(len(outpoints) + len(txids))
		m.emitEvent(m.book.Probe, eventQueriesAnswered, digest)
		return nil
	}}
}

func decodeSumUnspentValue(arguments *decoder) *Call {
	account := arguments.readAddress()
	return &Call{execute: func(m *Model, _ common.Address) error {
		var value uint64
		for _, output := range m.watchlists[account] {
			if answer := m.queryOutput(output); answer.Status == chainmodel.StatusUnspent {
				value += answer.Value
			}
		}
		m.emitEvent(m.book.Watchlist, eventUnspentValueSummed, encodeAddress(account), encodeUint(value))
		return nil
	}}
}

func hashAnswers(external *chainmodel.Model, outpoints []pinapi.Outpoint, txids []common.Hash) common.Hash {
	answers := make([]byte, 0, (2*len(outpoints)+len(txids))*wordBytes)
	for _, outpoint := range outpoints {
		answer := external.GetOutput(outpoint)
		answers = append(append(answers, encodeSummary(answer).Bytes()...), answer.ScriptHash[:]...)
	}
	for _, txid := range txids {
		answers = append(answers, encodeUint(uint64(external.GetConfirmations(txid))).Bytes()...)
	}
	return crypto.Keccak256Hash(answers)
}

// encodeSummary packs these bits: value 0-63, height 64-95, confirmations 96-127, spent height
// 128-159, status 160-167, coinbase 168.
func encodeSummary(answer chainmodel.Answer) common.Hash {
	summary := uint256.Int{answer.Value, uint64(answer.Height) | uint64(answer.Confirmations)<<32, uint64(answer.SpentHeight) | uint64(answer.Status)<<32}
	if answer.IsCoinbase {
		summary[2] |= 1 << 40
	}
	return encodeAmount(summary)
}
