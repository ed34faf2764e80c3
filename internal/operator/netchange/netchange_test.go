package netchange

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// fakeNode serves the pin_ methods for 4 validators. It loses the first submitted change, as in a restart.
type fakeNode struct {
	fixture *protocoltest.Fixture
	// lastState is that of all proposed validators but the first two, which are ready.
	lastState   watch.Value[pinapi.ValidatorReadiness]
	submitCount atomic.Int64
	server      *httptest.Server
}

var readyState = pinapi.ValidatorReadiness{Current: true, MaxRulesVersion: protocol.CurrentRulesVersion, CanSkipRecovery: true}

func newValidator(name string, keyIndex int) protocol.NamedValidator {
	return protocol.NamedValidator{Name: name, Address: name + ".invalid:1", Validator: protocoltest.DeriveKeys(keyIndex+1, 1)[0].Validator()}
}

func (n *fakeNode) GetStatus() pinapi.NodeStatus {
	return pinapi.NodeStatus{GenesisHash: n.fixture.Network.GenesisHash, Epoch: n.GetEpoch().Epoch, CertifiedHeight: 7}
}

// GetBlockSummaries has a block in each second of 1970.
func (n *fakeNode) GetBlockSummaries(firstHeight, _ uint64) []pinapi.BlockSummary {
	return []pinapi.BlockSummary{{Height: firstHeight, TimestampMs: 1000 * firstHeight}}
}

func (n *fakeNode) GetEpoch() pinapi.Epoch {
	network := n.fixture.Network.Epochs.Latest().Load()
	epoch := pinapi.Epoch{Epoch: uint32(network.Epoch())}
	for index := range network.Validators {
		name := fmt.Sprint("v", index)
		epoch.Validators = append(epoch.Validators, pinapi.Validator{Name: name, Address: name + ".invalid:1"})
	}
	return epoch
}

func (n *fakeNode) GetEpochProofs(firstEpoch, _ uint64) []hexutil.Bytes {
	return []hexutil.Bytes{protocol.MustEncodeRLP(n.fixture.Network.Epochs.List()[firstEpoch+1].PreviousEnd)}
}

func (n *fakeNode) CheckNetworkChange(encoding hexutil.Bytes, _ quorum.CompressedSignature) ([]pinapi.ValidatorReadiness, error) {
	var change protocol.NetworkChange
	err := rlp.DecodeBytes(encoding, &change)
	return []pinapi.ValidatorReadiness{readyState, readyState, n.lastState.Load(), n.lastState.Load()}[:len(change.Validators)], err
}

func (n *fakeNode) SubmitNetworkChange(encoding hexutil.Bytes) error {
	var signed protocol.SignedChange
	if err := rlp.DecodeBytes(encoding, &signed); err != nil || n.submitCount.Add(1) == 1 {
		return err
	}
	parent := n.fixture.Network.GenesisPayload()
	return n.fixture.Network.Epochs.Append(n.fixture.SignEnd(parent.NewLastChild(parent.Timestamp+1, &signed).Seal(), nil), nil)
}

func connectOperators(t testing.TB) (fake *fakeNode, operators []*Operator) {
	genesis := protocoltest.NewFixture(t, 5).Network.Genesis
	genesis.Validators = genesis.Validators[1:]
	network, err := protocol.NewNetwork(&genesis)
	require.NoError(t, err)
	fake, methods := &fakeNode{fixture: protocoltest.NewEpochFixture(t, network, protocoltest.DeriveKeys(1, 4))}, ethrpc.NewServer()
	fake.lastState.Store(readyState)
	require.NoError(t, methods.RegisterName("pin", fake))
	fake.server = httptest.NewServer(methods)
	t.Cleanup(fake.server.Close)
	for index := range fake.fixture.Keys {
		directory := t.TempDir()
		config := node.Config{GenesisFile: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, "key.json")}
		config.RPC.ListenAddress = fake.server.Listener.Addr().String()
		require.NoError(t, configfile.WriteJSON(config.GenesisFile, fake.fixture.Network.Genesis, 0o600))
		_, err := node.WriteKeyFile(config.KeyFile, [32]byte{byte(index + 1)}) // A key file cannot have seed 0.
		require.NoError(t, err)
		operators = append(operators, connectOperator(t, config))
	}
	return fake, operators
}

