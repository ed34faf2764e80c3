package lend

import (
	"crypto/sha256"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// DepositScheme derives the deposit addresses of one custodian key of one deployment, as the
// contract's getDepositScript does.
type DepositScheme struct {
	ChainID      uint64
	Contract     common.Address
	KeyVersion   uint8
	CustodianKey *btcec.PublicKey
}

// BuildWitnessScript returns the script that the custodian reveals to spend a deposit of account:
//
//	<keccak256(abi.encode(chain ID, contract, account, key version))> OP_DROP <key> OP_CHECKSIG
func (s DepositScheme) BuildWitnessScript(account common.Address) []byte {
	commitment := crypto.Keccak256(
		common.BigToHash(new(big.Int).SetUint64(s.ChainID)).Bytes(),
		common.LeftPadBytes(s.Contract[:], common.HashLength),
		common.LeftPadBytes(account[:], common.HashLength),
		common.LeftPadBytes([]byte{s.KeyVersion}, common.HashLength),
	)
	return slices.Concat(
		[]byte{txscript.OP_DATA_32}, commitment, []byte{txscript.OP_DROP},
		[]byte{txscript.OP_DATA_33}, s.CustodianKey.SerializeCompressed(), []byte{txscript.OP_CHECKSIG},
	)
}

// BuildOutputScript returns the P2WSH script that a deposit for account pays.
func (s DepositScheme) BuildOutputScript(account common.Address) []byte {
	program := sha256.Sum256(s.BuildWitnessScript(account))
	return append([]byte{txscript.OP_0, txscript.OP_DATA_32}, program[:]...)
}
