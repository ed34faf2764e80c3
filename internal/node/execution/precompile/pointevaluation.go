package precompile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/kzg"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

const (
	pointEvaluationInputBytes = 192
	// secretInG2 is the second G2 point of Ethereum's trusted setup, the only one that verification needs.
	secretInG2 = "0xb5bfd7dd8cdeb128843bc287230af38926187075cbfbefa81009a2ce615ac53d2914e5870cb452d2afaaab24f3499f72" +
		"185cbfee53492714734429b7b38608e23926c911cceceac9a36851477ba4c60b087041de621000edc98edada20c1def2"
)

var pointEvaluationAddress = common.BytesToAddress([]byte{0x0a})

var getVerifyingKey = sync.OnceValue(func() *kzg.VerifyingKey {
	key := new(kzg.VerifyingKey)
	_, _, key.G1, key.G2[0] = bls12381.Generators()
	if _, err := key.G2[1].SetBytes(common.FromHex(secretInG2)); err != nil {
		panic(fmt.Sprintf("decode secretInG2: %v", err))
	}
	for index, point := range key.G2 {
		key.Lines[index] = bls12381.PrecomputeLines(point)
	}
	return key
})

// pointEvaluation is the precompile of EIP-4844. go-ethereum's has the same results, but its first call in a
// process loads the whole trusted setup, which takes seconds.
type pointEvaluation struct{ vm.PrecompiledContract }

// Run takes:
//
//	| versioned hash, 32 | point, 32 | claimed value, 32 | commitment, 48 | proof, 48 |
func (pointEvaluation) Run(input []byte) ([]byte, error) {
	if len(input) != pointEvaluationInputBytes {
		return nil, fmt.Errorf("point evaluation input has %d bytes, expected %d", len(input), pointEvaluationInputBytes)
	}
	if kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(input[96:])) != [common.HashLength]byte(input) {
		return nil, errors.New("mismatched versioned hash")
	}
	var (
		point      fr.Element
		commitment kzg.Digest
		proof      kzg.OpeningProof
	)
	_, commitmentErr := commitment.SetBytes(input[96:144])
	_, proofErr := proof.H.SetBytes(input[144:])
	err := errors.Join(commitmentErr, proofErr, point.SetBytesCanonical(input[32:64]), proof.ClaimedValue.SetBytesCanonical(input[64:96]))
	if err == nil {
		err = kzg.Verify(&commitment, &proof, point, *getVerifyingKey())
	}
	if err != nil {
		return nil, fmt.Errorf("verify KZG proof: %w", err)
	}
	return abiword.Join(abiword.FromUint[uint64](params.BlobTxFieldElementsPerBlob), common.BigToHash(fr.Modulus())), nil
}
