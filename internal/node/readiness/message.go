package readiness

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxProbeBytes bounds a probeMessage, and also one signedHeight together with one nonce.
	maxProbeBytes = 240
	// maxRoundFollowers bounds the followers that one round serves, and so the upload of a relay. Others wait for the next round.
	maxRoundFollowers = 16
)

// nonce is a random value that a node draws at the start of a round.
type nonce [16]byte

// computeRoundID returns the value that replies repeat. A reply is therefore younger than each of nonces.
func computeRoundID(nonces []nonce) common.Hash { return sha256.Sum256(protocol.MustEncodeRLP(nonces)) }

// probeMessage is the message on p2p.ChannelHeightProbe, in RLP. One field is set. The link identifies the sender.
type probeMessage struct {
	Request *heightRequest `rlp:"nil"`
	Reply   *heightReply   `rlp:"nil"`
	// Nonce asks the receiver to be the relay of the sender's round.
	Nonce *nonce `rlp:"nil"`
}

type heightRequest struct {
	RoundID common.Hash
	// NeedsSignature is set if the sender relays the replies to other nodes.
	NeedsSignature bool
	// NeedsLastBlock is set if those include a follower.
	NeedsLastBlock bool `rlp:"optional"`
}

type heightReply struct {
	RoundID common.Hash
	// VotedHeight covers the sender's finalize votes, and ShownHeight the blocks that it has shown to clients.
	VotedHeight, ShownHeight protocol.Height
	// LastPayload is the last one in the sender's log. It is zero without Signature.
	LastPayload payloadRef
	// Signature is empty, or that of signedHeight.
	Signature []byte
	// IsLagging asks the receiver not to select the sender as its relay.
	IsLagging bool
	// LastBlock is the sender's last executed one, if the request needs it.
	LastBlock *blockRef `rlp:"optional"`
}

func (r *heightReply) extractSignedHeight(signer quorum.ValidatorIndex) signedHeight {
	return signedHeight{Signer: signer, VotedHeight: r.VotedHeight, LastPayload: r.LastPayload, Signature: r.Signature, LastBlock: r.LastBlock}
}

// signedHeight is a reply that a third node can verify. Signature is by the identity key of Signer, over encodeStatement.
type signedHeight struct {
	Signer      quorum.ValidatorIndex
	VotedHeight protocol.Height
	LastPayload payloadRef
	Signature   []byte
	LastBlock   *blockRef `rlp:"optional"`
}

func (s signedHeight) encodeStatement(network *protocol.Network, roundID common.Hash) []byte {
	return protocol.MustEncodeRLP([]any{"pinchain/voted-height", network.GenesisHash, network.Epoch(), roundID, s.VotedHeight, s.LastPayload, s.LastBlock})
}

// heightVerifier checks signed heights. Unlike crypto/ed25519, its library checks a batch, at a quarter of the cost. Single and
// batched checks accept the same signatures, so no validator can spoil a proof with a reply that its relay accepts.
type heightVerifier struct {
	network *protocol.Network
	keys    *cache.Verifier
}

func newHeightVerifier(network *protocol.Network) heightVerifier {
	return heightVerifier{network, cache.NewVerifier(cache.NewLRUCache(len(network.Validators)))}
}

func (v heightVerifier) getKey(signer quorum.ValidatorIndex) ed25519.PublicKey {
	return ed25519.PublicKey(v.network.Validators[signer].IdentityKey)
}

// isReplyValid requires that the signer of reply is a validator.
func (v heightVerifier) isReplyValid(reply signedHeight, roundID common.Hash) bool {
	return v.keys.Verify(v.getKey(reply.Signer), reply.encodeStatement(v.network, roundID), reply.Signature)
}

// heightProof is the message on p2p.ChannelHeightProof, in RLP: a relay's answer to each of Nonces.
type heightProof struct {
	Nonces []nonce
	// Replies has q elements, in ascending order of Signer.
	Replies []signedHeight
}

func getMaxProofBytes(network *protocol.Network) int {
	return (len(network.Validators) + maxRoundFollowers) * maxProbeBytes
}

// verifyProof returns the highest voted height of the quorum in p.
func (v heightVerifier) verifyProof(p *heightProof) (votedHeight protocol.Height, err error) {
	if expected := v.network.ValidatorSet.Quorum(); len(p.Replies) != expected {
		return 0, errkind.Invalidf("height proof has %d replies, expected %d", len(p.Replies), expected)
	}
	roundID, batch := computeRoundID(p.Nonces), ed25519.NewBatchVerifierWithCapacity(len(p.Replies))
	for index, reply := range p.Replies {
		if int(reply.Signer) >= len(v.network.Validators) {
			return 0, errkind.Invalidf("height proof has signer %d, expected one below %d", reply.Signer, len(v.network.Validators))
		}
		if index > 0 && reply.Signer <= p.Replies[index-1].Signer {
			return 0, errkind.Invalidf("height proof has signer %d after signer %d, expected ascending order", reply.Signer, p.Replies[index-1].Signer)
		}
		v.keys.Add(batch, v.getKey(reply.Signer), reply.encodeStatement(v.network, roundID), reply.Signature)
		votedHeight = max(votedHeight, reply.VotedHeight)
	}
	if !batch.VerifyBatchOnly(nil) {
		return 0, errkind.Invalidf("height proof has an invalid signature")
	}
	return votedHeight, nil
}
