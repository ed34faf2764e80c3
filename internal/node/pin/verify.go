// Package pin decides which external header a local block pins.
//
// Validators compare their views before the proposal, by attestations, and a payload that moves
// the pin carries a certificate of q of them. So the validity of a block never depends on a
// voter's external tip: a split can stall the pin, but cannot make a proposal invalid.
package pin

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrOmittedHeaders means that a certified proof omits headers that the tree lacks. It wraps errkind.ErrUnavailable.
var ErrOmittedHeaders = errkind.Unavailablef("the pin proof omits headers that this node lacks")

// Verify checks the pin of payload against that of its parent. Of tree it uses only the parent's pin, the
// headers that the proof omits, and their ancestors, so every validator reaches the same verdict.
func Verify(network *protocol.Network, tree *headertree.Tree, parent protocol.PayloadHeader, payload *protocol.Payload) error {
	proof := payload.PinProof
	if proof == nil {
		if !payload.Pin.Equal(parent.Pin) {
			return errkind.Invalidf("pin %s differs from the parent's pin %s without a proof", payload.Pin, parent.Pin)
		}
		return nil
	}
	if !payload.Pin.IsSuccessorOf(parent.Pin.BlockRef) {
		return errkind.Invalidf("pin %s does not exceed the parent's pin %s in both height and work", payload.Pin, parent.Pin)
	}
	if parentSlot := parent.Timestamp.Slot(); proof.Slot > parentSlot || parentSlot-proof.Slot > 1 {
		return errkind.Invalidf("pin certificate has slot %d, expected the parent's slot %d or the one before", proof.Slot, parentSlot)
	}
	// The certificate comes before the headers, which cost more to check when there are many.
	attestation := protocol.PinAttestation{HeaderHash: payload.Pin.Hash, ReorgCount: parent.Pin.ReorgCount, Slot: proof.Slot}
	set := network.ValidatorSet
	if err := set.VerifyCertificate(attestation.Statement(), proof.Certificate, set.Quorum()); err != nil {
		return err
	}
	parentPin := tree.Get(parent.Pin.Hash)
	if parentPin == nil {
		return errkind.Unavailablef("header of the parent's pin %s", parent.Pin)
	}
	fork, pinned, err := verifyHeaders(tree, parentPin, payload, network.External.PinLag)
	if err != nil {
		return err
	}
	if expected := MovePin(parent.Pin, fork, pinned); !payload.Pin.Equal(expected) {
		// The claimed work is not formatted: that takes more than linear time in its length.
		return errkind.Invalidf("pin %s with reorg count %d does not match its headers, which give %s with work %s and reorg count %d",
			payload.Pin, payload.Pin.ReorgCount, expected, expected.Work, expected.ReorgCount)
	}
	return nil
}

// verifyHeaders checks the headers of the proof, and returns the fork point and the new pin.
func verifyHeaders(tree *headertree.Tree, parentPin *headertree.Node, payload *protocol.Payload, pinLag uint32) (fork, pinned *headertree.Node, err error) {
	headerCount := len(payload.PinProof.Headers)
	if headerCount <= int(pinLag) || headerCount > protocol.MaxProofHeaders {
		return nil, nil, errkind.Invalidf("pin proof has %d headers, expected %d..%d", headerCount, pinLag+1, protocol.MaxProofHeaders)
	}
	omittedCount := payload.PinProof.OmittedCount
	if omittedCount != nil && (*omittedCount == 0 || headerCount < protocol.MaxProofHeaders || !allowsOmission(payload.RulesVersion)) {
		return nil, nil, errkind.Invalidf("pin proof with %d headers omits %d, which rules version %d does not allow", headerCount, *omittedCount, payload.RulesVersion)
	}
	forkHeight := payload.ForkHeight(pinLag)
	if forkHeight > parentPin.Height() || payload.PinProof.CountHeaders() > uint64(payload.Pin.Height)+uint64(pinLag) {
		return nil, nil, errkind.Invalidf("the %d headers of the pin proof do not start on the chain of the parent's pin", headerCount)
	}
	if err := checkAncestry(tree, parentPin, payload.Pin.Hash, payload.PinProof.Headers[:headerCount-int(pinLag)]); err != nil {
		return nil, nil, err
	}
	fork = parentPin.Ancestor(forkHeight)
	base := fork
	if omittedCount != nil {
		if base = tree.Get(getBaseHash(payload.PinProof)); base == nil {
			return nil, nil, ErrOmittedHeaders
		}
		if actual := headertree.FindFork(parentPin, base); actual != fork {
			return nil, nil, errkind.Invalidf("pin proof has fork height %d, expected %d", forkHeight, actual.Height())
		}
	}
	nodes, err := tree.VerifyHeaders(base, payload.PinProof.DecodeHeaders())
	if err != nil {
		return nil, nil, err
	}
	return fork, nodes[headerCount-1-int(pinLag)], nil
}

func allowsOmission(rulesVersion uint32) bool {
	rules, err := protocol.GetRules(rulesVersion)
	return err == nil && rules.AllowsOmittedPinHeaders
}

// getBaseHash returns the hash of the parent of the first header of proof.
func getBaseHash(proof *protocol.PinProof) chainhash.Hash {
	return protocol.DecodeHeaders(proof.Headers[:1])[0].PrevBlock
}

// checkAncestry checks that headers are a chain that ends at the certified pinHash, and shares no header with that of
// parentPin: execution takes the reorg depth from their count. It starts at the end, so a forged proof costs
// no more than the genuine one.
func checkAncestry(tree *headertree.Tree, parentPin *headertree.Node, pinHash chainhash.Hash, headers []protocol.RawHeader) error {
	expectedHash := pinHash
	for index := range slices.Backward(headers) {
		parentHash, err := readParentHash(headers, index, expectedHash)
		if err != nil {
			return err
		}
		if node := tree.Get(expectedHash); node != nil && node.Height() <= parentPin.Height() && parentPin.Ancestor(node.Height()).Hash() == expectedHash {
			return errkind.Invalidf("pin proof includes height %d, at or below the fork point", node.Height())
		}
		expectedHash = parentHash
	}
	return nil
}

// readParentHash fails unless the header at index has expectedHash.
func readParentHash(headers []protocol.RawHeader, index int, expectedHash chainhash.Hash) (chainhash.Hash, error) {
	header := protocol.DecodeHeaders(headers[index : index+1])[0]
	if hash := header.BlockHash(); hash != expectedHash {
		return chainhash.Hash{}, errkind.Invalidf("header %d of the pin proof has hash %s, expected %s", index, hash, expectedHash)
	}
	return header.PrevBlock, nil
}

// MovePin returns the pin at pinned, whose branch leaves that of previous at fork.
func MovePin(previous protocol.Pin, fork, pinned *headertree.Node) protocol.Pin {
	moved := protocol.Pin{BlockRef: pinned.Ref(), ReorgCount: previous.ReorgCount}
	if fork.Hash() != previous.Hash {
		moved.ReorgCount++
	}
	return moved
}
