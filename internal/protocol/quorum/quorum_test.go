package quorum_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

var (
	statement      = quorum.Statement{Domain: "test", Body: []byte("body")}
	otherStatement = quorum.Statement{Domain: "test", Body: []byte("other body")}
)

func listMembers(fixture *protocoltest.Fixture) []quorum.Member {
	var members []quorum.Member
	for _, validator := range fixture.Network.Validators {
		members = append(members, validator.Member)
	}
	return members
}

func TestNewSetRejectsBadMembers(t *testing.T) {
	members := listMembers(protocoltest.NewFixture(t, 2))
	for expectedError, members := range map[string][]quorum.Member{
		"validator count 0":         nil,
		"the same bls_public_key":   {members[0], members[0]},
		"bls_possession_proof does": {{PublicKey: members[0].PublicKey, PossessionProof: members[1].PossessionProof}},
		"not a valid G2 point":      {{PublicKey: quorum.PublicKey{0xc0}, PossessionProof: quorum.CompressedSignature{0xc0}}},
	} {
		_, err := quorum.NewSet([32]byte{}, 0, members)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestCertificateIsBoundToDomainNetworkAndEpoch(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	set := fixture.Network.ValidatorSet
	certificate := fixture.SignCertificate(statement, 3)
	require.NoError(t, set.VerifyCertificate(statement, certificate, 3))

	otherNetwork, err := quorum.NewSet([32]byte{1}, 0, listMembers(fixture))
	require.NoError(t, err)
	otherEpoch, err := quorum.NewSet(fixture.Network.GenesisHash, 1, listMembers(fixture))
	require.NoError(t, err)
	require.ErrorIs(t, otherNetwork.VerifyCertificate(statement, certificate, 3), errkind.ErrInvalid)
	require.ErrorIs(t, otherEpoch.VerifyCertificate(statement, certificate, 3), errkind.ErrInvalid)
	require.ErrorIs(t, set.VerifyCertificate(otherStatement, certificate, 3), errkind.ErrInvalid)
	require.ErrorIs(t, set.VerifyCertificate(quorum.Statement{Domain: "other", Body: statement.Body}, certificate, 3), errkind.ErrInvalid)
}

func TestVerifyCertificateRejectsBadBitmaps(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	certificate := fixture.SignCertificate(statement, 3)
	for expectedError, bitmap := range map[string][]byte{
		"has 2 bytes":      {0b0111, 0},
		"has 2 signers":    {0b0011},
		"signer index 4":   {0b1_0111},
		"does not match t": {0b1111},
	} {
		certificate.Signers = bitmap
		err := fixture.Network.ValidatorSet.VerifyCertificate(statement, certificate, 3)
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestTallyCertifiesExactlyTheValidVotes(t *testing.T) {
	const validatorCount = 10
	fixture := protocoltest.NewFixture(t, validatorCount)
	set := fixture.Network.ValidatorSet
	var choices [validatorCount][]quorum.Signature // valid, forged, malformed
	for index, signer := range fixture.Signers {
		choices[index] = []quorum.Signature{signer.Sign(statement), signer.Sign(otherStatement), {1}}
	}
	propertytest.Check(t, func(t *rapid.T) {
		tally := quorum.NewAggregator(set).NewTally(statement)
		var validSigners []quorum.ValidatorIndex
		for signer := range quorum.ValidatorIndex(validatorCount) {
			choice := rapid.IntRange(0, 2).Draw(t, "choice")
			tally.AddVote(signer, choices[signer][choice])
			require.False(t, tally.AddVote(signer, choices[signer][choice]), "a signer counts once")
			if choice == 0 {
				validSigners = append(validSigners, signer)
			}
		}
		threshold := rapid.IntRange(1, validatorCount).Draw(t, "threshold")
		certificate, isCertified := tally.Certify(threshold)
		require.Equal(t, len(validSigners) >= threshold, isCertified)
		if isCertified {
			require.True(t, slices.Equal(validSigners, certificate.ListSigners()))
			require.NoError(t, set.VerifyCertificate(statement, certificate, threshold))
		}
	})
}

func TestVotesAfterAForgedOneAreVerifiedOnArrival(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	aggregator := quorum.NewAggregator(fixture.Network.ValidatorSet)
	forged := fixture.Signers[0].Sign(otherStatement)

	first := aggregator.NewTally(statement)
	require.True(t, first.AddVote(0, forged))
	_, isCertified := first.Certify(1)
	require.False(t, isCertified)

	second := aggregator.NewTally(statement)
	require.False(t, second.AddVote(0, forged))
	require.True(t, second.AddVote(0, fixture.Signers[0].Sign(statement)))
}

func TestPoolEvictsOnlyTheFloodingValidatorsVotes(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	pool := quorum.NewPool[protocol.Checkpoint](fixture.Network.ValidatorSet, 4)
	addVote := func(signer quorum.ValidatorIndex, height protocol.Height) {
		checkpoint := protocol.Checkpoint{Height: height}
		require.True(t, pool.AddVote(checkpoint, signer, fixture.Signers[signer].Sign(checkpoint.Statement())))
	}
	addVote(0, 0)
	for height := range protocol.Height(20) {
		addVote(1, height)
	}
	_, isCertified := pool.Certify(protocol.Checkpoint{Height: 0}, 2)
	require.True(t, isCertified)
	require.Zero(t, pool.VoteCount(protocol.Checkpoint{Height: 15}))
	require.Equal(t, 1, pool.VoteCount(protocol.Checkpoint{Height: 16}))
}

type countingScheme struct {
	quorumtest.Scheme
	verifyCount int
}

func (s *countingScheme) Verify(message []byte, aggregate quorum.CompressedSignature, signers []quorum.ValidatorIndex) bool {
	s.verifyCount++
	return s.Scheme.Verify(message, aggregate, signers)
}

func TestFloodOfForgedVotesCostsAPoolNoVerification(t *testing.T) {
	scheme := new(countingScheme)
	set, signers := quorum.NewSetWithScheme(4, scheme, scheme.Sign)
	pool, honest := quorum.NewPool[protocol.Checkpoint](set, 4), protocol.Checkpoint{}
	pool.AddVote(honest, 0, signers[0].Sign(honest.Statement()))
	pool.AddVote(honest, 1, quorum.Signature{1})
	_, isCertified := pool.Certify(honest, 2)
	require.False(t, isCertified)

	scheme.verifyCount = 0
	for height := range protocol.Height(100) {
		pool.AddVote(honest, 1, quorum.Signature{2})
		pool.AddVote(protocol.Checkpoint{Height: height}, 1, quorum.Signature{2})
	}
	require.Zero(t, scheme.verifyCount)
}

func TestProbationEndsAndGrowsWithEachBisection(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 1)
	aggregator := quorum.NewAggregator(fixture.Network.ValidatorSet)
	valid, forged := fixture.Signers[0].Sign(statement), fixture.Signers[0].Sign(otherStatement)
	// A forged vote is recorded only if it is not verified on arrival.
	isForgeryRecorded := func(validCount int) bool {
		for range validCount {
			require.True(t, aggregator.NewTally(statement).AddVote(0, valid))
		}
		tally := aggregator.NewTally(statement)
		defer tally.Certify(1)
		return tally.AddVote(0, forged)
	}
	require.True(t, isForgeryRecorded(0))
	for _, probationVotes := range []int{8, 32} {
		require.False(t, isForgeryRecorded(probationVotes-1))
		require.False(t, isForgeryRecorded(1), "a forged vote restarts the probation")
		require.True(t, isForgeryRecorded(probationVotes))
	}
}

func TestPoolBisectsOnceForAllEarlierVotesOfAForger(t *testing.T) {
	const subjectCount = 64
	scheme := new(countingScheme)
	set, signers := quorum.NewSetWithScheme(150, scheme, scheme.Sign)
	pool := quorum.NewPool[protocol.Checkpoint](set, subjectCount)
	for height := range protocol.Height(subjectCount) {
		subject := protocol.Checkpoint{Height: height}
		for index, signer := range signers[:140] {
			signature := signer.Sign(subject.Statement())
			if index%3 == 0 {
				signature[7]++
			}
			pool.AddVote(subject, signer.Index(), signature)
		}
	}
	for height := range protocol.Height(subjectCount) {
		_, isCertified := pool.Certify(protocol.Checkpoint{Height: height}, set.Quorum())
		require.False(t, isCertified)
	}
	require.Less(t, scheme.verifyCount, 2*set.Size())
}
