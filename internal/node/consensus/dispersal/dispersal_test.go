package dispersal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func newTestCodec(validatorCount int) *Codec {
	set, _ := quorumtest.NewSet(validatorCount)
	return NewCodec(set)
}

func generatePayload(byteCount int) []byte {
	payload := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

// decodeFromPrefix adds shards, each twice, until there are enough.
func decodeFromPrefix(codec *Codec, commitment Commitment, shards []Shard) ([]byte, error) {
	assembler := codec.NewAssembler(commitment)
	for _, shard := range shards {
		if assembler.AddShard(shard); assembler.AddShard(shard) {
			break
		}
	}
	return assembler.DecodePayload()
}

func TestParityShardsRebuildThePayloadForEverySetSize(t *testing.T) {
	for validatorCount := 1; validatorCount <= quorum.MaxValidators; validatorCount += 1 + validatorCount/200*103 {
		codec, payload := newTestCodec(validatorCount), generatePayload(5000)
		commitment, shards := codec.EncodePayload(payload)
		slices.Reverse(shards)
		require.NoError(t, codec.VerifyShard(commitment, shards[0]))
		decoded, err := decodeFromPrefix(codec, commitment, shards)
		require.NoError(t, err, "%d validators", validatorCount)
		require.Equal(t, payload, decoded)
	}
}

func TestAnySubsetRebuildsThePayload(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		codec, payload := newTestCodec(rapid.IntRange(1, 160).Draw(t, "validators")), generatePayload(rapid.IntRange(0, 9000).Draw(t, "bytes"))
		commitment, shards := codec.EncodePayload(payload)
		decoded, err := decodeFromPrefix(codec, commitment, rapid.Permutation(shards).Draw(t, "order"))
		require.NoError(t, err)
		require.Equal(t, payload, decoded)
	})
}

func TestInconsistentShardsAreRejectedFromEverySubset(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		codec, payload := newTestCodec(rapid.IntRange(2, 160).Draw(t, "validators")), generatePayload(rapid.IntRange(0, 9000).Draw(t, "bytes"))
		contents := codec.computeCodeword(payload)
		rapid.SampledFrom(contents).Draw(t, "shard")[rapid.IntRange(0, len(contents[0])-1).Draw(t, "offset")]++
		commitment, shards := CommitShards(uint32(len(payload)), contents)
		for _, shard := range shards {
			require.NoError(t, codec.VerifyShard(commitment, shard))
		}
		_, err := decodeFromPrefix(codec, commitment, rapid.Permutation(shards).Draw(t, "order"))
		require.ErrorIs(t, err, errkind.ErrInvalid)
	})
}

func TestModifiedShardFailsVerification(t *testing.T) {
	codec := newTestCodec(7)
	for name, modify := range map[string]func(*Shard){
		"data":          func(s *Shard) { s.Data[0]++ },
		"length":        func(s *Shard) { s.Data = s.Data[1:] },
		"index":         func(s *Shard) { s.Index++ },
		"aliased index": func(s *Shard) { s.Index += 8 },
		"proof":         func(s *Shard) { s.Proof[1][0]++ },
		"proof length":  func(s *Shard) { s.Proof = s.Proof[1:] },
	} {
		commitment, shards := codec.EncodePayload(generatePayload(1000))
		modify(&shards[2])
		require.ErrorIs(t, codec.VerifyShard(commitment, shards[2]), errkind.ErrInvalid, name)
	}
}

// Archived headers commit to the parity shards, so a library upgrade must not change the code.
func TestCodeIsStable(t *testing.T) {
	for validatorCount, expected := range map[int][]string{150: {"cba4970ebb2ba118", "578f0ed1cc44658a"}, 300: {"a7162e68144b9887", "7e7b997c324c3b47"}} {
		set, _ := quorumtest.NewSet(validatorCount)
		for index, codec := range []*Codec{NewVersion1Codec(set), NewCodec(set)} {
			commitment, _ := codec.EncodePayload(generatePayload(100_000))
			require.Equal(t, expected[index], fmt.Sprintf("%x", commitment.Root[:8]))
		}
	}
}

func BenchmarkCodec(b *testing.B) {
	codec, payload := newTestCodec(150), generatePayload(500_000)
	commitment, shards := codec.EncodePayload(payload)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.EncodePayload(payload)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := decodeFromPrefix(codec, commitment, shards[len(shards)-codec.DataShardCount():])
			require.NoError(b, err)
		}
	})
}
