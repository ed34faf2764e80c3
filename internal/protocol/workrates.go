package protocol

import (
	"maps"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
)

// WorkRates are the prices of the work meter, in the unit of Work.Total. Gas that none of them replaces
// counts as work of the same amount. BenchmarkWorkSurvey compares them with measured times.
type WorkRates struct {
	// Transaction and SkippedEntry apply once to an entry of a payload, and EntryByte to each of its bytes.
	Transaction, SkippedEntry, EntryByte Work
	// HintDiscount is subtracted from the work that a transaction adds to its block, if it has a sender hint and its whole
	// batch of hints is correct. The gas used does not depend on it, so a leader cannot change what a sender pays.
	HintDiscount int64
	// Authorization applies to each one of an EIP-7702 transaction.
	Authorization Work
	// DiscountedGas is the plain gas of a transaction that counts half. Short transactions are mostly cheap opcodes.
	DiscountedGas int64
	// Opcodes replaces the constant gas of the opcodes that it names.
	Opcodes []OpcodeRate
	// Frame, BalanceRead and WordWrite are added to the gas of a call or creation, of reading a balance, and of SSTORE or TSTORE.
	Frame, BalanceRead, WordWrite int64
	// SlotAccess applies to each SLOAD and SSTORE, and ColdSlot and ColdAccount as defined by EIP-2929.
	SlotAccess, ColdSlot, ColdAccount int64
	// ExcessColdAccount is added to ColdAccount beyond the first DiscountedAccounts of a transaction, whose tables must then grow.
	DiscountedAccounts, ExcessColdAccount int64
	// ExcessColdSlot is added to ColdSlot beyond the first DiscountedSlots of a transaction.
	DiscountedSlots, ExcessColdSlot int64
	// SlotChange applies to an SSTORE that changes a slot's original value.
	SlotChange Work
	// Log applies to a log's address and to each of its topics.
	Log, LogByte Work
	// ValidatedRead and AppliedChange are serial also for a transaction that runs ahead of its turn.
	ValidatedRead, AppliedChange int64
	// KeccakBlock applies to each 136 bytes of KECCAK256. It is added to the opcode's gas unless ReplacesKeccakGas is set.
	KeccakBlock       int64
	ReplacesKeccakGas bool
	// ExcludesCallDataFloor keeps the gas that only the floor of EIP-7623 adds from counting as work. EntryByte pays for call data.
	ExcludesCallDataFloor bool
	// A transaction's contracts cost one unit for each CodeBytesPerUnit of their code beyond FreeCodeBytes.
	FreeCodeBytes, CodeBytesPerUnit int64
	// Query applies to a call of the external chain precompile, QueryItem to each item of it, and
	// QuerySlot to each item that it reads from storage.
	Query, QueryItem, QuerySlot int64
	// QueryTransaction is added for an item that is a txid, whose lookup scans the transaction's outputs without a cache.
	QueryTransaction int64
	// PrecompilePercent has the work of each standard precompile, as a percentage of its gas.
	PrecompilePercent map[common.Address]int64
	// MaxSurcharge is the most by which a transaction's work may exceed its gas at any time. Plain gas is known only
	// afterwards, so a transaction could otherwise use its gas limit twice: once as plain gas, and once as other work.
	MaxSurcharge int64
	// ChecksSurchargeAtEnd applies MaxSurcharge to the totals instead, so that the order of operations does not matter.
	ChecksSurchargeAtEnd bool
	// RepricingThreshold is the work of standard precompiles in one transaction beyond which their gas equals
	// their work, so that they stay within MaxSurcharge.
	RepricingThreshold int64
	// MaxParallelPrecompileCall is the work of one standard precompile call beyond which its whole transaction is serial work.
	// The call cannot be interrupted, so it must not start in a run that may be discarded.
	MaxParallelPrecompileCall int64
}

// OpcodeRate is the work of each of some opcodes, in hundredths of a unit. A frame that halts exceptionally pays the larger of
// this and the constant gas.
type OpcodeRate struct {
	Hundredths int64
	Names      []string
}

