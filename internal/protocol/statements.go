package protocol

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const slotMilliseconds = 10_000

// Slot numbers the 10-second intervals of local block time. It bounds an attestation's lifetime.
type Slot uint64

// Slot returns the slot that contains t.
func (t Timestamp) Slot() Slot { return Slot(t / slotMilliseconds) }

// PinAttestation states that an external header is at least pin_lag below the signer's tip, and
// that the signer durably holds every body from the fork point with the current pin.
type PinAttestation struct {
	HeaderHash chainhash.Hash
	ReorgCount uint64
	Slot       Slot
}

// Statement returns what a validator signs:
//
//	| header hash in wire order, 32 | reorg count, 8 big-endian | slot, 8 big-endian |
func (a PinAttestation) Statement() quorum.Statement {
	body := binary.BigEndian.AppendUint64(a.HeaderHash[:], a.ReorgCount)
	return quorum.Statement{Domain: "pinchain/pin-attestation", Body: binary.BigEndian.AppendUint64(body, uint64(a.Slot))}
}

// Checkpoint states the result of executing the finalized block at Height.
type Checkpoint struct {
	Height Height
	// BlockHash is the hash of the derived Ethereum block.
	BlockHash common.Hash
	// ChangeHash is the NetworkChange.Hash of the change in the block. It is zero unless the block ends an epoch.
	ChangeHash common.Hash `rlp:"optional"`
}

// Statement returns what a validator signs:
//
//	| height, 8 big-endian | block hash, 32 | change hash, 32, unless it is zero |
func (c Checkpoint) Statement() quorum.Statement {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(c.Height)), c.BlockHash[:]...)
	if c.ChangeHash != (common.Hash{}) {
		body = append(body, c.ChangeHash[:]...)
	}
	return quorum.Statement{Domain: "pinchain/checkpoint", Body: body}
}

// BlockClaim is what the signers of a receipt proof state.
type BlockClaim struct {
	Checkpoint Checkpoint
	// IsAncestor is set if the signers are of a later epoch than the block.
	IsAncestor bool
}

// Statement returns that of the checkpoint. An ancestor has its own domain, so its votes make no anchor and no end of an epoch.
func (c BlockClaim) Statement() quorum.Statement {
	statement := c.Checkpoint.Statement()
	if c.IsAncestor {
		statement.Domain = "pinchain/ancestor"
	}
	return statement
}

// CertifiedCheckpoint is a checkpoint with its votes. With f+1 signers it proves the finality
// and result of the block and its ancestors; an anchor needs q signers.
type CertifiedCheckpoint struct {
	Checkpoint
	Certificate quorum.Certificate
}
