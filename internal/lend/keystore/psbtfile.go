package keystore

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const (
	// maxPSBTBytes bounds the encoding of a PSBT. That of a payment has under 5,000 bytes.
	maxPSBTBytes = 1 << 16
	// psbtMagic starts the binary form.
	psbtMagic = "psbt\xff"
)

// ReadPSBT reads one PSBT in either form of BIP 174: binary, or base64, in which it ignores white space and a byte-order mark.
func ReadPSBT(reader io.Reader) (*psbt.Packet, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxPSBTBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxPSBTBytes {
		return nil, fmt.Errorf("the PSBT exceeds %d bytes", maxPSBTBytes)
	}
	if !bytes.HasPrefix(content, []byte(psbtMagic)) {
		if content, err = base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(bytes.TrimPrefix(content, []byte("\ufeff"))), nil)); err != nil {
			return nil, fmt.Errorf("expected a binary or base64 PSBT: %w", err)
		}
	}
	packet, err := psbt.NewFromRawBytes(bytes.NewReader(normalizeSignatures(content)), false)
	if err != nil {
		return nil, fmt.Errorf("expected a binary or base64 PSBT: %w", err)
	}
	return packet, nil
}

// normalizeSignatures gives each partial signature of a binary PSBT its low S. Package psbt counts the hash type against the
// 72 bytes of a DER signature, so it refuses half of those with a high S. It keeps what it cannot parse, which psbt then refuses.
//
// After the magic, a PSBT is a series of | key length | key | value length | value |, and an empty key ends a map.
func normalizeSignatures(content []byte) []byte {
	rest, hasMagic := bytes.CutPrefix(content, []byte(psbtMagic))
	if !hasMagic {
		return content
	}
	reader, normalized := bytes.NewReader(rest), bytes.NewBufferString(psbtMagic)
	for reader.Len() > 0 {
		key, err := wire.ReadVarBytes(reader, 0, uint32(reader.Len()), "key")
		if err != nil {
			return content
		}
		if _ = wire.WriteVarBytes(normalized, 0, key); len(key) == 0 { // A write to a buffer cannot fail.
			continue
		}
		value, err := wire.ReadVarBytes(reader, 0, uint32(reader.Len()), "value")
		if err != nil {
			return content
		}
		if len(key) == 1+btcec.PubKeyBytesLenCompressed && key[0] == byte(psbt.PartialSigType) && len(value) > 0 {
			if signature, err := ecdsa.ParseDERSignature(value[:len(value)-1]); err == nil {
				value = append(signature.Serialize(), value[len(value)-1])
			}
		}
		_ = wire.WriteVarBytes(normalized, 0, value)
	}
	return normalized.Bytes()
}