var version2Rates = WorkRates{
	Transaction:        Work{Total: 9000, Serial: 500, Bytes: 200},
	SkippedEntry:       Work{Total: 8000, Serial: 500},
	EntryByte:          Work{Total: 2, Bytes: 1},
	Authorization:      Work{Total: 9000, Serial: 8000, Bytes: 200},
	DiscountedGas:      8192,
	Frame:              25,
	BalanceRead:        2,
	WordWrite:          35,
	SlotAccess:         10,
	ColdSlot:           50,
	ColdAccount:        200,
	DiscountedAccounts: 32,
	ExcessColdAccount:  500,
	SlotChange:         Work{Total: 500, Bytes: 100},
	Log:                Work{Total: 150, Serial: 20, Bytes: 36},
	LogByte:            Work{Total: 2, Serial: 1, Bytes: 1},
	ValidatedRead:      1,
	AppliedChange:      20,
	KeccakBlock:        20,
	FreeCodeBytes:      64 << 10,
	CodeBytesPerUnit:   4,
	Query:              80,
	QueryItem:          70,
	QuerySlot:          15,
	MaxSurcharge:       4_000_000,
	RepricingThreshold: 3_000_000,
	PrecompilePercent: map[common.Address]int64{
		{19: 0x01}: 200, // ECREC
		{19: 0x02}: 100, // SHA256
		{19: 0x03}: 100, // RIPEMD160
		{19: 0x04}: 100, // ID
		{19: 0x05}: 200, // MODEXP
		{19: 0x06}: 200, // BN254_ADD
		{19: 0x07}: 125, // BN254_MUL
		{19: 0x08}: 100, // BN254_PAIRING
		{19: 0x09}: 200, // BLAKE2F
		{19: 0x0a}: 300, // KZG_POINT_EVALUATION
		{19: 0x0b}: 150, // BLS12_G1ADD
		{19: 0x0c}: 550, // BLS12_G1MSM
		{19: 0x0d}: 150, // BLS12_G2ADD
		{19: 0x0e}: 550, // BLS12_G2MSM
		{19: 0x0f}: 150, // BLS12_PAIRING_CHECK
		{19: 0x10}: 125, // BLS12_MAP_FP_TO_G1
		{19: 0x11}: 100, // BLS12_MAP_FP2_TO_G2
		{18: 0x01}: 150, // P256VERIFY
	},
	MaxParallelPrecompileCall: 250_000,
}

// newVersion4Rates prices each opcode by its time in the interpreter's slower tier, with every dispatch mispredicted.
// No other operation takes longer for a unit of work. See journal/decisions/opcode-prices.md and hints-in-payload.md.
func newVersion4Rates() *WorkRates {
	rates := version2Rates
	rates.ChecksSurchargeAtEnd, rates.DiscountedGas = true, 0
	rates.Opcodes = []OpcodeRate{
		{120, slices.Concat(listNumbered("PUSH", 0, 32), listNumbered("DUP", 1, 16), listNumbered("SWAP", 1, 16), []string{"POP"})},
		{140, []string{"ADD", "SUB", "LT", "GT", "EQ", "ISZERO", "AND", "OR", "XOR", "NOT", "MLOAD", "MSTORE"}},
		{160, []string{"JUMP", "JUMPI"}},
		{220, []string{"SHL", "SHR"}},
		{700, []string{"DIV", "MOD"}},
		{1000, []string{"SDIV", "SMOD", "ADDMOD"}},
		{1800, []string{"MULMOD"}},
		{1500, []string{"CALL", "CALLCODE", "DELEGATECALL", "STATICCALL"}},
	}
	rates.Transaction.Total, rates.HintDiscount, rates.EntryByte.Total = 9900, 6000, 1
	rates.Transaction.Bytes += SenderHintBytes
	rates.SlotAccess, rates.KeccakBlock, rates.Frame = 7, 10, 20
	rates.ColdAccount, rates.ExcessColdAccount = 100, 600
	rates.SlotChange.Total, rates.Log.Total = 400, 90
	rates.Query, rates.QueryItem, rates.QuerySlot = 125, 38, 7
	rates.PrecompilePercent = maps.Clone(rates.PrecompilePercent)
	maps.Copy(rates.PrecompilePercent, map[common.Address]int64{
		{19: 0x06}: 220, // BN254_ADD
		{19: 0x07}: 140, // BN254_MUL
		{19: 0x0b}: 170, // BLS12_G1ADD
		{19: 0x10}: 170, // BLS12_MAP_FP_TO_G1
		{19: 0x11}: 160, // BLS12_MAP_FP2_TO_G2
	})
	return &rates
}

// newVersion5Rates corrects the prices of hashing, of reads that miss the processor's cache, and of call data.
// See journal/decisions/version-5-prices.md.
func newVersion5Rates() *WorkRates {
	rates := newVersion4Rates()
	rates.ExcludesCallDataFloor = true
	rates.KeccakBlock, rates.ReplacesKeccakGas = 85, true
	rates.DiscountedSlots, rates.ExcessColdSlot, rates.DiscountedAccounts = 12, 80, 4
	rates.QueryTransaction = 62
	// Wrong hints cost the verification of their batch and its recovery. With correct hints, the price is that of version 4.
	rates.Transaction.Total, rates.HintDiscount = 13_000, 9100
	rates.PrecompilePercent[common.Address{19: 0x09}] = 250 // BLAKE2F
	return rates
}

// listNumbered returns the names of a family of opcodes, such as DUP1 to DUP16.
func listNumbered(prefix string, first, last int) (names []string) {
	for number := first; number <= last; number++ {
		names = append(names, prefix+strconv.Itoa(number))
	}
	return names
}
