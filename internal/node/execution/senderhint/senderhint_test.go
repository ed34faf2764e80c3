package senderhint

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint/multiexp"
)

var signer = types.LatestSignerForChainID(big.NewInt(77))

func signTransaction(signer types.Signer, keyIndex int, nonce uint64) *types.Transaction {
	contents := []types.TxData{&types.LegacyTx{Nonce: nonce}, &types.AccessListTx{Nonce: nonce}, &types.DynamicFeeTx{Nonce: nonce}, &types.SetCodeTx{Nonce: nonce}}
	return types.MustSignNewTx(crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, keyIndex))), signer, contents[nonce%4])
}

func buildClaims(t testing.TB, claimCount, keyCount int) (claims []Claim, senders []common.Address) {
	for index := range claimCount {
		transaction := signTransaction(signer, index%keyCount, uint64(index))
		signature, isWellFormed := ParseSignature(signer, transaction)
		require.True(t, isWellFormed)
		hint, err := signature.RecoverHint()
		require.NoError(t, err)
		sender, err := types.Sender(signer, transaction)
		require.NoError(t, err)
		claims, senders = append(claims, Claim{signature, hint}), append(senders, sender)
	}
	return claims, senders
}

func TestValidBatchesReturnTheRecoveredSenders(t *testing.T) {
	t.Parallel()
	claims, expected := buildClaims(t, 2048, 1500)
	for _, count := range []int{1, 2, 33, 300, 2048} {
		// A repeated claim puts equal points in one sum.
		senders, isValid := VerifyBatch(slices.Concat(claims[:count], claims[:1]), 4)
		require.True(t, isValid, count)
		require.Equal(t, slices.Concat(expected[:count], expected[:1]), senders)
	}
}

func negateCoordinate(coordinate []byte) {
	new(big.Int).Sub(crypto.S256().Params().P, new(big.Int).SetBytes(coordinate)).FillBytes(coordinate)
}

func TestOneWrongClaimFailsTheBatch(t *testing.T) {
	t.Parallel()
	for name, corruptClaims := range map[string]func(claims []Claim){
		"key of another sender": func(claims []Claim) { *claims[0].Hint.getPublicKey() = *claims[1].Hint.getPublicKey() },
		"negated key":           func(claims []Claim) { negateCoordinate(claims[0].Hint[coordinateBytes:publicKeyBytes]) },
		"key off the curve":     func(claims []Claim) { claims[0].Hint[publicKeyBytes-1] ^= 2 },
		"nonce off the curve":   func(claims []Claim) { claims[0].Hint[Size-1] ^= 2 },
		"another hash":          func(claims []Claim) { claims[0].hash[0] ^= 1 },
		// The next three satisfy the sum of the unweighted equations.
		"key of the other parity": func(claims []Claim) {
			flipped := claims[0].Signature
			flipped.encoding[crypto.RecoveryIDOffset] ^= 1
			claims[0].Hint, _ = flipped.RecoverHint()
		},
		"key at infinity": func(claims []Claim) {
			curve, claim := crypto.S256().Params(), Claim{Hint: new(Hint)}
			curve.Gx.FillBytes(claim.getR())
			curve.Gy.FillBytes(claim.Hint[publicKeyBytes:])
			claim.hash[0], claim.getS()[0] = 1, 1
			claims[0] = claim
		},
		"errors that cancel": func(claims []Claim) {
			claims[1] = claims[0]
			claims[0].hash = common.BigToHash(new(big.Int).Add(claims[0].hash.Big(), common.Big1))
			claims[1].hash = common.BigToHash(new(big.Int).Sub(claims[1].hash.Big(), common.Big1))
		},
	} {
		claims, _ := buildClaims(t, 40, 30)
		corruptClaims(claims)
		_, isValid := VerifyBatch(claims, 4)
		require.False(t, isValid, name)
	}
}

