package lend_test

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func newTestSpend(keys lend.KeySet) (lend.Spend, *wire.TxOut) {
	transaction := &wire.MsgTx{Version: 3, TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{wire.NewTxOut(9000, lendtest.ListPayeeScripts()[0])}}
	spend := lend.Spend{Scheme: lend.DepositScheme{ChainID: 1, Keys: keys}, Account: common.Address{1}, Value: 10_000, Transaction: transaction}
	return spend, wire.NewTxOut(10_000, spend.Scheme.BuildOutputScript(spend.Account))
}

func TestExactlyTheSubsetsWithAQuorumSpendADeposit(t *testing.T) {
	keys := lendtest.DeriveKeys(0)
	spend, deposit := newTestSpend(keys.Set)
	allKeys := slices.Concat(keys.Signers, keys.Cold)
	for subset := range uint(1) << len(allKeys) {
		signatures := make(lend.Signatures)
		for index, key := range allKeys {
			if subset>>index&1 == 1 {
				require.NoError(t, spend.AddSignature(signatures, key.PubKey(), spend.Sign(key)))
			}
		}
		signed, err := spend.Finalize(signatures)
		if bits.OnesCount(subset&0b111) < 2 && bits.OnesCount(subset>>3) < 3 {
			require.ErrorIs(t, err, lend.ErrNoQuorum, "subset %b", subset)
			continue
		}
		require.NoError(t, err)
		require.NoError(t, lendtest.VerifyInput(signed, 0, deposit), "subset %b", subset)
		require.Equal(t, spend.Transaction.TxHash(), signed.TxHash())
	}
}

func TestScriptEngineRefusesEveryWitnessWithoutAQuorum(t *testing.T) {
	keys := lendtest.DeriveKeys(0)
	spend, deposit := newTestSpend(keys.Set)
	elements := [][]byte{nil, spend.Sign(keys.Signers[0]), spend.Sign(keys.Cold[0]), spend.Sign(keys.Cold[1])}
	suffix := wire.TxWitness{spend.Scheme.ComputeCommitment(spend.Account), spend.Scheme.BuildWitnessScript(spend.Account)}
	// Two bits select each signature operand of the signers' branch, and then of the cold branch.
	for selection := range 1 << 6 {
		first, second, third := elements[selection&3], elements[selection>>2&3], elements[selection>>4]
		for _, operands := range []wire.TxWitness{{nil, first, second}, {nil, first, second, third, nil, nil, nil}, {nil, first, second, third, nil, nil, elements[1]}} {
			spend.Transaction.TxIn[0].Witness = slices.Concat(operands, suffix)
			require.Error(t, lendtest.VerifyInput(spend.Transaction, 0, deposit))
		}
	}
}

func TestSingleKeySpendsItsDeposit(t *testing.T) {
	key := lendtest.DeriveKeys(0).Signers[0]
	spend, deposit := newTestSpend(lend.NewSingleKeySet(key.PubKey()))
	require.ErrorIs(t, spend.Scheme.SignSpend(spend.Transaction, spend.Account, spend.Value), lend.ErrNoQuorum)
	require.ErrorIs(t, spend.Scheme.SignSpend(spend.Transaction, spend.Account, spend.Value, lendtest.DeriveKeys(1).Cold[0]), lend.ErrInvalidSignature)
	require.NoError(t, spend.Scheme.SignSpend(spend.Transaction, spend.Account, spend.Value, key))
	require.NoError(t, lendtest.VerifyInput(spend.Transaction, 0, deposit))
}

func TestInvalidKeySetNamesItsCause(t *testing.T) {
	for expectedError, edit := range map[string]func(*lend.KeySet){
		"appears twice":                     func(s *lend.KeySet) { s.Cold.Keys[0] = s.Signers.Keys[2] },
		"threshold of the signer keys is 4": func(s *lend.KeySet) { s.Signers.Threshold = 4 },
		"threshold of the cold keys is 0":   func(s *lend.KeySet) { s.Cold.Threshold = 0 },
		"there are 0 cold keys":             func(s *lend.KeySet) { s.Cold.Keys = []*btcec.PublicKey{} },
	} {
		set := lendtest.DeriveKeys(0).Set
		edit(&set)
		require.ErrorContains(t, set.Validate(), expectedError)
	}
}

func FuzzParseKeySet(f *testing.F) {
	set := lendtest.DeriveKeys(0).Set
	for _, valid := range []lend.KeySet{set, lend.NewSingleKeySet(set.Cold.Keys[0])} {
		parsed, err := lend.ParseKeySet(valid.Encode())
		require.NoError(f, err)
		require.Equal(f, valid.String(), parsed.String())
		f.Add(valid.Encode())
		f.Add(valid.Encode()[1:])
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if parsed, err := lend.ParseKeySet(encoding); err == nil {
			require.NoError(t, parsed.Validate())
			require.Equal(t, encoding, parsed.Encode())
		}
	})
}
