package ecrecover

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func recoverWithReference(request *Request) (common.Address, error) {
	signature := slices.Concat(request.R.PaddedBytes(32), request.S.PaddedBytes(32), []byte{0})
	if request.IsYOdd {
		signature[crypto.RecoveryIDOffset] = 1
	}
	key, err := crypto.Ecrecover(request.Hash[:], signature)
	if err != nil {
		return common.Address{}, err
	}
	return common.BytesToAddress(crypto.Keccak256(key[1:])), nil
}

// requireReferenceResults also requires that every valid signature takes the fast path.
func requireReferenceResults(t *testing.T, requests []Request) {
	if !isSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	if len(requests)%LaneCount == 1 {
		requests = append(requests, Request{})
	}
	RecoverSigners(requests)
	for _, request := range requests {
		expected, err := recoverWithReference(&request)
		require.Equal(t, err == nil, request.IsRecovered, "request %+v", request)
		require.Equal(t, expected, request.Signer, "request %+v", request)
	}
}

// newRandomRequests returns signatures of which about half are valid.
func newRandomRequests(count int) []Request {
	requests := make([]Request, count)
	for index := range requests {
		request := &requests[index]
		request.Hash = crypto.Keccak256Hash(binary.BigEndian.AppendUint32(nil, uint32(index)))
		request.R.SetBytes(crypto.Keccak256(request.Hash[:], []byte("r")))
		request.S.SetBytes(crypto.Keccak256(request.Hash[:], []byte("s")))
		request.IsYOdd = request.Hash[0]%2 == 1
	}
	return requests
}

func TestRandomSignaturesMatchLibsecp256k1(t *testing.T) {
	for _, count := range []int{0, 2, 7, 8, 11, 10_000} {
		requireReferenceResults(t, newRandomRequests(count))
	}
}

// With R = G and s = ±hash, the two terms are equal or opposite, and the key can be the point at infinity.
func TestBoundaryValuesMatchLibsecp256k1(t *testing.T) {
	lambda := uint256.MustFromHex("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72")
	var values []uint256.Int
	for _, center := range []*uint256.Int{{}, {2: 1}, {3: 1 << 16}, order, new(uint256.Int).Rsh(order, 1), prime, lambda, &generator.x} {
		values = append(values, *new(uint256.Int).SubUint64(center, 1), *center, *new(uint256.Int).AddUint64(center, 1))
	}
	var requests []Request
	for _, r := range values {
		for _, s := range values {
			for _, hash := range values {
				// The last request makes s and hash the scalars of the terms.
				scaledHash := multiplyScalars(&hash, &r)
				requests = append(requests,
					Request{Hash: hash.Bytes32(), R: r, S: s}, Request{Hash: hash.Bytes32(), R: r, S: s, IsYOdd: true},
					Request{Hash: scaledHash.Bytes32(), R: r, S: multiplyScalars(&s, &r)})
			}
		}
	}
	requireReferenceResults(t, requests)
}

func FuzzRecoverSigners(f *testing.F) {
	f.Add([]byte{1}, generator.x.Bytes(), []byte{2}, true)
	f.Fuzz(func(t *testing.T, hash, r, s []byte, isYOdd bool) {
		request := Request{Hash: common.BytesToHash(hash), R: *new(uint256.Int).SetBytes(r), S: *new(uint256.Int).SetBytes(s), IsYOdd: isYOdd}
		requireReferenceResults(t, append(newRandomRequests(2), request))
	})
}

// One iteration is LaneCount valid signatures.
func BenchmarkRecoverSigners(b *testing.B) {
	requests := slices.DeleteFunc(newRandomRequests(64), func(request Request) bool {
		_, err := recoverWithReference(&request)
		return err != nil
	})[:LaneCount]
	b.Run("IFMA", func(b *testing.B) {
		for b.Loop() {
			RecoverSigners(requests)
		}
	})
	b.Run("libsecp256k1", func(b *testing.B) {
		for b.Loop() {
			for index := range requests {
				_, _ = recoverWithReference(&requests[index])
			}
		}
	})
}
