package node

import (
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/rpc"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// currentEpoch implements rpc.Checkpoints and rpc.Mesh with the parts of whichever epoch is current.
type currentEpoch struct {
	getEpoch func() *epoch
	*readiness.Monitor
}

func (c currentEpoch) Certified() *watch.Value[protocol.CertifiedCheckpoint] {
	return c.getEpoch().checkpoints.Certified()
}

func (c currentEpoch) FindCertificate(height protocol.Height) (protocol.CertifiedCheckpoint, error) {
	return c.getEpoch().checkpoints.FindCertificate(height)
}

func (c currentEpoch) CertifyAncestor(height protocol.Height) (protocol.CertifiedCheckpoint, quorum.Epoch, error) {
	return c.getEpoch().checkpoints.CertifyAncestor(height)
}

func (c currentEpoch) ListConnectedPeers() []quorum.ValidatorIndex {
	return c.getEpoch().mesh.ListConnectedPeers()
}

func (v *validator) getLeadership() consensus.Leadership { return v.getEpoch().engine.GetLeadership() }

func (v *validator) getSyncStatus() pinapi.SyncStatus {
	e := v.getEpoch()
	status := e.syncer.GetStatus()
	status.Voting = e.engine.GetVotingState()
	return status
}

func (v *validator) getPublisherStatus() pinapi.PublisherStatus {
	if e := v.getEpoch(); !e.isFollower() {
		return e.anchors.GetStatus()
	}
	return pinapi.PublisherStatus{}
}

func (v *validator) listEvidence() ([]consensus.Evidence, error) {
	v.engineUse.RLock()
	defer v.engineUse.RUnlock()
	return v.getEpoch().engine.ListEvidence()
}

func (v *validator) listValidators() (validators []pinapi.ValidatorActivity) {
	e := v.getEpoch()
	// The engine counts heights from the start of the epoch.
	convertHeight := func(height protocol.Height) uint64 {
		if height == 0 {
			return 0
		}
		return uint64(e.network.GetFirstHeight() + height - 1)
	}
	for index, activity := range e.engine.ListActivity() {
		validators = append(validators, pinapi.ValidatorActivity{
			VotedHeight: convertHeight(activity.VotedHeight), ProposedHeight: convertHeight(activity.ProposedHeight),
			CheckpointHeight: uint64(e.checkpoints.GetSignedHeight(quorum.ValidatorIndex(index))),
		})
	}
	for _, peer := range e.mesh.ListConnectedPeers() {
		validators[peer].Connected = true
	}
	if !e.isFollower() {
		for index, leader := range e.engine.NextLeaders(len(validators)) {
			validators[leader].SuccessionIndex = index
		}
	}
	return validators
}

func (v *validator) describeEpoch() rpc.Epoch {
	e := v.getEpoch()
	description := rpc.Epoch{Network: e.network, Self: e.self, Changes: e.changes}
	for index, keys := range e.network.Validators {
		description.Validators = append(description.Validators, protocol.NamedValidator{Name: e.roster.Names[index], Address: e.roster.GetProposedAddress(index), Validator: keys})
	}
	return description
}
