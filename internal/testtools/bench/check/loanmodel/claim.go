package loanmodel

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const maxPositionDeposits = 32

func decodeClaimDeposit(arguments *decoder) *Call {
	account, keyVersion, outpoint := arguments.readAddress(), arguments.readUint(8), arguments.readOutpoint()
	return &Call{
		Outpoints: []pinapi.Outpoint{outpoint},
		execute: func(m *Model, sender common.Address) error {
			return m.claimDeposit(sender, account, keyVersion, outpoint)
		},
	}
}

func (m *Model) claimDeposit(sender, account common.Address, keyVersion uint64, outpoint pinapi.Outpoint) error {
	if account == (common.Address{}) {
		return errors.New("ZeroAccount")
	}
	if err := m.checkPinAge(); err != nil {
		return err
	}
	claimed := deposit{id: chainmodel.ComputeOutputID(outpoint), output: m.external.FindOutput(outpoint)}
	answer := m.queryOutput(claimed.output)
	switch {
	case answer.Status == chainmodel.StatusAbsent:
		return errors.New("OutputNotFound")
	case m.owners[claimed.id] != common.Address{}:
		return errors.New("AlreadyCredited")
	case keyVersion != 0:
		return errors.New("UnknownKeyVersion")
	case answer.ScriptHash != sha256.Sum256(BuildDepositScript(m.book, m.chainID, account)):
		return errors.New("ScriptMismatch")
	case answer.Status != chainmodel.StatusUnspent:
		return errors.New("OutputSpent")
	case answer.Value < m.book.Parameters.MinDepositValue:
		return errors.New("DepositTooSmall")
	case !IsSpendable(answer):
		return errors.New("InsufficientConfirmations")
	}
	setEntry(m, m.owners, claimed.id, account)
	if len(m.positions[account].deposits) == maxPositionDeposits && (sender != account || !m.evictSmallerDeposit(account, answer.Value)) {
		return errors.New("PositionFull")
	}
	current := m.positions[account]
	current.deposits = append(current.deposits, claimed)
	setEntry(m, m.positions, account, current)
	m.emitEvent(m.book.Lend, eventDepositCredited, encodeAddress(account), claimed.id, outpoint.Txid, encodeUint(uint64(outpoint.Vout)), encodeUint(answer.Value))
	return nil
}

// evictSmallerDeposit evicts the first deposit that counts least, if it counts less than value.
func (m *Model) evictSmallerDeposit(account common.Address, value uint64) bool {
	m.recheckCollateral(account)
	deposits := m.positions[account].deposits
	smallest := slices.MinFunc(deposits, func(a, b deposit) int { return cmp.Compare(m.getCollateralValue(a), m.getCollateralValue(b)) })
	if m.getCollateralValue(smallest) >= value {
		return false
	}
	m.evictDeposit(account, slices.Index(deposits, smallest))
	return true
}

func (m *Model) evictDeposit(account common.Address, index int) {
	held := m.positions[account].deposits[index]
	m.emitEvent(m.book.Lend, eventDepositEvicted, encodeAddress(account), held.id)
	setEntry(m, m.evicted, held.id, held.output)
	m.removeDeposit(account, index)
}

// BuildDepositScript returns the output script of the deposits of account.
func BuildDepositScript(book *record.LoanBook, chainID uint64, account common.Address) []byte {
	const keyVersion = 0
	commitment := crypto.Keccak256(encodeUint(chainID).Bytes(), encodeAddress(book.Lend).Bytes(), encodeAddress(account).Bytes(), encodeUint(keyVersion).Bytes())
	witnessHash := sha256.Sum256(slices.Concat(
		[]byte{txscript.OP_DATA_32}, commitment, []byte{txscript.OP_DROP, txscript.OP_DATA_33}, book.CustodianKey, []byte{txscript.OP_CHECKSIG},
	))
	return append([]byte{txscript.OP_0, txscript.OP_DATA_32}, witnessHash[:]...)
}

func (m *Model) checkPinAge() error {
	if m.now-m.pinMovedAt > uint64(m.book.Parameters.MaxPinAge) {
		return errors.New("StalePin")
	}
	return nil
}

// checkPinRecovery is checkPinAge, and also fails until graceSeconds after a stale pin has caught up.
func (m *Model) checkPinRecovery(graceSeconds uint64) error {
	switch err := m.checkPinAge(); {
	case err != nil || m.stallEndedAt == 0:
		return err
	case m.caughtUpAt == 0:
		return errors.New("PinCatchingUp")
	case m.now < m.caughtUpAt+graceSeconds:
		return errors.New("LiquidationGracePeriod")
	}
	return nil
}
