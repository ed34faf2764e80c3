package protocol

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"net"
	"regexp"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// MaxChangeBytes bounds the RLP of a valid SignedChange.
const MaxChangeBytes = maxScalarBytes + quorum.MaxValidators*512

// The patterns keep control characters out of the text that an operator reads before signing.
var (
	namePattern = regexp.MustCompile(`^[\w.-]{1,32}$`)
	hostPattern = regexp.MustCompile(`^[\w.:-]{1,200}$`)
)

// NamedValidator is a validator with its location.
type NamedValidator struct {
	Name string `json:"name"`
	// Address is the host:port at which other validators reach it.
	Address string `json:"address"`
	Validator
}

// NetworkChange defines an epoch in full. Only the validators of the preceding epoch can authorize it.
type NetworkChange struct {
	// Epoch is the epoch that the change starts.
	Epoch        quorum.Epoch     `json:"epoch"`
	RulesVersion uint32           `json:"rules_version"`
	Limits       BlockLimits      `json:"limits"`
	Validators   []NamedValidator `json:"validators"`
	// ExpiresAt, unless zero, is the latest timestamp of a payload with this change.
	ExpiresAt Timestamp `json:"expires_at,omitempty" rlp:"optional"`
}

// minExpiryRulesVersion is the first version whose validators all decode NetworkChange.ExpiresAt.
const minExpiryRulesVersion = 3

// AllowsChangeExpiry reports whether the change that ends the epoch of n may have NetworkChange.ExpiresAt.
func (n *Network) AllowsChangeExpiry() bool { return n.GetRulesVersion() >= minExpiryRulesVersion }

// CheckExpiry fails with errkind.ErrInvalid if c has expired at timestamp.
func (c *NetworkChange) CheckExpiry(timestamp Timestamp) error {
	if c.ExpiresAt != 0 && timestamp > c.ExpiresAt {
		return errkind.Invalidf("change %s expired at %s, so propose and sign a new one", c.Hash(), c.FormatExpiry())
	}
	return nil
}

// FormatExpiry returns c.ExpiresAt for an operator.
func (c *NetworkChange) FormatExpiry() string {
	if c.ExpiresAt == 0 || c.ExpiresAt > math.MaxInt64 {
		return "never"
	}
	return time.UnixMilli(int64(c.ExpiresAt)).UTC().Format(time.RFC3339)
}

// Hash returns the SHA-256 of the RLP of c.
func (c *NetworkChange) Hash() common.Hash { return sha256.Sum256(MustEncodeRLP(c)) }

// Statement returns what the validators of epoch c.Epoch-1 sign: the hash of c.
func (c *NetworkChange) Statement() quorum.Statement {
	return quorum.Statement{Domain: "pinchain/network-change", Body: c.Hash().Bytes()}
}

// SignedChange is a change with the signatures of its operators. It is valid with q signers.
type SignedChange struct {
	NetworkChange
	Certificate quorum.Certificate `json:"certificate"`
}

func (c *NetworkChange) listKeys() []Validator {
	validators := make([]Validator, len(c.Validators))
	for index, validator := range c.Validators {
		validators[index] = validator.Validator
	}
	return validators
}

func (c *NetworkChange) checkLocations() error {
	indexByName, indexByAddress := make(map[string]int), make(map[string]int)
	for index, validator := range c.Validators {
		if !namePattern.MatchString(validator.Name) {
			return fmt.Errorf("validator %d: name is %.80q, expected 1 to 32 letters, digits, dots, hyphens or underscores", index, validator.Name)
		}
		host, port, _ := net.SplitHostPort(validator.Address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || port[0] == '0' || !hostPattern.MatchString(host) {
			return fmt.Errorf("validator %d: address is %.80q, expected host:port", index, validator.Address)
		}
		if first, exists := indexByName[validator.Name]; exists {
			return fmt.Errorf("validators %d and %d have the same name", first, index)
		}
		if first, exists := indexByAddress[validator.Address]; exists {
			return fmt.Errorf("validators %d and %d have the same address", first, index)
		}
		indexByName[validator.Name], indexByAddress[validator.Address] = index, index
	}
	return nil
}

// CheckChange checks that change may follow the epoch of n. Every error wraps errkind.ErrInvalid.
func (n *Network) CheckChange(change *NetworkChange) error {
	_, err := n.buildNextSet(change)
	return err
}

// VerifyChange is CheckChange for a change that q validators of n must have signed. A forgery costs one pairing check.
func (n *Network) VerifyChange(signed *SignedChange) error {
	return n.VerifyChangeSigners(signed, n.ValidatorSet.Quorum())
}

// VerifyChangeSigners is VerifyChange with threshold in place of q.
func (n *Network) VerifyChangeSigners(signed *SignedChange, threshold int) error {
	if err := n.checkNextEpoch(signed.Epoch); err != nil {
		return err
	}
	if err := n.ValidatorSet.VerifyCertificate(signed.Statement(), signed.Certificate, threshold); err != nil {
		return fmt.Errorf("change to epoch %d: %w", signed.Epoch, err)
	}
	return n.CheckChange(&signed.NetworkChange)
}

func (n *Network) checkNextEpoch(epoch quorum.Epoch) error {
	if epoch != n.Epoch()+1 {
		return errkind.Invalidf("the change starts epoch %d, expected %d", epoch, n.Epoch()+1)
	}
	return nil
}

// buildNextSet caches its last result, because each proof of possession costs a pairing check.
func (n *Network) buildNextSet(change *NetworkChange) (*quorum.Set, error) {
	if err := n.checkNextEpoch(change.Epoch); err != nil {
		return nil, err
	}
	// A version that this binary lacks is valid, so that validity is the same for all binaries.
	if change.RulesVersion < n.GetRulesVersion() {
		return nil, errkind.Invalidf("rules_version is %d, expected at least %d", change.RulesVersion, n.GetRulesVersion())
	}
	if change.ExpiresAt != 0 && !n.AllowsChangeExpiry() {
		return nil, errkind.Invalidf("expires_at needs rules version %d, but epoch %d has %d", minExpiryRulesVersion, n.Epoch(), n.GetRulesVersion())
	}
	hash, validators := change.Hash(), change.listKeys()
	if cached := n.Epochs.lastBuiltSet.Load(); cached != nil && cached.changeHash == hash {
		return cached.set, nil
	}
	if err := cmp.Or(change.Limits.validate(change.RulesVersion), checkIdentityKeys(validators), change.checkLocations()); err != nil {
		return nil, errkind.Invalidf("%w", err)
	}
	set, err := n.ValidatorSet.NewNextSet(listMembers(validators))
	if err != nil {
		return nil, errkind.Invalidf("%w", err)
	}
	n.Epochs.lastBuiltSet.Store(&builtSet{hash, set})
	return set, nil
}

type builtSet struct {
	changeHash common.Hash
	set        *quorum.Set
}

// GetChangeHash returns the Checkpoint.ChangeHash of the block of p.
func (p *Payload) GetChangeHash() common.Hash {
	if p.Change == nil {
		return common.Hash{}
	}
	return p.Change.Hash()
}

// NewLastChild is NewChild for the payload that ends its epoch with change. That payload has no other
// content, so that an EpochEnd is small.
func (p *SealedPayload) NewLastChild(timestamp Timestamp, change *SignedChange) *Payload {
	child := p.NewChild(timestamp)
	child.Change, child.NextValidatorsHash = change, quorum.HashMembers(listMembers(change.listKeys()))
	return child
}