func FuzzHintsAgreeWithGoEthereum(f *testing.F) {
	transactions := types.Transactions{signTransaction(types.HomesteadSigner{}, 0, 0)}
	for nonce := range uint64(4) {
		transactions = append(transactions, signTransaction(signer, 0, nonce), signTransaction(types.LatestSignerForChainID(common.Big1), 0, nonce))
	}
	v, r, s := signTransaction(signer, 0, 2).RawSignatureValues()
	highS, offCurveR := new(big.Int).Sub(crypto.S256().Params().N, s), big.NewInt(5)
	for _, values := range [][3]*big.Int{{v, r, highS}, {v, offCurveR, s}, {v, r, common.Big0}, {common.Big2, r, s}, {common.Big256, r, s}} {
		transactions = append(transactions, types.NewTx(&types.DynamicFeeTx{ChainID: signer.ChainID(), V: values[0], R: values[1], S: values[2]}))
	}
	for _, transaction := range transactions {
		raw, err := transaction.MarshalBinary()
		require.NoError(f, err)
		f.Add(raw, uint8(0), uint8(0))
		f.Add(raw, uint8(Size-1), uint8(1))
	}
	f.Fuzz(func(t *testing.T, raw []byte, offset, flippedBits uint8) {
		transaction := new(types.Transaction)
		if transaction.UnmarshalBinary(raw) != nil {
			return
		}
		expected, expectedErr := types.Sender(signer, transaction)
		signature, isWellFormed := ParseSignature(signer, transaction)
		if !isWellFormed {
			require.True(t, expectedErr != nil || !transaction.Protected())
			return
		}
		hint, err := signature.RecoverHint()
		if require.Equal(t, expectedErr, err); err != nil {
			return
		}
		hint[offset%Size] ^= flippedBits
		senders, isValid := VerifyBatch([]Claim{{signature, hint}}, 1)
		if require.Equal(t, flippedBits == 0, isValid); isValid {
			require.Equal(t, []common.Address{expected}, senders)
		}
	})
}

// A false rejection would change a block's work, so the multiplication must handle equal and opposite points at each size.
func TestVerifyBatchAcceptsRepeatedNoncePoints(t *testing.T) {
	t.Parallel()
	templates, _ := buildClaims(t, 1, 1)
	claims := make([]Claim, 2048)
	for index := range claims {
		signature := templates[0].Signature
		signature.hash = crypto.Keccak256Hash(fmt.Append(nil, index))
		signature.encoding[crypto.RecoveryIDOffset] = byte(index % 2)
		hint, err := signature.RecoverHint()
		require.NoError(t, err)
		claims[index] = Claim{signature, hint}
	}
	for _, count := range []int{1, 32, 500, len(claims)} {
		for _, threadCount := range []int{1, 8} {
			senders, isValid := VerifyBatch(claims[:count], threadCount)
			require.True(t, isValid, "%d claims, %d threads", count, threadCount)
			require.Equal(t, claims[count-1].Hint.ComputeSender(), senders[count-1])
		}
	}
}

// VerifyBatch reaches isZero with a valid batch only if confirmZero fails, so each has its own test.
func TestBothMultiplicationsAcceptOnlyAZeroSum(t *testing.T) {
	t.Parallel()
	_, generator := secp256k1.Generators()
	for _, count := range []int{1, 32, 500, 2048} {
		// The logarithms repeat and change their sign, so the points are equal or opposite.
		logarithms, scalars := make([]fr.Element, count), make([]fr.Element, count)
		var generatorScalar, product fr.Element
		for index := range logarithms {
			logarithms[index].SetInt64(int64(index%4*2 - 3))
			scalars[index].SetBytes(crypto.Keccak256(fmt.Append(nil, index)))
			generatorScalar.Sub(&generatorScalar, product.Mul(&logarithms[index], &scalars[index]))
		}
		terms := &combination{secp256k1.BatchScalarMultiplicationG1(&generator, logarithms), scalars}
		require.True(t, terms.isZero(&generatorScalar, 4), count)
		require.Equal(t, multiexp.IsSupported(), terms.confirmZero(&generatorScalar), count)
		for _, wrongScalar := range []*fr.Element{new(fr.Element), new(fr.Element).Neg(&generatorScalar)} {
			require.False(t, terms.isZero(wrongScalar, 4), count)
			require.False(t, terms.confirmZero(wrongScalar), count)
		}
	}
}

// BenchmarkVerifyBatch has distinct senders, which is the worst case. Use -cpu 1.
func BenchmarkVerifyBatch(b *testing.B) {
	claims, _ := buildClaims(b, 2048, 2048)
	b.Run("Recovery", func(b *testing.B) {
		for b.Loop() {
			_, _ = crypto.Ecrecover(claims[0].hash[:], claims[0].encoding[:])
		}
	})
	for _, count := range []int{3, 32, 100, 300, 400, 1000, 2048} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				VerifyBatch(claims[:count], 4)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/op")
		})
	}
}
