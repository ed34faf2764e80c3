// Package keystore obtains the signature of one key for a spend of a deposit, as a PSBT (BIP 174).
// A key store is not trusted: only a signature is taken from its reply, and that is verified.
package keystore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

const (
	// commandTimeout bounds one run of an external key store.
	commandTimeout = 10 * time.Second
	// sha256PreimageType is PSBT_IN_SHA256, which a Miniscript wallet needs to finalize the input.
	sha256PreimageType = 0x0b
)

// Store signs with one key.
type Store struct {
	PublicKey *btcec.PublicKey
	// SignPSBT returns the packet with a partial signature or a final witness.
	SignPSBT func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error)
}

// NewMemoryStore returns a Store that holds key in memory. It signs any spend of one deposit of key, and keeps other keys' signatures.
func NewMemoryStore(key *btcec.PrivateKey) Store {
	return Store{key.PubKey(), func(_ context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		publicKey := key.PubKey().SerializeCompressed()
		if len(packet.Inputs) != 1 || packet.Inputs[0].WitnessUtxo == nil || !bytes.Contains(packet.Inputs[0].WitnessScript, publicKey) {
			return nil, fmt.Errorf("expected a PSBT with one input, its witness UTXO, and a witness script for public key %x", publicKey)
		}
		input := &packet.Inputs[0]
		hashes := txscript.NewTxSigHashes(packet.UnsignedTx, txscript.NewCannedPrevOutputFetcher(nil, input.WitnessUtxo.Value))
		signature, err := txscript.RawTxInWitnessSignature(packet.UnsignedTx, hashes, 0, input.WitnessUtxo.Value, input.WitnessScript, txscript.SigHashAll, key)
		input.PartialSigs = slices.DeleteFunc(input.PartialSigs, func(other *psbt.PartialSig) bool { return bytes.Equal(other.PubKey, publicKey) })
		input.PartialSigs = append(input.PartialSigs, &psbt.PartialSig{PubKey: publicKey, Signature: signature})
		return packet, err
	}}
}

// NewCommandStore returns a Store that runs a shell command for each payment. The command reads a
// base64 PSBT from standard input, and writes the signed one to standard output.
func NewCommandStore(publicKey *btcec.PublicKey, shellCommand string) Store {
	return Store{publicKey, func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		request, err := packet.B64Encode()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, "sh", "-c", shellCommand)
		var reply, diagnostics boundedBuffer
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader(request+"\n"), &reply, &diagnostics
		// A timeout kills the process group, which includes the shell's children.
		command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
		command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
		// ErrWaitDelay follows only a successful exit that leaves a process, such as an agent, with one of the pipes.
		if err := command.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
			return nil, fmt.Errorf("the key store failed: %w; its standard error is %.500q", errors.Join(err, ctx.Err()), bytes.TrimSpace(diagnostics))
		}
		return ReadPSBT(bytes.NewReader(reply))
	}}
}

// boundedBuffer keeps enough of its input for ReadPSBT to refuse an excess.
type boundedBuffer []byte

func (b *boundedBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data[:min(len(data), maxPSBTBytes+1-len(*b))]...)
	return len(data), nil
}

// NewPSBT returns the packet of spend, with signatures.
func NewPSBT(spend lend.Spend, signatures lend.Signatures) (*psbt.Packet, error) {
	packet, err := psbt.NewFromUnsignedTx(spend.Transaction.Copy())
	if err != nil {
		return nil, err
	}
	input := &packet.Inputs[0]
	input.WitnessUtxo = wire.NewTxOut(int64(spend.Value), spend.Scheme.BuildOutputScript(spend.Account))
	input.WitnessScript, input.SighashType = spend.Scheme.BuildWitnessScript(spend.Account), txscript.SigHashAll
	if !spend.Scheme.Keys.IsSingleKey() {
		commitment := spend.Scheme.ComputeCommitment(spend.Account)
		digest := sha256.Sum256(commitment)
		input.Unknowns = []*psbt.Unknown{{Key: append([]byte{sha256PreimageType}, digest[:]...), Value: commitment}}
	}
	for publicKey, signature := range signatures {
		input.PartialSigs = append(input.PartialSigs, &psbt.PartialSig{PubKey: publicKey.CopyBytes(), Signature: signature})
	}
	return packet, nil
}

// ExtractSignature returns the valid signature of spend by key that packet has, as a partial signature or in a final witness.
func ExtractSignature(packet *psbt.Packet, spend lend.Spend, key *btcec.PublicKey) ([]byte, error) {
	var candidates [][]byte
	if len(packet.Inputs) == 1 {
		if final, err := psbt.Extract(packet); err == nil {
			candidates = final.TxIn[0].Witness
		}
		for _, partial := range packet.Inputs[0].PartialSigs {
			if bytes.Equal(partial.PubKey, key.SerializeCompressed()) {
				candidates = append(candidates, partial.Signature)
			}
		}
	}
	signatures := make(lend.Signatures)
	for _, candidate := range candidates {
		if spend.AddSignature(signatures, key, candidate) == nil {
			return signatures[btcec.ToSerialized(key)], nil
		}
	}
	return nil, fmt.Errorf("the PSBT has %w by public key %x", lend.ErrInvalidSignature, key.SerializeCompressed())
}

// Sign returns the verified signature of spend by the key of s.
func (s Store) Sign(ctx context.Context, spend lend.Spend) ([]byte, error) {
	packet, err := NewPSBT(spend, nil)
	if err != nil {
		return nil, err
	}
	if packet, err = s.SignPSBT(ctx, packet); err != nil {
		return nil, err
	}
	return ExtractSignature(packet, spend, s.PublicKey)
}
