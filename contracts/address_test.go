package contracts_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// addressNetworks is in the order of ExternalAddress.Network.
var addressNetworks = []*chaincfg.Params{&chaincfg.MainNetParams, &chaincfg.TestNet3Params, &chaincfg.RegressionNetParams}

// decodeReferenceAddress follows BIP 350 with btcd's codecs, because its address type omits future witness versions. It returns nil for an invalid address.
func decodeReferenceAddress(text string, params *chaincfg.Params) []byte {
	prefix, values, encoding, err := bech32.DecodeGeneric(text)
	if err != nil {
		decoded, err := address.DecodeAddress(text, params)
		if err != nil || !decoded.IsForNet(params) || decoded.EncodeAddress() != text {
			return nil
		}
		script, _ := txscript.PayToAddrScript(decoded)
		return script
	}
	if prefix != params.Bech32HRPSegwit || len(values) == 0 || values[0] > 16 || (values[0] == 0) != (encoding == bech32.Version0) {
		return nil
	}
	program, err := bech32.ConvertBits(values[1:], 5, 8, false)
	if err != nil || len(program) < 2 || len(program) > 40 || values[0] == 0 && len(program) != 20 && len(program) != 32 {
		return nil
	}
	script, _ := txscript.NewScriptBuilder().AddInt64(int64(values[0])).AddData(program).Script()
	return script
}

// drawAddress returns a text with a valid checksum, which is often a valid address of params.
func drawAddress(t *rapid.T, params *chaincfg.Params) string {
	length := rapid.SampledFrom([]int{20, 20, 32, 32, 2, 40, 0, 1, 21, 41}).Draw(t, "length")
	content := rapid.SliceOfN(rapid.Byte(), length, length).Draw(t, "content")
	if rapid.IntRange(0, 2).Draw(t, "kind") == 0 {
		return base58.CheckEncode(content, rapid.SampledFrom([]byte{params.PubKeyHashAddrID, params.ScriptHashAddrID, 1}).Draw(t, "version"))
	}
	version := rapid.SampledFrom([]byte{0, 1, 2, 16, 17}).Draw(t, "witnessVersion")
	values, err := bech32.ConvertBits(content, 8, 5, true)
	require.NoError(t, err)
	values = slices.Concat([]byte{version}, values, rapid.SampledFrom([][]byte{nil, nil, nil, {0}, {1}}).Draw(t, "padding"))
	encode := bech32.EncodeM
	if (version == 0) != (rapid.IntRange(0, 7).Draw(t, "checksum") == 7) {
		encode = bech32.Encode
	}
	text, err := encode(params.Bech32HRPSegwit, values)
	require.NoError(t, err)
	return text
}

func TestAddressCodecMatchesBtcd(outer *testing.T) {
	f := newFixture(outer)
	propertytest.Check(outer, func(t *rapid.T) {
		text := drawAddress(t, rapid.SampledFrom(addressNetworks).Draw(t, "network"))
		position := rapid.IntRange(0, len(text)-1).Draw(t, "position")
		for _, candidate := range []string{
			text, strings.ToUpper(text), text[:position], strings.ToUpper(text[:position]) + text[position:],
			text[:position] + string([]byte{rapid.Byte().Draw(t, "replacement")}) + text[position+1:],
		} {
			for network, params := range addressNetworks {
				var script []byte
				output, err := f.callLibrary(outer, library.PackDecodeAddress(candidate, uint8(network)))
				if err == nil {
					script, err = library.UnpackDecodeAddress(output)
					require.NoError(t, err)
				}
				require.Equal(t, decodeReferenceAddress(candidate, params), script, "%q on %s", candidate, params.Name)
			}
		}
	})
}

func TestAddressErrorsNameTheCause(t *testing.T) {
	f := newFixture(t)
	for text, name := range map[string]string{
		"":                      "InvalidAddressLength",
		strings.Repeat("1", 91): "InvalidAddressLength",
		"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t5": "InvalidAddressChecksum",
		"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8F3t4": "InvalidAddressCharacter",
		"BC1QR508D6QEJXTDG4Y5R3ZARVARYV98GJ9P":       "InvalidWitnessProgram",
		"tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx": "AddressOfAnotherNetwork",
		"1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMJ":         "InvalidAddressChecksum",
	} {
		f.requireRevert(t, name, library.PackDecodeAddress(text, 0))
	}
}
