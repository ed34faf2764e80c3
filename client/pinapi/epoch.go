package pinapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Epoch is the result of pin_getEpoch: the validators, limits and rules with which the node runs.
type Epoch struct {
	Epoch uint32 `json:"epoch"`
	// FirstHeight is the height of the epoch's first block.
	FirstHeight uint64 `json:"firstHeight"`
	// ChangeHash identifies the change that started the epoch. It is zero in epoch 0.
	ChangeHash   common.Hash `json:"changeHash"`
	RulesVersion uint32      `json:"rulesVersion"`
	Limits       BlockLimits `json:"limits"`
	// Validators is in the order of the validator indexes.
	Validators []Validator `json:"validators"`
}

// BlockLimits is the capacity of an epoch.
type BlockLimits struct {
	Gas              uint64 `json:"gas"`
	TransactionCount uint64 `json:"transactionCount"`
	TransactionBytes uint64 `json:"transactionBytes"`
	// The remaining fields are zero below rules version 4. The rates are work for each millisecond.
	BlockIntervalMilliseconds uint64 `json:"blockIntervalMs,omitempty"`
	WindowMilliseconds        uint64 `json:"windowMs,omitempty"`
	TotalWorkRate             uint64 `json:"totalWorkPerMs,omitempty"`
	SerialWorkRate            uint64 `json:"serialWorkPerMs,omitempty"`
	ByteRate                  uint64 `json:"storedBytesPerMs,omitempty"`
}

// Validator is a member of an epoch's validator set.
type Validator struct {
	Name string `json:"name"`
	// Address is the host:port at which other validators reach it.
	Address            string        `json:"address"`
	BLSPublicKey       hexutil.Bytes `json:"blsPublicKey"`
	BLSPossessionProof hexutil.Bytes `json:"blsPossessionProof"`
	IdentityKey        hexutil.Bytes `json:"identityKey"`
}

// ValidatorReadiness is an element of the result of pin_checkNetworkChange: the state that one validator of a
// proposed epoch reports.
type ValidatorReadiness struct {
	// Error is set, and the other fields are zero, if no node with the validator's key replied.
	Error   string `json:"error,omitempty"`
	Current bool   `json:"current"`
	Height  uint64 `json:"height"`
	// MaxRulesVersion is the highest rules version that the validator's program implements.
	MaxRulesVersion uint32 `json:"maxRulesVersion"`
	// CanSkipRecovery means that the validator will vote from the first block of the next epoch.
	CanSkipRecovery bool          `json:"canSkipRecovery"`
	History         HistoryReport `json:"history"`
	// RetainedBlocks is its sync.retained_blocks; 0 keeps all.
	RetainedBlocks uint64 `json:"retainedBlocks"`
	// ExternalArchive is its external.archive.
	ExternalArchive bool `json:"externalArchive"`
	// AllowedFollowers is its follower.allowed_keys, and ConnectedFollowers has those that are connected to it.
	AllowedFollowers   []hexutil.Bytes `json:"allowedFollowers,omitempty"`
	ConnectedFollowers []hexutil.Bytes `json:"connectedFollowers,omitempty"`
}
