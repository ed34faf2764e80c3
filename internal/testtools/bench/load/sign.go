package load

import (
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/devnet"
)

// The defects of invalid submissions.
const (
	wrongChainID = iota
	insufficientGas
	unfundedSender
	zeroSignature
	defectCount
	noDefect = defectCount
)

// buildTransaction returns the signed transaction of r. An Invalid operation is a transfer with one defect.
func (r *request) buildTransaction(nonce uint64, fees Fees) (*types.Transaction, error) {
	return r.signCall(r.buildCall(), nonce, fees)
}

func (r *request) signCall(content call, nonce uint64, fees Fees) (*types.Transaction, error) {
	keyIndex, defect := r.sender, noDefect
	fields := &types.DynamicFeeTx{
		ChainID: big.NewInt(devnet.ChainID), Nonce: nonce, GasTipCap: fees.Tip, GasFeeCap: fees.Cap,
		Gas: content.gasLimit, To: &content.to, Data: content.input,
	}
	if r.operation == Invalid {
		defect = r.random.IntN(defectCount)
	}
	switch defect {
	case wrongChainID:
		fields.ChainID = big.NewInt(devnet.ChainID + 1)
	case insufficientGas:
		fields.Gas = params.TxGas - 1
	case unfundedSender:
		keyIndex += r.plan.dataset.OperatorIndex() + 1
	}
	unsigned, signer := types.NewTx(fields), types.LatestSignerForChainID(fields.ChainID)
	// types.SignTx would need the public key, which costs as much as the signature.
	signature, err := secp256k1.Sign(signer.Hash(unsigned).Bytes(), r.plan.dataset.DeriveAccountKey(keyIndex))
	if err != nil {
		return nil, err
	}
	if defect == zeroSignature {
		clear(signature)
	}
	return unsigned.WithSignature(signer, signature)
}
