package pin

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Candidate is an attestation with q votes, on any branch. Honest validators are among the voters, so faulty ones cannot add candidates.
type Candidate struct {
	attestation protocol.PinAttestation
	// certificate is nil until the votes are verified.
	certificate *quorum.Certificate
	// pinned is the attested header and last its pin_lag-th descendant. Both are nil until they are known, and may be outside the tree.
	pinned, last *headertree.Node
}

// branch holds the latest Vote.Headers of one validator. The first use replaces them with verified nodes.
type branch struct {
	headers []protocol.RawHeader
	nodes   []*headertree.Node
}

// SelectPin returns the certified successor of the parent's pin with the most work, with its proof. One on
// the chain of tip comes first, because the network may have left another branch.
// If there is none, it returns the parent's pin and no proof.
func (a *Attester) SelectPin(parent protocol.PayloadHeader, tip *headertree.Node) (protocol.Pin, *protocol.PinProof) {
	best, fork := a.findBestCandidate(parent, tip)
	if best == nil {
		return parent.Pin, nil
	}
	base := findProofBase(fork, best.last)
	proof := &protocol.PinProof{Slot: best.attestation.Slot, Certificate: *best.certificate, Headers: encodePath(base, best.last)}
	if base != fork {
		proof.OmittedCount = new(uint32(base.Height() - fork.Height()))
	}
	return MovePin(parent.Pin, fork, best.pinned), proof
}

// findProofBase returns the parent of the first header of a proof that ends at last: fork, unless too many headers follow it.
func findProofBase(fork, last *headertree.Node) *headertree.Node {
	if last.Height()-fork.Height() <= protocol.MaxProofHeaders {
		return fork
	}
	return last.Ancestor(last.Height() - protocol.MaxProofHeaders)
}

func encodePath(fork, last *headertree.Node) (headers []protocol.RawHeader) {
	for _, node := range headertree.ListPath(fork, last) {
		headers = append(headers, protocol.EncodeHeader(node.Header()))
	}
	return headers
}

// findBestCandidate returns nil, or a complete candidate and its fork point with the parent's pin.
func (a *Attester) findBestCandidate(parent protocol.PayloadHeader, tip *headertree.Node) (best *Candidate, fork *headertree.Node) {
	parentPin := a.tree.Get(parent.Pin.Hash)
	if parentPin == nil {
		return nil, nil
	}
	var onChain, offChain []*Candidate
	for _, c := range a.candidates {
		switch {
		case !isLive(c.attestation, parent) || !a.resolveHeaders(c, tip) || !c.pinned.Ref().IsSuccessorOf(parent.Pin.BlockRef):
		case tip.Contains(c.pinned):
			onChain = append(onChain, c)
		default:
			offChain = append(offChain, c)
		}
	}
	compareWork := func(a, b *Candidate) int { return a.pinned.Ref().Work.Cmp(b.pinned.Ref().Work) }
	slices.SortStableFunc(onChain, compareWork)
	slices.SortStableFunc(offChain, compareWork)
	for _, c := range slices.Backward(append(offChain, onChain...)) {
		if fork := headertree.FindFork(parentPin, c.pinned); (findProofBase(fork, c.last) == fork || allowsOmission(a.network.GetRulesVersion())) && a.certifyCandidate(c) {
			return c, fork
		}
	}
	return nil, nil
}

// isLive reports whether a certificate of attestation is valid in a child of parent.
func isLive(attestation protocol.PinAttestation, parent protocol.PayloadHeader) bool {
	return !isExpired(attestation, parent) && attestation.ReorgCount == parent.Pin.ReorgCount && attestation.Slot <= parent.Timestamp.Slot()
}

// isExpired reports whether a certificate of attestation is valid in no descendant of parent.
func isExpired(attestation protocol.PinAttestation, parent protocol.PayloadHeader) bool {
	return attestation.ReorgCount < parent.Pin.ReorgCount || attestation.Slot < max(parent.Timestamp.Slot(), 1)-1
}

func (a *Attester) findCandidate(attestation protocol.PinAttestation) *Candidate {
	for _, c := range a.candidates {
		if c.attestation == attestation {
			return c
		}
	}
	return nil
}

func (a *Attester) certifyCandidate(c *Candidate) bool {
	if c.certificate == nil {
		if certificate, isCertified := a.votes.Certify(c.attestation, a.network.ValidatorSet.Quorum()); isCertified {
			c.certificate = &certificate
		}
	}
	return c.certificate != nil
}

// resolveHeaders reports whether the headers of c are known, from the chain of tip or from a peer's votes.
func (a *Attester) resolveHeaders(c *Candidate, tip *headertree.Node) bool {
	if c.last == nil {
		c.pinned, c.last = a.findHeaders(c.attestation.HeaderHash, tip)
	}
	return c.last != nil
}

func (a *Attester) findHeaders(hash chainhash.Hash, tip *headertree.Node) (pinned, last *headertree.Node) {
	pinLag := a.network.External.PinLag
	if node := a.tree.Get(hash); node != nil && tip.Contains(node) {
		if last := tip.Ancestor(node.Height() + bitcoin.Height(pinLag)); last != nil {
			return node, last
		}
	}
	for signer := range a.branches {
		nodes := a.branches[signer].listNodes(a.tree)
		index := slices.IndexFunc(nodes, func(node *headertree.Node) bool { return node.Hash() == hash })
		if index >= 0 && index+int(pinLag) < len(nodes) {
			return nodes[index], nodes[index+int(pinLag)]
		}
	}
	return nil, nil
}

// listNodes returns nothing if the headers are invalid, or while tree lacks the parent of the first.
func (b *branch) listNodes(tree *headertree.Tree) []*headertree.Node {
	if len(b.headers) > 0 {
		if parent := tree.Get(protocol.DecodeHeaders(b.headers[:1])[0].PrevBlock); parent != nil {
			if nodes, err := tree.VerifyHeaders(parent, protocol.DecodeHeaders(b.headers)); err == nil {
				b.nodes = nodes
			}
			b.headers = nil
		}
	}
	return b.nodes
}