func connectOperator(t testing.TB, config node.Config) *Operator {
	operator, err := Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(operator.Close)
	return operator
}

func proposeKeyReplacement(t testing.TB, operator *Operator, keyIndex int) *protocol.NetworkChange {
	change, err := operator.ProposeChange(Edits{Replaced: map[string]protocol.NamedValidator{"v1": newValidator("v1", keyIndex)}})
	require.NoError(t, err)
	return change
}

func collectSignatures(t *testing.T, operators []*Operator, change *protocol.NetworkChange) (signatures []Signature) {
	for _, operator := range operators {
		signature, err := operator.SignChange(t.Context(), change, Waiver{IsForced: true})
		require.NoError(t, err)
		signatures = append(signatures, signature)
	}
	return signatures
}

func TestEditsChangeOnlyWhatTheyName(t *testing.T) {
	_, operators := connectOperators(t)
	operator, added, replacement := operators[0], newValidator("added", 8), newValidator("renamed", 9)
	change, err := operator.ProposeChange(Edits{
		Added: []protocol.NamedValidator{added}, Removed: []string{"v0"}, Replaced: map[string]protocol.NamedValidator{"v2": replacement},
		Limits: protocol.BlockLimits{TransactionCount: 7},
	})
	require.NoError(t, err)
	limits := operator.Network.Limits
	limits.TransactionCount = 7
	require.Equal(t, &protocol.NetworkChange{
		Epoch: 1, RulesVersion: protocol.CurrentRulesVersion, Limits: limits,
		Validators: []protocol.NamedValidator{operator.Validators[1], replacement, operator.Validators[3], added},
	}, change)

	for name, edits := range map[string]Edits{
		"unknown name":         {Removed: []string{"V0"}},
		"removed and replaced": {Removed: []string{"v0"}, Replaced: map[string]protocol.NamedValidator{"v0": added}},
		"no validator remains": {Removed: []string{"v0", "v1", "v2", "v3"}},
		"name in use":          {Added: []protocol.NamedValidator{newValidator("v0", 8)}},
		"key in use":           {Added: []protocol.NamedValidator{newValidator("added", 0)}},
		"earlier rules":        {RulesVersion: 1},
	} {
		_, err := operator.ProposeChange(edits)
		require.ErrorIs(t, err, errkind.ErrInvalid, name)
	}
}

func TestMoveThatTheNodeWouldIgnoreIsNotProposed(t *testing.T) {
	_, operators := connectOperators(t)
	operator, moved := operators[0], operators[0].Validators[1]
	moved.Address = "moved.invalid:1"
	edits := Edits{Replaced: map[string]protocol.NamedValidator{"v1": moved}}
	_, err := operator.ProposeChange(edits)
	require.NoError(t, err)
	operator.config.Validators.PeerAddresses = []string{"a:1", "b:1", "c:1", "d:1"}
	_, err = operator.ProposeChange(edits)
	require.ErrorContains(t, err, "apply a change without flags first")
}

func TestDescriptionShowsEachSignedDifference(t *testing.T) {
	_, operators := connectOperators(t)
	other := newValidator("other", 9)
	for expected, edit := range map[string]func(*protocol.NetworkChange){
		`Rules version +9 \(CHANGED from 5\)`:                func(c *protocol.NetworkChange) { c.RulesVersion = 9 },
		`Gas limit +9 \(CHANGED`:                             func(c *protocol.NetworkChange) { c.Limits.Gas = 9 },
		`Transaction count +9 \(CHANGED`:                     func(c *protocol.NetworkChange) { c.Limits.TransactionCount = 9 },
		`Transaction bytes +9 \(CHANGED`:                     func(c *protocol.NetworkChange) { c.Limits.TransactionBytes = 9 },
		`3, of which 0 may be faulty \(CH.*v3 +REMOVED`:      func(c *protocol.NetworkChange) { c.Validators = c.Validators[:3] },
		`other +ADDED.*` + other.IdentityKey.String():        func(c *protocol.NetworkChange) { c.Validators = append(c.Validators, other) },
		`v1 +CHANGED\s+address other.invalid:1\n2`:           func(c *protocol.NetworkChange) { c.Validators[1].Address = other.Address },
		`v1 +CHANGED.*` + other.IdentityKey.String():         func(c *protocol.NetworkChange) { c.Validators[1].IdentityKey = other.IdentityKey },
		`v1 +CHANGED.*` + hexutil.Encode(other.PublicKey[:]): func(c *protocol.NetworkChange) { c.Validators[1].Member = other.Member },
		`other +ADDED.*REUSED.*v1 +REMOVED`:                  func(c *protocol.NetworkChange) { c.Validators[1].Name = other.Name },
		`\n0 +v3 `:                                           func(c *protocol.NetworkChange) { slices.Reverse(c.Validators) },
	} {
		change, err := operators[0].ProposeChange(Edits{})
		require.NoError(t, err)
		require.NotRegexp(t, "(?s)"+expected, operators[0].DescribeChange(change))
		edit(change)
		require.Regexp(t, "(?s)"+expected+".*"+change.Hash().Hex(), operators[0].DescribeChange(change))
	}
}

