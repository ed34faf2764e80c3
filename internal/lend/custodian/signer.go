package custodian

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// signerTimeout bounds one run of an external signer.
	signerTimeout = 10 * time.Second
	// maxPSBTBytes bounds the base64 text of a PSBT. That of a payment has under 1,000 bytes.
	maxPSBTBytes = 1 << 16
)

// ErrInvalidSignature means that a signer's reply does not authorize the requested transaction.
var ErrInvalidSignature = errors.New("the signer's PSBT has no valid signature of the payment")

// Signer signs payments for one custodian key.
type Signer struct {
	PublicKey *btcec.PublicKey
	// SignPSBT returns the BIP 174 packet with a partial signature or a final witness.
	SignPSBT func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error)
}

// NewKeySigner returns a Signer that holds key in memory. It signs any spend of one deposit of key.
func NewKeySigner(key *btcec.PrivateKey) Signer {
	return Signer{key.PubKey(), func(_ context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		publicKey := key.PubKey().SerializeCompressed()
		if len(packet.Inputs) != 1 || packet.Inputs[0].WitnessUtxo == nil || !bytes.Contains(packet.Inputs[0].WitnessScript, publicKey) {
			return nil, fmt.Errorf("expected a PSBT with one input, its witness UTXO, and a witness script for public key %x", publicKey)
		}
		input := &packet.Inputs[0]
		hashes := txscript.NewTxSigHashes(packet.UnsignedTx, txscript.NewCannedPrevOutputFetcher(nil, input.WitnessUtxo.Value))
		signature, err := txscript.RawTxInWitnessSignature(packet.UnsignedTx, hashes, 0, input.WitnessUtxo.Value, input.WitnessScript, txscript.SigHashAll, key)
		input.PartialSigs = []*psbt.PartialSig{{PubKey: publicKey, Signature: signature}}
		return packet, err
	}}
}

// NewCommandSigner returns a Signer that runs a shell command for each payment. The command reads a
// base64 PSBT from standard input, and writes the signed one to standard output.
func NewCommandSigner(publicKey *btcec.PublicKey, shellCommand string) Signer {
	return Signer{publicKey, func(ctx context.Context, packet *psbt.Packet) (*psbt.Packet, error) {
		request, err := packet.B64Encode()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, signerTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, "sh", "-c", shellCommand)
		var reply, diagnostics boundedBuffer
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader(request+"\n"), &reply, &diagnostics
		// A timeout kills the process group, which includes the shell's children.
		command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
		command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
		if err := command.Run(); err != nil {
			return nil, fmt.Errorf("the signer failed: %w; its standard error is %.500q", errors.Join(err, ctx.Err()), bytes.TrimSpace(diagnostics))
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

// ReadPSBT reads one base64 PSBT, and ignores white space in it.
func ReadPSBT(reader io.Reader) (*psbt.Packet, error) {
	text, err := io.ReadAll(io.LimitReader(reader, maxPSBTBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxPSBTBytes {
		return nil, fmt.Errorf("the PSBT exceeds %d bytes", maxPSBTBytes)
	}
	packet, err := psbt.NewFromRawBytes(bytes.NewReader(bytes.Join(bytes.Fields(text), nil)), true)
	if err != nil {
		return nil, fmt.Errorf("expected a base64 PSBT: %w", err)
	}
	return packet, nil
}

// signTransaction sets the witness of payment, which spends deposit. It takes only the signature
// from the signer's reply, so the signer cannot alter the payment.
func (s Signer) signTransaction(ctx context.Context, payment *wire.MsgTx, deposit *wire.TxOut, witnessScript []byte) error {
	packet, err := psbt.NewFromUnsignedTx(payment.Copy())
	if err != nil {
		return err
	}
	packet.Inputs[0] = psbt.PInput{WitnessUtxo: deposit, WitnessScript: witnessScript, SighashType: txscript.SigHashAll}
	if packet, err = s.SignPSBT(ctx, packet); err != nil {
		return err
	}
	// Any other hash type would let a miner change the outputs.
	encoding, signsAll := bytes.CutSuffix(s.findSignature(packet), []byte{byte(txscript.SigHashAll)})
	signature, err := ecdsa.ParseDERSignature(encoding)
	if !signsAll || err != nil {
		return ErrInvalidSignature
	}
	// Serialize selects the low S, without which peers do not relay the payment.
	payment.TxIn[0].Witness = wire.TxWitness{append(signature.Serialize(), byte(txscript.SigHashAll)), witnessScript}
	fetcher := txscript.NewCannedPrevOutputFetcher(deposit.PkScript, deposit.Value)
	engine, err := txscript.NewEngine(deposit.PkScript, payment, 0, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(payment, fetcher), deposit.Value, fetcher)
	if err == nil {
		err = engine.Execute()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSignature, err)
	}
	return nil
}

func (s Signer) findSignature(packet *psbt.Packet) []byte {
	if len(packet.Inputs) != 1 {
		return nil
	}
	if final, err := psbt.Extract(packet); err == nil && len(final.TxIn[0].Witness) > 0 {
		return final.TxIn[0].Witness[0]
	}
	signatures := packet.Inputs[0].PartialSigs
	if index := slices.IndexFunc(signatures, func(p *psbt.PartialSig) bool { return bytes.Equal(p.PubKey, s.PublicKey.SerializeCompressed()) }); index >= 0 {
		return signatures[index].Signature
	}
	return nil
}
