package lend

import (
	"fmt"
	"math/big"
	"strings"
)

const (
	// TokenSymbol is the symbol of the loan token.
	TokenSymbol = "DUSD"
	// TokenDecimals is the number of decimal places of the loan token.
	TokenDecimals = 6
	// CoinDecimals is the number of decimal places of the external coin.
	CoinDecimals = 8
	// PercentDecimals converts between percent and basis points.
	PercentDecimals = 2

	// maxIntegerDigits keeps every parsed number below 2^128.
	maxIntegerDigits = 30
)

// ParseDecimal returns text times 10^decimals, for a non-negative decimal such as "1250.75". It
// never rounds.
func ParseDecimal(text string, decimals int) (*big.Int, error) {
	integer, fraction, _ := strings.Cut(strings.TrimSpace(text), ".")
	if digits := integer + fraction; digits == "" || strings.Trim(digits, "0123456789") != "" {
		return nil, fmt.Errorf("invalid number %q: expected digits with an optional decimal point, such as 1250.75", text)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > decimals {
		return nil, fmt.Errorf("invalid number %q: more than %d decimal places", text, decimals)
	}
	if len(integer) > maxIntegerDigits {
		return nil, fmt.Errorf("invalid number %q: more than %d digits before the decimal point", text, maxIntegerDigits)
	}
	units, _ := new(big.Int).SetString("0"+integer+fraction+strings.Repeat("0", decimals-len(fraction)), 10)
	return units, nil
}

// FormatDecimal is the inverse of ParseDecimal, for units >= 0.
func FormatDecimal(units *big.Int, decimals int) string {
	digits := fmt.Sprintf("%0*d", decimals+1, units)
	pointIndex := len(digits) - decimals
	return digits[:pointIndex] + strings.TrimRight("."+digits[pointIndex:], ".0")
}

// FormatAmount returns amount in whole tokens, with the symbol.
func FormatAmount(amount *big.Int) string {
	return FormatDecimal(amount, TokenDecimals) + " " + TokenSymbol
}

// FormatValue returns satoshis in whole coins, with the unit.
func FormatValue(satoshis uint64) string {
	return FormatDecimal(new(big.Int).SetUint64(satoshis), CoinDecimals) + " coin"
}

// NewAmount returns the base units of tokenCount whole tokens.
func NewAmount(tokenCount int64) *big.Int {
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(TokenDecimals), nil)
	return scale.Mul(scale, big.NewInt(tokenCount))
}
