package e2e

import (
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

// anchorVirtualBytes is the size of an anchor of up to 8 validators.
const anchorVirtualBytes = 220

// A signed anchor cannot be revoked, so the costliest end of an outage is that every refused anchor is mined.
func TestRefusedAnchorsCostTheNetworkOneMaxFeeForEachEscalator(t *testing.T) {
	// The second escalator takes over after 16 blocks, and the third would after 32.
	const validatorCount, outageBlockCount, escalatorCount = 7, 28, 2
	runInParallel(t)
	chain := startRegtestChain(t)
	devnet := startDevnet(t, t.TempDir(), "--external-peer", chain.peer.Address(), "--validators", strconv.Itoa(validatorCount))
	for index := range validatorCount {
		chain.validators = append(chain.validators, devnet.dialValidator(index))
	}
	chain.fundAddresses(1_000_000, externalAddressPattern.FindAllString(devnet.startOutput, -1)...)
	for range 3 {
		chain.mineAnchors()
	}

	for range outageBlockCount {
		chain.receiveAnchors()
		chain.mineBlock()
	}
	fees, settings := chain.mineAnchors(), publisher.DefaultSettings()
	t.Logf("the anchors paid %v satoshis", fees)
	require.Len(t, fees, validatorCount)
	require.Equal(t, settings.MaxFee, slices.Max(fees))
	var totalFee int64
	for _, fee := range fees {
		totalFee += fee
	}
	require.LessOrEqual(t, totalFee, escalatorCount*settings.MaxFee+validatorCount*2*settings.MinFeeRate*anchorVirtualBytes)
	log, err := os.ReadFile(devnet.getLogPath(0))
	require.NoError(t, err)
	require.Contains(t, string(log), "-datacarriersize=256")

	chain.mineUntilSuperfinal()
}

// Bitcoin Core before version 30 drops an anchor without a message, although the anchor passes its fee filter.
func TestStatusLogAndMetricNameAPeerThatSilentlyDropsAnchors(t *testing.T) {
	runInParallel(t)
	chain := startRegtestChain(t)
	chain.peer.SetBehavior(peerstest.Behavior{FeeFilter: 1000, DropsTransactions: true})
	devnet := startDevnet(t, t.TempDir(), "--external-peer", chain.peer.Address(), "--validators", "1")
	chain.validators = []*client.Client{devnet.dialValidator(0)}
	chain.fundAddresses(100_000, externalAddressPattern.FindString(devnet.startOutput))
	waitForStatus(t, chain.validators[0], func(status pinapi.NodeStatus) bool { return status.AnchorPublisher.Rejection != nil })

	urls, err := devnet.directory.ReadRPCURLs()
	require.NoError(t, err)
	require.Regexp(t, `Anchor refused +by `+chain.peer.Address()+`.*-datacarriersize=256`, runProgram(t, "pinchain", "status", "--rpc", urls[0]))
	metrics, err := fetchPage(t.Context(), urls[0]+"/metrics", http.StatusOK)
	require.NoError(t, err)
	require.Contains(t, metrics, "\npinchain_anchor_policy_refusal 1\n")
	waitForText(t, "relay policy refuses anchors", func() string {
		log, err := os.ReadFile(devnet.getLogPath(0))
		require.NoError(t, err)
		return string(log)
	})
}
