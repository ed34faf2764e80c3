package lend

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// FormatScript returns the external address of script, or its hex encoding if it has no address.
func FormatScript(script []byte, params *chaincfg.Params) string {
	if parsed, err := txscript.ParsePkScript(script); err == nil {
		if decoded, err := parsed.Address(params); err == nil {
			return decoded.EncodeAddress()
		}
	}
	return fmt.Sprintf("script %x", script)
}

// ParseExternalAddress returns the output script of an address on the external network of params.
func ParseExternalAddress(text string, params *chaincfg.Params) ([]byte, error) {
	decoded, err := address.DecodeAddress(strings.TrimSpace(text), params)
	if err != nil {
		return nil, fmt.Errorf("invalid %s address %q: expected a Bech32 (%s1...) or Base58 address with a valid checksum", params.Name, text, params.Bech32HRPSegwit)
	}
	if !decoded.IsForNet(params) {
		return nil, fmt.Errorf("address %q does not belong to the external network %s", text, params.Name)
	}
	// DecodeAddress takes every witness program of 20 bytes for version 0, and a hex public key for an address.
	if !strings.EqualFold(decoded.EncodeAddress(), strings.TrimSpace(text)) {
		return nil, fmt.Errorf("address %q is not P2PKH, P2SH, P2WPKH, P2WSH or P2TR", text)
	}
	return txscript.PayToAddrScript(decoded)
}

// ParseOutpoint parses TXID:VOUT, with the txid in display order and an optional 0x prefix.
func ParseOutpoint(text string) (wire.OutPoint, error) {
	txidText, voutText, _ := strings.Cut(trimHex(text), ":")
	txid, txidErr := chainhash.NewHashFromStr(txidText)
	vout, voutErr := strconv.ParseUint(voutText, 10, 32)
	if len(txidText) != chainhash.MaxHashStringSize || txidErr != nil || voutErr != nil {
		return wire.OutPoint{}, fmt.Errorf("invalid output %q: expected TXID:VOUT, with a txid of 64 hex digits and a decimal index", text)
	}
	return wire.OutPoint{Hash: *txid, Index: uint32(vout)}, nil
}

// ParseOutpoints is ParseOutpoint for each of texts.
func ParseOutpoints(texts []string) (outpoints []wire.OutPoint, _ error) {
	for _, text := range texts {
		outpoint, err := ParseOutpoint(text)
		if err != nil {
			return nil, err
		}
		outpoints = append(outpoints, outpoint)
	}
	return outpoints, nil
}
