package pin

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// isolateLeader leaves validator 0 without votes, and with only the genesis header.
func (c *cluster) isolateLeader() *Attester {
	tree := headertree.New(c.Network.ExternalParams)
	c.attesters[0], c.tips[0] = NewAttester(c.Network, c.Signers[0], tree), tree.Genesis()
	return c.attesters[0]
}

func (c *cluster) encodeReport(sender int) []byte {
	return c.attesters[sender].GetBacklog(c.finalized.PayloadHeader, c.tips[sender]).EncodeReport()
}

func (c *cluster) reportToLeader(message []byte) error {
	leader := c.attesters[0]
	report, err := DecodeReport(message)
	if err != nil || !leader.NeedsReport(report.Attestation, c.finalized.PayloadHeader) {
		return err
	}
	candidate, err := VerifyReport(c.Network, leader.tree, report)
	if err == nil {
		leader.AddCandidate(candidate)
	}
	return err
}

func TestValidatorOnAnotherBranchBuildsTheProofFromVotes(t *testing.T) {
	c := newClusterWithSuccessors(t, protocoltest.NewFixture(t, 4))
	leader := c.isolateLeader()
	for signer := 1; signer < 4; signer++ {
		votes := c.attesters[signer].Attest(c.finalized.PayloadHeader, c.tips[signer])
		if headers := votes[len(votes)-1].Headers; signer == 1 {
			headers[len(headers)-1] = protocol.RawHeader{}
		}
		for _, vote := range votes {
			leader.AddVote(quorum.ValidatorIndex(signer), vote)
		}
	}
	require.EqualValues(t, 2, leader.GetBacklog(c.finalized.PayloadHeader, c.tips[0]).AvailableHeight)
	require.Equal(t, getLaggedPin(c.tips[1], 0), c.finalizeBlock(0))
}

func TestReportIsVerifiedOnceAndNotAfterItsExpiry(t *testing.T) {
	c := newClusterWithSuccessors(t, protocoltest.NewFixture(t, 4))
	c.exchangeVotes()
	leader := c.isolateLeader()
	report, err := DecodeReport(c.encodeReport(1))
	require.NoError(t, err)
	require.True(t, leader.NeedsReport(report.Attestation, c.finalized.PayloadHeader))
	require.False(t, leader.NeedsReport(report.Attestation, c.finalized.NewChild(c.finalized.Timestamp+20_000).PayloadHeader))
	require.NoError(t, c.reportToLeader(c.encodeReport(1)))
	require.False(t, leader.NeedsReport(report.Attestation, c.finalized.PayloadHeader))
}

func TestLeaderWithoutVotesProposesAPinThatIsReportedOverTheMesh(t *testing.T) {
	c := newClusterWithSuccessors(t, protocoltest.NewFixture(t, 4))
	c.exchangeVotes()
	meshes := p2ptest.NewCluster(t, c.Fixture)
	var finalized watch.Value[*protocol.SealedPayload]
	finalized.Store(c.finalized)
	observer := &fakeObserver{tree: headertree.New(c.Network.ExternalParams)}
	observer.tip.Store(observer.tree.Genesis())
	newService := func(index int) *Service {
		return NewService(Config{Network: c.Network, Signer: c.Signers[index], Mesh: meshes.Meshes[index], Observer: observer, Finalized: &finalized})
	}
	leader, voter := newService(0), newService(1)
	meshes.Start()
	voter.SendReport(0, make([]byte, 100))
	voter.SendReport(0, c.encodeReport(1))
	require.Eventually(t, func() bool {
		pin, _ := leader.SelectPin(c.finalized.PayloadHeader)
		return pin.Equal(getLaggedPin(c.tips[1], 0))
	}, time.Minute, time.Millisecond)
}

func TestLargestMessagesFitTheirChannels(t *testing.T) {
	c := newCluster(t, protocoltest.NewFixture(t, 1))
	votes := c.attesters[0].Attest(c.finalized.PayloadHeader, c.mineBlocks(c.tree.Genesis(), 2*maxAttestedSpan))
	for index := range votes {
		votes[index].Attestation.Slot, votes[index].Attestation.ReorgCount = math.MaxUint64, math.MaxUint64
	}
	for _, message := range slices.Concat(encodeVotes(votes), encodeVotes(votes[len(votes)-maxAttestedHeaders:])) {
		require.LessOrEqual(t, len(message), getMaxMessageBytes(c.Network))
	}
	certificate := quorum.Certificate{Signers: make([]byte, quorum.MaxValidators/8+1)}
	report := Report{votes[0].Attestation, certificate, make([]protocol.RawHeader, protocol.MaxProofHeaders)}
	require.LessOrEqual(t, len(protocol.MustEncodeRLP(report)), maxReportBytes)
}

// FuzzReport checks that a leader without votes proposes a reported pin, whatever it receives before and after.
func FuzzReport(f *testing.F) {
	c := newClusterWithSuccessors(f, protocoltest.NewFixture(f, 4))
	c.exchangeVotes()
	genuine := c.encodeReport(1)
	costtest.AddRLPSeeds(f, genuine)
	for _, edit := range []func(*Report){
		func(r *Report) { r.Certificate.Signature[9]++ },
		func(r *Report) { r.Headers = r.Headers[1:] },
		func(r *Report) { r.Headers = r.Headers[:3] },
		func(r *Report) { r.Headers[0][70]++ },
		func(r *Report) { r.Headers[4] = r.Headers[3] },
	} {
		report, err := DecodeReport(genuine)
		require.NoError(f, err)
		edit(&report)
		f.Add(protocol.MustEncodeRLP(report))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		c.isolateLeader()
		_ = costtest.Check(t, len(message), func() error { return c.reportToLeader(message) })
		require.NoError(t, c.reportToLeader(genuine))
		_ = c.reportToLeader(message)
		payload := c.proposePayload(0, time.Second)
		require.NoError(t, c.verifyPayload(payload))
		require.Equal(t, getLaggedPin(c.tips[1], 0), payload.Pin)
	})
}