func TestChangeWithoutAReadyQuorumIsNeitherSignedNorSubmitted(t *testing.T) {
	fake, operators := connectOperators(t)
	change := proposeKeyReplacement(t, operators[0], 9)
	for _, state := range []pinapi.ValidatorReadiness{{Error: "refused\x1b[2K"}, {MaxRulesVersion: 3}, {Current: true, MaxRulesVersion: 2}} {
		fake.lastState.Store(state)
		_, err := operators[0].SignChange(t.Context(), change, Waiver{})
		require.ErrorIs(t, err, ErrNoQuorum)
		require.ErrorIs(t, operators[0].SubmitChange(t.Context(), change, collectSignatures(t, operators, change), Waiver{}), ErrNoQuorum)
		readiness, err := operators[0].ProbeValidators(t.Context(), change, Waiver{})
		require.NoError(t, err)
		require.Regexp(t, `^Ready +2 of 4[^\x1b]*v2: [^\x1b]*v3: [^\x1b]*$`, readiness.DescribeValidators())
	}
	require.Zero(t, fake.submitCount.Load())
	require.NoError(t, operators[0].SubmitChange(t.Context(), change, collectSignatures(t, operators, change), Waiver{IsForced: true}))
}

func TestValidatorWithoutItsHistoryIsNotReady(t *testing.T) {
	t.Parallel()
	fake, operators := connectOperators(t)
	withoutBlocks, withoutBranch := readyState, readyState
	withoutBlocks.History.Missing, withoutBranch.History.Missing = "receipts:1", "branches:1"
	for _, state := range []pinapi.ValidatorReadiness{withoutBlocks, withoutBranch} {
		fake.lastState.Store(state)
		_, err := operators[0].SignChange(t.Context(), proposeKeyReplacement(t, operators[0], 9), Waiver{})
		require.ErrorIs(t, err, ErrNoQuorum)
	}
}

func TestChangeIsRefusedIfTooFewValidatorsCanVoteAtOnce(t *testing.T) {
	t.Parallel()
	fake, operators := connectOperators(t)
	change, state := proposeKeyReplacement(t, operators[0], 9), readyState
	state.CanSkipRecovery = false
	fake.lastState.Store(state)
	require.ErrorIs(t, operators[0].SubmitChange(t.Context(), change, collectSignatures(t, operators, change), Waiver{}), ErrNoQuorum)
	require.Zero(t, fake.submitCount.Load())
	readiness, err := operators[0].requestStates(t.Context(), change)
	require.NoError(t, err)
	require.Regexp(t, `Ready +2 of 4.*\n.*v2: may be unable to vote.*pinchain network check`, readiness.DescribeValidators())
}

func TestChangeWaitsForAQuorumThatCanEndTheEpoch(t *testing.T) {
	fake, operators := connectOperators(t)
	change, err := operators[0].ProposeChange(Edits{Removed: []string{"v2", "v3"}})
	require.NoError(t, err)
	signatures := collectSignatures(t, operators, change)
	fake.lastState.Store(pinapi.ValidatorReadiness{})
	require.ErrorIs(t, operators[0].SubmitChange(t.Context(), change, signatures, Waiver{}), ErrNoQuorum)
	fake.lastState.Store(readyState)
	require.NoError(t, operators[0].SubmitChange(t.Context(), change, signatures, Waiver{}))
}

