// Package pinapi defines the parameters, results, error codes and list limits of the pin_
// JSON-RPC methods. The node and the Go client share it.
//
// Integers are JSON numbers, except cumulative work, which is a hex quantity. External block
// hashes and txids are in the order that block explorers display.
package pinapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// JSON-RPC error codes, beside go-ethereum's default of -32000 for a refused request.
const (
	// CodeReverted carries the revert data of eth_call or eth_estimateGas.
	CodeReverted = 3
	// CodeReceiptTimeout means that a submitted transaction has no receipt yet (EIP-7966).
	CodeReceiptTimeout = 4
	// CodeNotReady replaces CodeSyncing in eth_sendRawTransactionSync (EIP-7966).
	CodeNotReady = 5
	// CodeHistoryPruned means that the answer could be in a block below SyncStatus.FirstRetainedHeight.
	// Only another node can answer. The error's data is a PrunedHistory.
	CodeHistoryPruned = 4444
	// CodeSyncing means that the node is catching up, cut off or stopping, or cannot read old history yet.
	CodeSyncing = -32002
	// CodeOverloaded means that a queue of the node is full.
	CodeOverloaded = -32005
	// CodeInvalidParams marks a malformed parameter, or one past a limit.
	CodeInvalidParams = -32602
	// CodeInternal marks a local failure of the node.
	CodeInternal = -32603
)

// MissingCertificateText is in the message of an error with CodeSyncing if the node has a receipt, but no certificate
// for its proof. pin_getRecertifiedReceiptProof may prove it.
const MissingCertificateText = "the nearest certificate for block"

const (
	// MaxQueries bounds the list parameter of pin_getOutputs and pin_getConfirmations.
	MaxQueries = 10_000
	// MaxPageLength bounds the count parameter of the methods that return a range of records.
	MaxPageLength = 1000
)

// NodeStatus is the result of pin_getStatus, which a node answers also while it is syncing.
type NodeStatus struct {
	GenesisHash    common.Hash `json:"genesisHash"`
	ChainID        uint64      `json:"chainId"`
	ValidatorIndex int         `json:"validatorIndex"`
	ValidatorCount int         `json:"validatorCount"`
	// Quorum is the number of validators whose votes finalize a block.
	Quorum int `json:"quorum"`
	// Epoch numbers the validator set to which all validator indexes refer.
	Epoch        uint32 `json:"epoch"`
	RulesVersion uint32 `json:"rulesVersion"`
	// MaxRulesVersion is the highest version that the node's program implements. A network below it keeps the bugs that it fixes.
	MaxRulesVersion uint32 `json:"maxRulesVersion"`
	// Syncing means that the node refuses reads of the state, and that the values below may be old.
	Syncing bool       `json:"syncing"`
	Sync    SyncStatus `json:"sync"`
	// SyncingReason, if present, is the error with which the node refuses reads. It says what the node waits for.
	SyncingReason string `json:"syncingReason,omitempty"`
	// Late means that the node executes blocks after most validators, so its reads of the state are late.
	Late bool `json:"late"`
	// CertifiedHeight is the height of the latest block: the highest with a checkpoint certificate.
	// It is 0 between a start of the node and its first certificate.
	CertifiedHeight uint64      `json:"certifiedHeight"`
	CertifiedHash   common.Hash `json:"certifiedHash"`
	// ExecutedHeight and OrderedHeight show the progress of execution and consensus. Blocks above
	// CertifiedHeight cannot be read.
	ExecutedHeight uint64 `json:"executedHeight"`
	OrderedHeight  uint64 `json:"orderedHeight"`
	// SuperfinalHeight, AnchoredHeight and Pin are those of the block at CertifiedHeight. The two
	// heights are 0 if the node is syncing and no longer holds that block's state.
	SuperfinalHeight uint64 `json:"superfinalHeight"`
	AnchoredHeight   uint64 `json:"anchoredHeight"`
	Pin              Pin    `json:"pin"`
	// AnchorCount and AnchorConflictCount are the lengths of the lists of pin_getAnchors and
	// pin_getAnchorConflicts, from the same state as SuperfinalHeight.
	AnchorCount         uint64 `json:"anchorCount"`
	AnchorConflictCount uint64 `json:"anchorConflictCount"`
	// ObserverTip is the tip of the external chain that this node has validated and indexed.
	ObserverTip          ExternalBlock `json:"observerTip"`
	ObserverHeaderHeight uint32        `json:"observerHeaderHeight"`
	ValidatorPeerCount   int           `json:"validatorPeerCount"`
	ExternalPeerCount    int           `json:"externalPeerCount"`
	// ScriptIndexHeight is the height of the pin that the script index has reached, or 0 while the node builds it.
	// It is absent if the program has no script index.
	ScriptIndexHeight *uint32 `json:"scriptIndexHeight,omitempty"`
	// Term numbers the terms of the leaders. Leader and NextLeader are the validator indexes of the current
	// leader and its successor. Each is absent on a follower, and before consensus has started.
	Term       uint64 `json:"term,omitempty"`
	Leader     *int   `json:"leader,omitempty"`
	NextLeader *int   `json:"nextLeader,omitempty"`
	// TermEndCause is why the previous term ended. It is absent if the node has seen no term end.
	TermEndCause string `json:"termEndCause,omitempty"`
	// ClockMs is the node's wall-clock time, in milliseconds since the Unix epoch.
	ClockMs int64 `json:"clockMs"`
	// AnchorPublisher describes this validator's own anchors and wallet.
	AnchorPublisher PublisherStatus `json:"anchorPublisher"`
}

