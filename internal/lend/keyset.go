package lend

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// MaxQuorumKeys is the contract's limit.
const MaxQuorumKeys = 15

// Quorum is satisfied by the signatures of Threshold of Keys.
type Quorum struct {
	Threshold int
	Keys      []*btcec.PublicKey
}

// KeySet controls the deposits of one key version: either of its quorums can spend them.
// A key version from before contract version 4 is a single key: it has one signer, and no cold key.
type KeySet struct {
	Signers, Cold Quorum
}

// NewSingleKeySet returns the KeySet of a key version from before contract version 4.
func NewSingleKeySet(key *btcec.PublicKey) KeySet {
	return KeySet{Signers: Quorum{1, []*btcec.PublicKey{key}}}
}

// IsSingleKey reports whether s is a result of NewSingleKeySet.
func (s KeySet) IsSingleKey() bool {
	return s.Signers.Threshold == 1 && len(s.Signers.Keys) == 1 && s.Cold.Threshold == 0 && len(s.Cold.Keys) == 0
}

// HasKey reports whether key is one of q.Keys.
func (q Quorum) HasKey(key *btcec.PublicKey) bool { return slices.ContainsFunc(q.Keys, key.IsEqual) }

// HasKey reports whether key is in a quorum of s.
func (s KeySet) HasKey(key *btcec.PublicKey) bool { return s.Signers.HasKey(key) || s.Cold.HasKey(key) }

// Validate checks the thresholds, the key counts, and that no key appears twice.
func (s KeySet) Validate() error {
	if s.IsSingleKey() {
		return nil
	}
	keys := slices.Concat(s.Signers.Keys, s.Cold.Keys)
	for index, key := range keys {
		if slices.ContainsFunc(keys[:index], key.IsEqual) {
			return fmt.Errorf("public key %x appears twice", key.SerializeCompressed())
		}
	}
	return errors.Join(s.Signers.validate("signer"), s.Cold.validate("cold"))
}

func (q Quorum) validate(name string) error {
	if len(q.Keys) < 1 || len(q.Keys) > MaxQuorumKeys {
		return fmt.Errorf("there are %d %s keys, expected 1..%d", len(q.Keys), name, MaxQuorumKeys)
	}
	if q.Threshold < 1 || q.Threshold > len(q.Keys) {
		return fmt.Errorf("the threshold of the %s keys is %d, expected 1..%d", name, q.Threshold, len(q.Keys))
	}
	return nil
}

// Encode returns the form in which the contract and the deployment record hold a valid s. That of a single key is the
// compressed key. That of any other is the script of the Miniscript or_d(multi(k,...),multi(m,...)):
//
//	k <signer keys> n OP_CHECKMULTISIG OP_IFDUP OP_NOTIF m <cold keys> r OP_CHECKMULTISIG OP_ENDIF
func (s KeySet) Encode() []byte {
	if s.IsSingleKey() {
		return s.Signers.Keys[0].SerializeCompressed()
	}
	return slices.Concat(s.Signers.buildScript(), []byte{txscript.OP_IFDUP, txscript.OP_NOTIF}, s.Cold.buildScript(), []byte{txscript.OP_ENDIF})
}

func (q Quorum) buildScript() []byte {
	script := []byte{txscript.OP_1 - 1 + byte(q.Threshold)}
	for _, key := range q.Keys {
		script = append(append(script, txscript.OP_DATA_33), key.SerializeCompressed()...)
	}
	return append(script, txscript.OP_1-1+byte(len(q.Keys)), txscript.OP_CHECKMULTISIG)
}

// ParseKeySet is the inverse of KeySet.Encode.
func ParseKeySet(encoding []byte) (KeySet, error) {
	if len(encoding) == btcec.PubKeyBytesLenCompressed {
		key, err := btcec.ParsePubKey(encoding)
		return NewSingleKeySet(key), err
	}
	var set KeySet
	quorum := &set.Signers
	for tokenizer := txscript.MakeScriptTokenizer(0, encoding); tokenizer.Next(); {
		switch opcode := tokenizer.Opcode(); {
		case opcode == txscript.OP_NOTIF:
			quorum = &set.Cold
		case opcode == txscript.OP_DATA_33 && len(quorum.Keys) <= MaxQuorumKeys:
			key, err := btcec.ParsePubKey(tokenizer.Data())
			if err != nil {
				return KeySet{}, err
			}
			quorum.Keys = append(quorum.Keys, key)
		case txscript.IsSmallInt(opcode) && len(quorum.Keys) == 0:
			quorum.Threshold = txscript.AsSmallInt(opcode)
		}
	}
	if err := set.Validate(); err != nil {
		return KeySet{}, err
	}
	if !bytes.Equal(set.Encode(), encoding) {
		return KeySet{}, errors.New("expected a compressed public key, or the script of or_d(multi(k,...),multi(m,...))")
	}
	return set, nil
}

// String returns the hex keys of s, with the thresholds unless s is a single key.
func (s KeySet) String() string {
	if s.IsSingleKey() {
		return fmt.Sprintf("%x", s.Encode())
	}
	return fmt.Sprintf("or_d(%s,%s)", s.Signers, s.Cold)
}

// String returns the Miniscript of q.
func (q Quorum) String() string {
	text := fmt.Appendf(nil, "multi(%d", q.Threshold)
	for _, key := range q.Keys {
		text = fmt.Appendf(text, ",%x", key.SerializeCompressed())
	}
	return string(text) + ")"
}