func TestSubmitNeedsAQuorumOfValidSignaturesAndIsRepeatable(t *testing.T) {
	fake, operators := connectOperators(t)
	change, competing := proposeKeyReplacement(t, operators[0], 8), proposeKeyReplacement(t, operators[0], 9)
	valid, foreign := collectSignatures(t, operators[:3], change), collectSignatures(t, operators[:3], competing)
	for name, edit := range map[string]func(*Signature){
		"repeated signer":     func(s *Signature) { *s = valid[0] },
		"other change":        func(s *Signature) { *s = foreign[2] },
		"edited hash":         func(s *Signature) { s.Signature = foreign[2].Signature },
		"truncated signature": func(s *Signature) { s.Signature = s.Signature[1:] },
		"unknown key":         func(s *Signature) { s.PublicKey[5]++ },
	} {
		signatures := slices.Clone(valid)
		edit(&signatures[2])
		require.ErrorIs(t, operators[0].SubmitChange(t.Context(), change, signatures, Waiver{}), errkind.ErrInvalid, name)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, operators[0].SubmitChange(canceled, change, valid, Waiver{IsForced: true}), context.Canceled)
	require.Zero(t, fake.submitCount.Load())

	require.NoError(t, operators[3].SubmitChange(t.Context(), change, valid, Waiver{}))
	later := connectOperator(t, operators[0].config)
	require.Equal(t, change.Validators, later.Validators)
	for _, operator := range []*Operator{operators[0], later} {
		require.NoError(t, operator.SubmitChange(t.Context(), change, valid, Waiver{}))
		require.ErrorIs(t, operator.SubmitChange(t.Context(), competing, foreign, Waiver{}), ErrSuperseded)
	}

	reversal := proposeKeyReplacement(t, later, 1)
	require.Contains(t, later.DescribeChange(reversal), "REUSED: a validator of epoch 0")
	_, err := connectOperator(t, operators[1].config).SignChange(t.Context(), reversal, Waiver{IsForced: true})
	require.ErrorIs(t, err, ErrNotValidator)
}

func TestSubmitTimeoutNamesAnUnreachableNode(t *testing.T) {
	fake, operators := connectOperators(t)
	change := proposeKeyReplacement(t, operators[0], 9)
	signatures := collectSignatures(t, operators, change)
	fake.server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 8*pollInterval)
	defer cancel()
	err := operators[0].SubmitChange(ctx, change, signatures, Waiver{IsForced: true})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestChangeFileSurvivesAnEditorAndReplacesNoFile(t *testing.T) {
	_, operators := connectOperators(t)
	operator, path := operators[0], filepath.Join(t.TempDir(), "change.json")
	change := proposeKeyReplacement(t, operator, 9)
	require.NoError(t, operator.WriteChangeFile(path, change))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	readEdited := func(oldText, newText string) (*protocol.NetworkChange, error) {
		require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), oldText, newText)), 0o600))
		return operator.ReadChangeFile(path)
	}
	read, err := readEdited("\n", " \r\n")
	require.NoError(t, err)
	require.Equal(t, change, read)
	for oldText, newText := range map[string]string{
		`"epoch": 1`: `"epoch": 0`, `"epoch": 1,`: `"epoch": 2,`, `"format_version": 1`: `"format_version": 2`, `"gas"`: `"gass"`,
		`"v1"`: `"v1\u001b[2K"`, operator.Network.GenesisHash.Hex(): change.Hash().Hex(),
	} {
		_, err := readEdited(oldText, newText)
		require.ErrorIs(t, err, errkind.ErrInvalid, newText)
	}
	_, err = ReadSignatureFiles([]string{path})
	require.ErrorIs(t, err, errkind.ErrInvalid)

	require.Error(t, operator.WriteChangeFile(operator.config.KeyFile, change))
	require.Error(t, WriteSignatureFile(operator.config.KeyFile, Signature{}))
	_, _, err = operator.CreateNextKey(operator.config.KeyFile)
	require.Error(t, err)
	_, err = operator.loadSigner()
	require.NoError(t, err)
}

func FuzzReadChangeFile(f *testing.F) {
	_, operators := connectOperators(f)
	operator, path := operators[0], filepath.Join(f.TempDir(), "change.json")
	require.NoError(f, operator.WriteChangeFile(path, proposeKeyReplacement(f, operator, 9)))
	content, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if change, err := operator.ReadChangeFile(path); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		} else {
			require.Regexp(t, `^[ -~\n]*$`, operator.DescribeChange(change))
		}
	})
}