// IsCertifiedKnown reports whether CertifiedHeight, CertifiedHash and Pin describe the chain. They are those
// of the genesis block between a start of the node and its first certificate.
func (s NodeStatus) IsCertifiedKnown() bool { return !s.Syncing || s.CertifiedHeight > 0 }

// IsSuperfinalKnown reports whether SuperfinalHeight and AnchoredHeight describe the chain.
func (s NodeStatus) IsSuperfinalKnown() bool { return !s.Syncing || s.SuperfinalHeight > 0 }

// IsObserverTipKnown reports whether ObserverTip and the balance of the anchor wallet describe the external chain.
// After a start, the tip is the external genesis block until a peer has named a chain.
func (s NodeStatus) IsObserverTipKnown() bool { return !s.Syncing || s.ObserverTip.Height > 0 }

// ValidatorActivity is what a node has seen of one validator since its own start. A height is 0 if it saw none.
type ValidatorActivity struct {
	Connected bool `json:"connected"`
	// VotedHeight is the last height whose finalization certificate has the validator's vote.
	VotedHeight      uint64 `json:"votedHeight"`
	ProposedHeight   uint64 `json:"proposedHeight"`
	CheckpointHeight uint64 `json:"checkpointHeight"`
	// SuccessionIndex is 0 for the leader, 1 for its successor, and so on. Each new leader shuffles this order.
	SuccessionIndex int `json:"successionIndex"`
}

// ExternalBlock identifies a block of the external chain.
type ExternalBlock struct {
	Height uint32      `json:"height"`
	Hash   common.Hash `json:"hash"`
}

// Pin is the external block from which a local block answers every query.
type Pin struct {
	ExternalBlock
	// Work is the cumulative work from the external genesis block.
	Work *hexutil.Big `json:"work"`
	// ReorgCount is the number of times that the pin has switched branch.
	ReorgCount uint64 `json:"reorgCount"`
}

// Outpoint names an external output.
type Outpoint struct {
	Txid common.Hash `json:"txid"`
	Vout uint32      `json:"vout"`
}

// OutputStatus is the state of an external output at a pin.
type OutputStatus string

// The values of OutputStatus have the meanings of IExternalChain.Status.
const (
	StatusAbsent        OutputStatus = "ABSENT"
	StatusUnspent       OutputStatus = "UNSPENT"
	StatusRecentlySpent OutputStatus = "RECENTLY_SPENT"
	StatusUnspendable   OutputStatus = "UNSPENDABLE"
)

// Output is the answer that a contract gets from IExternalChain.getOutput. Every other field of an
// output with StatusAbsent is zero.
type Output struct {
	OutputID common.Hash  `json:"outputId"`
	Status   OutputStatus `json:"status"`
	// Value is in satoshis.
	Value uint64 `json:"value"`
	// ScriptHash is the SHA-256 of the output script.
	ScriptHash    common.Hash `json:"scriptHash"`
	Height        uint32      `json:"height"`
	Confirmations uint32      `json:"confirmations"`
	Coinbase      bool        `json:"coinbase"`
	// SpentHeight is 0 unless Status is StatusRecentlySpent.
	SpentHeight uint32 `json:"spentHeight"`
}

// OutputsAtPin is the result of pin_getOutputs.
type OutputsAtPin struct {
	// LocalHeight is the block whose pin answered.
	LocalHeight uint64   `json:"localHeight"`
	Pin         Pin      `json:"pin"`
	Outputs     []Output `json:"outputs"`
}

