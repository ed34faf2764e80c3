package consensus

import "testing"

// omitSignedEpoch makes the signatures of the domains with prefix valid in every epoch.
func omitSignedEpoch(prefix string) mutation {
	const appendEpoch = "message = binary.BigEndian.AppendUint32(message, uint32(s.epoch))"
	return mutation{"protocol/quorum/set.go", appendEpoch, `if prefix := "` + prefix + `"; string(message[:len(prefix)]) != prefix { ` + appendEpoch + ` }`}
}

func TestPlantedEpochBugsAreCaught(t *testing.T) {
	t.Parallel()
	const boundaryFile, verifyChange = "node/ordering/boundary.go", "network.VerifyChange(payload.Change)"
	for name, test := range map[string]struct {
		mutation
		expectedViolation string
	}{
		"vote of the old epoch":        {omitSignedEpoch("pinchain/simplex/"), `accepted certificate .* with \d+ votes`},
		"attestation of the old epoch": {omitSignedEpoch("pinchain/pin-attestation"), `with \d+ attestations of this epoch`},
		"replayed change": {
			mutation{boundaryFile, verifyChange, "network.Epochs.List()[payload.Change.Epoch-1].VerifyChange(payload.Change)"},
			`a replayed change`,
		},
		"change with f+1 signers": {
			mutation{boundaryFile, verifyChange, "network.VerifyChangeSigners(payload.Change, network.ValidatorSet.WeakQuorum())"},
			`no quorum of operators signed`,
		},
		"two changes for one epoch": {
			mutation{boundaryFile, "if !bytes.Equal(last.Encoding, encoding) {", "if child, err := protocol.DecodePayload(bytes.Clone(encoding)); err != nil || child.Change == nil {"},
			`a second change for epoch`,
		},
	} {
		t.Run(name, func(t *testing.T) { requireViolation(t, test.mutation, "TestRandomEpochs", test.expectedViolation) })
	}
}
