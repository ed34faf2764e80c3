package custodian

import (
	"bytes"
	"context"
	"encoding/asn1"
	"errors"
	"math/big"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

var signerKey, signerPublicKey = btcec.PrivKeyFromBytes([]byte{1})

func signExample(ctx context.Context, signer Signer) (*wire.MsgTx, error) {
	terms := paymentTerms{PayoutOrder: lend.PayoutOrder{PayeeScript: payeeScript, PayeeValue: coin}, scheme: lend.DepositScheme{Keys: lend.NewSingleKeySet(signerPublicKey)}}
	payment, _, err := terms.buildPayment(DefaultFeePolicy(), 0)
	return payment, errors.Join(err, terms.signPayment(ctx, signer, payment))
}

// newEditingSigner calls edit with the request, and with a function that signs it in place.
func newEditingSigner(edit func(packet *psbt.Packet, signPacket func())) Signer {
	return Signer{signerPublicKey, func(ctx context.Context, packet *psbt.Packet) (_ *psbt.Packet, err error) {
		edit(packet, func() { _, err = NewKeySigner(signerKey).SignPSBT(ctx, packet) })
		return packet, err
	}}
}

// encodeSignedExample returns the base64 reply to signExample, with a partial signature and with a final witness.
func encodeSignedExample(t testing.TB) (partial, final string) {
	_, err := signExample(t.Context(), newEditingSigner(func(packet *psbt.Packet, signPacket func()) {
		signPacket()
		partial, _ = packet.B64Encode()
		var witness bytes.Buffer
		input := &packet.Inputs[0]
		require.NoError(t, psbt.WriteTxWitness(&witness, [][]byte{input.PartialSigs[0].Signature, input.WitnessScript}))
		*input = psbt.PInput{WitnessUtxo: input.WitnessUtxo, FinalScriptWitness: witness.Bytes()}
		final, _ = packet.B64Encode()
	}))
	require.NoError(t, err)
	return partial, final
}

func TestCommandSignerMayReplyWithAPartialOrFinalPSBT(t *testing.T) {
	expected, err := signExample(t.Context(), NewKeySigner(signerKey))
	require.NoError(t, err)
	partial, final := encodeSignedExample(t)
	for _, shellCommand := range []string{"echo " + partial, "printf ' %s\\r\\n' " + final, "echo " + partial + " | fold -w 76"} {
		payment, err := signExample(t.Context(), NewCommandSigner(signerPublicKey, shellCommand))
		require.NoError(t, err)
		require.Equal(t, expected, payment)
	}
}

func TestSignerCannotAlterThePayment(t *testing.T) {
	for name, edit := range map[string]func(*psbt.Packet, func()){
		"no signature":  func(*psbt.Packet, func()) {},
		"another payee": func(p *psbt.Packet, signPacket func()) { p.UnsignedTx.TxOut[0].PkScript = attackerScript; signPacket() },
		"unsigned outputs": func(p *psbt.Packet, signPacket func()) {
			signPacket()
			hashes := txscript.NewTxSigHashes(p.UnsignedTx, txscript.NewCannedPrevOutputFetcher(nil, coin))
			signature, err := txscript.RawTxInWitnessSignature(p.UnsignedTx, hashes, 0, coin, p.Inputs[0].WitnessScript, txscript.SigHashNone, signerKey)
			require.NoError(t, err)
			p.Inputs[0].PartialSigs[0].Signature = signature
		},
	} {
		_, err := signExample(t.Context(), newEditingSigner(edit))
		require.ErrorIs(t, err, ErrInvalidSignature, name)
	}
}

func TestSignatureWithAHighSIsNormalized(t *testing.T) {
	expected, err := signExample(t.Context(), NewKeySigner(signerKey))
	require.NoError(t, err)
	payment, err := signExample(t.Context(), newEditingSigner(func(packet *psbt.Packet, signPacket func()) {
		signPacket()
		var values struct{ R, S *big.Int }
		partial := packet.Inputs[0].PartialSigs[0]
		hashType, err := asn1.Unmarshal(partial.Signature, &values)
		require.NoError(t, err)
		values.S.Sub(btcec.S256().N, values.S)
		encoding, err := asn1.Marshal(values)
		require.NoError(t, err)
		partial.Signature = slices.Concat(encoding, hashType)
	}))
	require.NoError(t, err)
	require.Equal(t, expected, payment)
}

func TestFailureOfACommandSignerNamesItsCause(t *testing.T) {
	_, err := signExample(t.Context(), NewCommandSigner(signerPublicKey, "echo device locked >&2; exit 3"))
	require.ErrorAs(t, err, new(*exec.ExitError))
	require.ErrorContains(t, err, "device locked")
	_, err = signExample(t.Context(), NewCommandSigner(signerPublicKey, "echo AAAAAAAAAAAA"))
	require.ErrorIs(t, err, psbt.ErrInvalidMagicBytes)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = signExample(ctx, NewCommandSigner(signerPublicKey, "yes | cat"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func FuzzSignerReply(f *testing.F) {
	partial, final := encodeSignedExample(f)
	f.Add(partial)
	f.Add(final)
	expected, err := signExample(f.Context(), NewKeySigner(signerKey))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, reply string) {
		readReply := func(context.Context, *psbt.Packet) (*psbt.Packet, error) { return ReadPSBT(strings.NewReader(reply)) }
		if payment, err := signExample(t.Context(), Signer{signerPublicKey, readReply}); err == nil {
			require.Equal(t, expected, payment)
		}
	})
}

func TestMigrationIsSentUnchangedUntilMinedAndItsSuccessorIsPaid(t *testing.T) {
	const fee = 300
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.addKey()
	f.restartCustodian()
	expectedOutput := wire.NewTxOut(coin-fee, f.custodian.schemes[1].BuildOutputScript(f.borrower.Address()))
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), fee))
	require.Empty(t, f.runRounds())
	f.AnchorHead()
	f.requirePayment(outpoint, expectedOutput)
	f.MineBlocks(resendBlocks)
	f.requirePayment(outpoint, expectedOutput)

	f.PruneHistory()
	f.replaceDisk()
	f.trustHead()
	f.recordPayouts()
	f.AnchorHead()
	fork, migration := f.Pin, f.requirePayment(outpoint, expectedOutput)
	successor := wire.OutPoint{Hash: migration.TxHash()}
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(successor), payeeScript))
	f.MineBlocks(1, migration)
	f.AnchorHead()
	payments := f.runRounds()
	require.Len(t, payments, 1)
	require.Equal(t, successor, payments[0].TxIn[0].PreviousOutPoint)
	require.Equal(t, []*wire.TxOut{wire.NewTxOut(coin-fee-firstFee, payeeScript)}, payments[0].TxOut)
	f.MineBlocks(1, payments...)
	require.Empty(t, f.runRounds())

	f.reorganizeChain(fork)
	f.AnchorHead()
	require.Equal(t, []*wire.MsgTx{migration, payments[0]}, f.runRounds())
}