// ConfirmationsAtPin is the result of pin_getConfirmations.
type ConfirmationsAtPin struct {
	// LocalHeight is the block whose pin answered.
	LocalHeight uint64 `json:"localHeight"`
	Pin         Pin    `json:"pin"`
	// Confirmations holds 0 for a transaction whose outputs are all absent.
	Confirmations []uint32 `json:"confirmations"`
}

// MerkleProof is the result of pin_getMerkleProof: the arguments of ExternalChain.verifyTransaction.
type MerkleProof struct {
	// Transaction is serialized without witness data.
	Transaction      hexutil.Bytes `json:"transaction"`
	Height           uint32        `json:"height"`
	TransactionIndex uint32        `json:"transactionIndex"`
	// Branch and CoinbaseBranch list sibling hashes from the leaf to the root.
	Branch []common.Hash `json:"branch"`
	// CoinbasePreimage is a single SHA-256 of the coinbase transaction, not reversed.
	CoinbasePreimage common.Hash   `json:"coinbasePreimage"`
	CoinbaseBranch   []common.Hash `json:"coinbaseBranch"`
}

// Reorg records that the pin switched to a branch that does not contain the previous pin.
type Reorg struct {
	Index       uint64        `json:"index"`
	LocalHeight uint64        `json:"localHeight"`
	OldPin      ExternalBlock `json:"oldPin"`
	NewPin      ExternalBlock `json:"newPin"`
	ForkPoint   ExternalBlock `json:"forkPoint"`
	// Depth is OldPin.Height - ForkPoint.Height.
	Depth uint32 `json:"depth"`
	// Deep means that Depth reaches the confirmation depth, so credited deposits may be gone.
	Deep bool `json:"deep"`
}

// Anchor records an external output that carries a certified checkpoint at the confirmation depth.
type Anchor struct {
	Index       uint64      `json:"index"`
	LocalHeight uint64      `json:"localHeight"`
	BlockHash   common.Hash `json:"blockHash"`
	Outpoint
	ExternalHeight uint32 `json:"externalHeight"`
	// PinHeight is the height of the pin in the local block that recorded the anchor.
	PinHeight uint32 `json:"pinHeight"`
	// Orphaned means that a deep reorg removed the anchor. Its block stays superfinal.
	Orphaned bool `json:"orphaned"`
}

// FinalityLevel states what protects a local block from reverting.
type FinalityLevel string

const (
	// LevelFinalized means that validators have finalized the block and certified its result.
	LevelFinalized FinalityLevel = "finalized"
	// LevelSuperfinal means that an anchor that covers the block has reached the confirmation depth.
	LevelSuperfinal FinalityLevel = "superfinal"
)

// Finality is the result of pin_getFinality.
type Finality struct {
	Height uint64        `json:"height"`
	Hash   common.Hash   `json:"hash"`
	Level  FinalityLevel `json:"level"`
	// Anchored means that a deep anchor that covers the block is on the pinned chain now. A deep
	// reorg can clear it until the next anchor, whereas Level never falls.
	Anchored bool `json:"anchored"`
}

// BlockSummary is an element of the result of pin_getBlockSummaries.
type BlockSummary struct {
	Height uint64      `json:"height"`
	Hash   common.Hash `json:"hash"`
	// TimestampMs is the block time in milliseconds since the Unix epoch.
	TimestampMs uint64 `json:"timestampMs"`
	Pin         Pin    `json:"pin"`
	// TransactionCount includes the system transaction, if the block has one.
	TransactionCount uint64 `json:"transactionCount"`
	GasUsed          uint64 `json:"gasUsed"`
	// QueryCount is the number of external queries that the block's transactions made.
	QueryCount uint64 `json:"queryCount"`
}

// Equivocation is an element of the result of pin_getEquivocations: two conflicting consensus
// votes that one validator signed in one view.
type Equivocation struct {
	ValidatorIndex int              `json:"validatorIndex"`
	View           uint64           `json:"view"`
	Votes          [2]ConsensusVote `json:"votes"`
}

// ConsensusVote is a signed vote of the consensus protocol.
type ConsensusVote struct {
	// Kind is "notarize", "nullify" or "finalize". A nullify vote covers the views from Height to just below View.
	Kind   string      `json:"kind"`
	View   uint64      `json:"view"`
	Height uint64      `json:"height"`
	Digest common.Hash `json:"digest"`
	// Signature is an uncompressed BLS12-381 G1 point.
	Signature hexutil.Bytes `json:"signature"`
}
