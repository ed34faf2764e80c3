package keystore

import (
	"bytes"
	"context"
	"encoding/asn1"
	"encoding/base64"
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

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

var signerKey, signerPublicKey = btcec.PrivKeyFromBytes([]byte{1})

const coin = 100_000_000

func signExample(ctx context.Context, store Store) ([]byte, error) {
	transaction := lend.BuildPayment(wire.OutPoint{}, wire.NewTxOut(coin-1000, lendtest.ListPayeeScripts()[0]))
	return store.Sign(ctx, lend.Spend{Scheme: lend.DepositScheme{Keys: lend.NewSingleKeySet(signerPublicKey)}, Value: coin, Transaction: transaction})
}

// newEditingStore calls edit with the request, and with a function that signs it in place.
func newEditingStore(edit func(packet *psbt.Packet, signPacket func())) Store {
	return Store{signerPublicKey, func(ctx context.Context, packet *psbt.Packet) (_ *psbt.Packet, err error) {
		edit(packet, func() { _, err = NewMemoryStore(signerKey).SignPSBT(ctx, packet) })
		return packet, err
	}}
}

// encodeSignedExample returns the base64 reply to signExample, with a partial signature and with a final witness.
func encodeSignedExample(t testing.TB) (partial, final string) {
	_, err := signExample(t.Context(), newEditingStore(func(packet *psbt.Packet, signPacket func()) {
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

func TestCommandStoreMayReplyWithAPartialOrFinalPSBT(t *testing.T) {
	expected, err := signExample(t.Context(), NewMemoryStore(signerKey))
	require.NoError(t, err)
	partial, final := encodeSignedExample(t)
	for _, shellCommand := range []string{"echo " + partial, "printf ' %s\\r\\n' " + final, "echo " + partial + " | fold -w 76", "sleep 2 >/dev/null & echo " + partial} {
		signature, err := signExample(t.Context(), NewCommandStore(signerPublicKey, shellCommand))
		require.NoError(t, err)
		require.Equal(t, expected, signature)
	}
}

func TestStoreCannotAlterThePayment(t *testing.T) {
	for name, edit := range map[string]func(*psbt.Packet, func()){
		"no signature": func(*psbt.Packet, func()) {},
		"another payee": func(p *psbt.Packet, signPacket func()) {
			p.UnsignedTx.TxOut[0].PkScript = lendtest.ListPayeeScripts()[1]
			signPacket()
		},
		"unsigned outputs": func(p *psbt.Packet, signPacket func()) {
			signPacket()
			hashes := txscript.NewTxSigHashes(p.UnsignedTx, txscript.NewCannedPrevOutputFetcher(nil, coin))
			signature, err := txscript.RawTxInWitnessSignature(p.UnsignedTx, hashes, 0, coin, p.Inputs[0].WitnessScript, txscript.SigHashNone, signerKey)
			require.NoError(t, err)
			p.Inputs[0].PartialSigs[0].Signature = signature
		},
	} {
		_, err := signExample(t.Context(), newEditingStore(edit))
		require.ErrorIs(t, err, lend.ErrInvalidSignature, name)
	}
}

func negateS(t *testing.T, signature []byte) []byte {
	var values struct{ R, S *big.Int }
	hashType, err := asn1.Unmarshal(signature, &values)
	require.NoError(t, err)
	values.S.Sub(btcec.S256().N, values.S)
	encoding, err := asn1.Marshal(values)
	require.NoError(t, err)
	return slices.Concat(encoding, hashType)
}

func TestSignatureWithAHighSIsNormalized(t *testing.T) {
	expected, err := signExample(t.Context(), NewMemoryStore(signerKey))
	require.NoError(t, err)
	signature, err := signExample(t.Context(), newEditingStore(func(packet *psbt.Packet, signPacket func()) {
		signPacket()
		partial := packet.Inputs[0].PartialSigs[0]
		partial.Signature = negateS(t, partial.Signature)
	}))
	require.NoError(t, err)
	require.Equal(t, expected, signature)
}

func TestBinaryPSBTWithALongSignatureIsRead(t *testing.T) {
	const longSignatureBytes = 73
	for value, hasLongSignature := uint64(coin), false; !hasLongSignature; value++ {
		spend := lend.Spend{Scheme: lend.DepositScheme{Keys: lend.NewSingleKeySet(signerPublicKey)}, Value: value, Transaction: lend.BuildPayment(wire.OutPoint{}, wire.NewTxOut(1, nil))}
		expected := spend.Sign(signerKey)
		highSignature := negateS(t, expected)
		hasLongSignature = len(highSignature) == longSignatureBytes
		packet, err := NewPSBT(spend, lend.Signatures{btcec.ToSerialized(signerPublicKey): highSignature})
		require.NoError(t, err)
		var encoding bytes.Buffer
		require.NoError(t, packet.Serialize(&encoding))
		packet, err = ReadPSBT(&encoding)
		require.NoError(t, err)
		signature, err := ExtractSignature(packet, spend, signerPublicKey)
		require.NoError(t, err)
		require.Equal(t, expected, signature)
	}
}

func TestFailureOfACommandStoreNamesItsCause(t *testing.T) {
	_, err := signExample(t.Context(), NewCommandStore(signerPublicKey, "echo device locked >&2; exit 3"))
	require.ErrorAs(t, err, new(*exec.ExitError))
	require.ErrorContains(t, err, "device locked")
	_, err = signExample(t.Context(), NewCommandStore(signerPublicKey, "echo AAAAAAAAAAAA"))
	require.ErrorIs(t, err, psbt.ErrInvalidMagicBytes)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = signExample(ctx, NewCommandStore(signerPublicKey, "yes | cat"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func FuzzStoreReply(f *testing.F) {
	partial, final := encodeSignedExample(f)
	f.Add(partial)
	f.Add(final)
	binary, err := base64.StdEncoding.DecodeString(partial)
	require.NoError(f, err)
	f.Add(string(binary))
	expected, err := signExample(f.Context(), NewMemoryStore(signerKey))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, reply string) {
		readReply := func(context.Context, *psbt.Packet) (*psbt.Packet, error) { return ReadPSBT(strings.NewReader(reply)) }
		if signature, err := signExample(t.Context(), Store{signerPublicKey, readReply}); err == nil {
			require.Equal(t, expected, signature)
		}
	})
}
