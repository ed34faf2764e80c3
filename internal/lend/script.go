package lend

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// DepositScheme derives the deposit addresses of one key version of one deployment, as the
// contract's getDepositScript does.
type DepositScheme struct {
	ChainID    uint64
	Contract   common.Address
	KeyVersion uint8
	Keys       KeySet
}

// ComputeCommitment returns keccak256(abi.encode(chain ID, contract, account, key version)).
func (s DepositScheme) ComputeCommitment(account common.Address) []byte {
	return crypto.Keccak256(
		common.BigToHash(new(big.Int).SetUint64(s.ChainID)).Bytes(),
		common.LeftPadBytes(s.Contract[:], common.HashLength),
		common.LeftPadBytes(account[:], common.HashLength),
		common.LeftPadBytes([]byte{s.KeyVersion}, common.HashLength),
	)
}

// BuildWitnessScript returns the script that a spend of a deposit of account reveals. It is the Miniscript
// and_v(v:sha256(H),or_d(multi(k,...),multi(m,...))), in which the preimage of H is the commitment:
//
//	OP_SIZE 32 OP_EQUALVERIFY OP_SHA256 <H> OP_EQUALVERIFY <KeySet.Encode>
//
// That of a single key is:
//
//	<commitment> OP_DROP <key> OP_CHECKSIG
func (s DepositScheme) BuildWitnessScript(account common.Address) []byte {
	commitment := s.ComputeCommitment(account)
	if s.Keys.IsSingleKey() {
		return slices.Concat([]byte{txscript.OP_DATA_32}, commitment, []byte{txscript.OP_DROP, txscript.OP_DATA_33}, s.Keys.Encode(), []byte{txscript.OP_CHECKSIG})
	}
	digest := sha256.Sum256(commitment)
	return slices.Concat(
		[]byte{txscript.OP_SIZE, txscript.OP_DATA_1, sha256.Size, txscript.OP_EQUALVERIFY, txscript.OP_SHA256, txscript.OP_DATA_32},
		digest[:], []byte{txscript.OP_EQUALVERIFY}, s.Keys.Encode(),
	)
}

// BuildOutputScript returns the P2WSH script that a deposit for account pays.
func (s DepositScheme) BuildOutputScript(account common.Address) []byte {
	program := sha256.Sum256(s.BuildWitnessScript(account))
	return append([]byte{txscript.OP_0, txscript.OP_DATA_32}, program[:]...)
}

// SignSpend sets the witness of transaction, whose only input is a deposit of account with value. keys must complete a quorum.
func (s DepositScheme) SignSpend(transaction *wire.MsgTx, account common.Address, value uint64, keys ...*btcec.PrivateKey) error {
	spend, signatures := Spend{s, account, value, transaction}, make(Signatures)
	for _, key := range keys {
		if err := spend.AddSignature(signatures, key.PubKey(), spend.Sign(key)); err != nil {
			return err
		}
	}
	signed, err := spend.Finalize(signatures)
	if err == nil {
		transaction.TxIn[0].Witness = signed.TxIn[0].Witness
	}
	return err
}

// Errors of a Spend.
var (
	ErrInvalidSignature = errors.New("no valid signature of the payment")
	ErrNoQuorum         = errors.New("too few signatures")
)

// Spend is a transaction whose only input is a deposit of Account with Value.
type Spend struct {
	Scheme      DepositScheme
	Account     common.Address
	Value       uint64
	Transaction *wire.MsgTx
}

// Signatures holds valid signatures of one Spend, by compressed public key.
type Signatures map[btcec.SerializedKey][]byte

func (s Spend) computeSignatureHash() []byte {
	hashes := txscript.NewTxSigHashes(s.Transaction, txscript.NewCannedPrevOutputFetcher(nil, int64(s.Value)))
	hash, err := txscript.CalcWitnessSigHash(s.Scheme.BuildWitnessScript(s.Account), hashes, txscript.SigHashAll, s.Transaction, 0, int64(s.Value))
	if err != nil {
		panic(err) // The script is well formed, and the input exists.
	}
	return hash
}

// Sign returns the SIGHASH_ALL signature of key.
func (s Spend) Sign(key *btcec.PrivateKey) []byte {
	return append(ecdsa.Sign(key, s.computeSignatureHash()).Serialize(), byte(txscript.SigHashAll))
}

// AddSignature adds signature to signatures if it is a SIGHASH_ALL signature of s by key, which must be in a quorum.
// Any other hash type would let a miner change the outputs.
func (s Spend) AddSignature(signatures Signatures, key *btcec.PublicKey, signature []byte) error {
	if !s.Scheme.Keys.HasKey(key) {
		return fmt.Errorf("%w: public key %x is not in key version %d", ErrInvalidSignature, key.SerializeCompressed(), s.Scheme.KeyVersion)
	}
	encoding, signsAll := bytes.CutSuffix(signature, []byte{byte(txscript.SigHashAll)})
	parsed, err := ecdsa.ParseDERSignature(encoding)
	if !signsAll || err != nil || !parsed.Verify(s.computeSignatureHash(), key) {
		return fmt.Errorf("%w by public key %x", ErrInvalidSignature, key.SerializeCompressed())
	}
	// Serialize selects the low S, without which peers do not relay the transaction.
	signatures[btcec.ToSerialized(key)] = append(parsed.Serialize(), byte(txscript.SigHashAll))
	return nil
}

// selectSignatures returns the operands of OP_CHECKMULTISIG that signatures supply: its empty dummy element, and up to
// Threshold signatures in the order of the keys.
func (q Quorum) selectSignatures(signatures Signatures) wire.TxWitness {
	operands := wire.TxWitness{nil}
	for _, key := range q.Keys {
		if signature := signatures[btcec.ToSerialized(key)]; signature != nil && len(operands) <= q.Threshold {
			operands = append(operands, signature)
		}
	}
	return operands
}

// Finalize returns a copy of the transaction with its witness. The txid does not depend on the quorum that signs.
func (s Spend) Finalize(signatures Signatures) (*wire.MsgTx, error) {
	keys := s.Scheme.Keys
	signerOperands, coldOperands := keys.Signers.selectSignatures(signatures), keys.Cold.selectSignatures(signatures)
	hasSignerQuorum := len(signerOperands) > keys.Signers.Threshold
	var witness wire.TxWitness
	switch {
	case hasSignerQuorum && keys.IsSingleKey():
		witness = signerOperands[1:]
	case hasSignerQuorum:
		witness = slices.Concat(signerOperands, wire.TxWitness{s.Scheme.ComputeCommitment(s.Account)})
	case !keys.IsSingleKey() && len(coldOperands) > keys.Cold.Threshold:
		// Empty signatures make the signers' OP_CHECKMULTISIG false.
		witness = slices.Concat(coldOperands, make(wire.TxWitness, keys.Signers.Threshold+1), wire.TxWitness{s.Scheme.ComputeCommitment(s.Account)})
	default:
		return nil, fmt.Errorf("%w: %d of %d from signers, and %d of %d from cold keys", ErrNoQuorum,
			len(signerOperands)-1, keys.Signers.Threshold, len(coldOperands)-1, keys.Cold.Threshold)
	}
	signed := s.Transaction.Copy()
	signed.TxIn[0].Witness = slices.Concat(witness, wire.TxWitness{s.Scheme.BuildWitnessScript(s.Account)})
	return signed, nil
}
