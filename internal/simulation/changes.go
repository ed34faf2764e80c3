package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// submitInterval is the time after which an operator submits its change again.
const submitInterval = 250 * time.Millisecond

func describeKey(key keyID) (validator protocol.NamedValidator) {
	binary.BigEndian.PutUint16(validator.PublicKey[:], uint16(key))
	validator.Name, validator.Address, validator.IdentityKey = fmt.Sprint(key), fmt.Sprintf("%d.invalid:1", key), validator.PublicKey[:32]
	return validator
}

func listKeys(change *protocol.SignedChange) (keys []keyID) {
	for _, validator := range change.Validators {
		keys = append(keys, keyID(binary.BigEndian.Uint16(validator.PublicKey[:])))
	}
	return keys
}

// signChange returns a change to the validators with keys, signed by signerCount validators of e.
func (e *epoch) signChange(keys []keyID, limits protocol.BlockLimits, signerCount int) *protocol.SignedChange {
	signed := &protocol.SignedChange{NetworkChange: protocol.NetworkChange{Epoch: e.network.Epoch() + 1, RulesVersion: e.network.GetRulesVersion(), Limits: limits}}
	for _, key := range keys {
		signed.Validators = append(signed.Validators, describeKey(key))
	}
	statement := signed.Statement()
	tally := quorum.NewAggregator(e.network.ValidatorSet).NewTally(statement)
	for _, signer := range e.signers[:signerCount] {
		tally.AddVote(signer.Index(), signer.Sign(statement))
	}
	signed.Certificate, _ = tally.Certify(signerCount)
	return signed
}

// drawKeys returns the same validators, a set of the same size, or one of any size that prefers current or new keys.
// At most f of the result are faulty.
func (s *Simulation) drawKeys(current []keyID) (keys []keyID) {
	size := drawElement(s.random, len(current), s.config.ValidatorCount, 1+s.random.IntN(s.config.MaxValidatorCount))
	var members, others []keyID
	for _, key := range s.random.Perm(s.config.ValidatorCount + s.config.FollowerCount) {
		if slices.Contains(current, keyID(key)) {
			members = append(members, keyID(key))
		} else {
			others = append(others, keyID(key))
		}
	}
	candidates := drawElement(s.random, slices.Concat(current, others), slices.Concat(members[1:], others, members[:1]), slices.Concat(others, members))
	faultyCount := 0
	for _, key := range candidates {
		if s.hosts[key].isFaulty {
			if faultyCount++; faultyCount > quorum.ComputeMaxFaulty(size) {
				continue
			}
		}
		if keys = append(keys, key); len(keys) == size {
			return keys
		}
	}
	return current
}

// startChange makes the operators of the latest epoch sign two competing changes, and submit one or both.
func (s *Simulation) startChange() {
	e := s.getLatestEpoch()
	if len(e.changes) > 0 {
		return
	}
	for range 2 {
		limits := e.network.Limits
		limits.TransactionBytes = 1<<20 + s.random.Uint64N(8<<20)
		s.approveChange(e, s.drawKeys(e.keys), limits)
	}
	for _, change := range e.changes[:1+s.random.IntN(2)] {
		s.submitChange(e, change)
	}
}

// ShuffleValidators submits a change that keeps the validators and gives them new indexes. The result reports whether it has taken effect.
func (s *Simulation) ShuffleValidators() (isApplied func() bool) {
	e := s.getLatestEpoch()
	s.approveChange(e, shuffleElements(s.random, e.keys), e.network.Limits)
	s.submitChange(e, e.changes[0])
	return func() bool { return s.getLatestEpoch() != e }
}

func (s *Simulation) approveChange(e *epoch, keys []keyID, limits protocol.BlockLimits) {
	change := e.signChange(keys, limits, e.checker.quorumSize)
	s.writeTrace("the operators sign epoch %d with keys %d", change.Epoch, keys)
	e.changes, e.checker.isApproved[change.Hash()] = append(e.changes, change), true
}

// submitChange tries a random validator of e in each submitInterval, until e has ended.
func (s *Simulation) submitChange(e *epoch, change *protocol.SignedChange) {
	if e != s.getLatestEpoch() {
		return
	}
	if p := s.hosts[drawElement(s.random, e.keys...)].process; p != nil && p.epoch == e {
		p.receiveChange(change)
		s.transmit(p.host, allPeers, 0, func(peer *process) { peer.receiveChange(change) })
	}
	s.scheduleAfter(submitInterval, func() { s.submitChange(e, change) })
}

func (p *process) receiveChange(change *protocol.SignedChange) {
	if p.pendingChange == nil && p.network.VerifyChange(change) == nil {
		p.pendingChange = change
	}
}

// changeSource implements transactionpath.Changes.
type changeSource struct{ *process }

func (s changeSource) GetPendingChange() *protocol.SignedChange { return s.selectChange() }

func (s changeSource) GetBacklog() duty.Backlog {
	return epochs.BuildBacklog(s.network, s.pendingChange, s.getLastDelivered())
}

func (s changeSource) SendReport(leader quorum.ValidatorIndex, report []byte) {
	s.transmit(s.host, leader, len(report), func(peer *process) { peer.receiveChange(s.pendingChange) })
}
