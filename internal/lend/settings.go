package lend

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/pinchain/pinchain/contracts"
)

// Setting is the text form of one risk parameter.
type Setting struct {
	Name        string
	Description string
	// Format returns the parameter in a form that Parse accepts.
	Format func() string
	// Parse stores the parameter. The contract checks the parameters against each other.
	Parse func(text string) error
}

// ListSettings returns a Setting that reads and writes each field of parameters.
func ListSettings(parameters *contracts.RiskParameters) []Setting {
	return []Setting{
		NewPercentSetting("loan-to-value", "debt limit, in percent of the collateral", &parameters.LoanToValueBps),
		NewPercentSetting("liquidation-threshold", "debt that permits liquidation, in percent of the collateral", &parameters.LiquidationThresholdBps),
		NewPercentSetting("liquidation-bonus", "liquidator's bonus, in percent of the repayment", &parameters.LiquidationBonusBps),
		NewPercentSetting("interest-rate", "interest, in percent a year", &parameters.InterestRateBps),
		newDurationSetting("max-pin-age", "pin age above which claims, loans and releases are refused", &parameters.MaxPinAge),
		newDurationSetting("max-price-age", "age above which the price is stale", &parameters.MaxPriceAge),
		newDecimalSetting("min-deposit", "smallest output that can be claimed, in coins", &parameters.MinDepositValue, CoinDecimals, " coin"),
	}
}

// NewPriceChangeSetting returns the Setting of the bound on a price change, which version 1 lacks.
func NewPriceChangeSetting(bps *uint16) Setting {
	return NewPercentSetting("max-price-change", "largest difference of two prices within an hour, in percent of the higher", bps)
}

// ListVaultSettings returns a Setting that reads and writes each field of terms.
func ListVaultSettings(terms *contracts.VaultTerms) []Setting {
	return []Setting{
		{
			Name:        "debt-ceiling",
			Description: "AMOUNT of total debt above which loans are refused; 0 is no limit",
			Format:      func() string { return FormatAmount(terms.DebtCeiling) },
			Parse: func(text string) (err error) {
				if terms.DebtCeiling, err = ParseDecimal(text, TokenDecimals); err == nil && terms.DebtCeiling.BitLen() > maxDebtBits {
					return fmt.Errorf("%q exceeds the contract's limit of 2^%d base units", text, maxDebtBits)
				}
				return err
			},
		},
		NewPercentSetting("target-utilization", "lent share of the assets, in percent, from which the premium rises", &terms.TargetUtilizationBps),
		NewPercentSetting("max-premium", "addition to the interest rate when all assets are lent, in percent a year", &terms.MaxPremiumBps),
	}
}

// NewFeeRateSetting returns the Setting of the bounds of the external fee rate.
func NewFeeRateSetting(bounds *FeeRateBounds) Setting {
	return Setting{
		Name:        "fee-rate-bounds",
		Description: "MIN..MAX of the external fee rate that a price feed can set, in satoshis per virtual byte",
		Format:      func() string { return fmt.Sprintf("%d..%d", bounds.Min, bounds.Max) },
		Parse: func(text string) error {
			minText, maxText, _ := strings.Cut(text, "..")
			minRate, minErr := strconv.ParseUint(strings.TrimSpace(minText), 10, 16)
			maxRate, maxErr := strconv.ParseUint(strings.TrimSpace(maxText), 10, 16)
			if minErr != nil || maxErr != nil || minRate == 0 || minRate > maxRate {
				return fmt.Errorf("invalid bounds %q: expected MIN..MAX within 1..%d, such as 1..200", text, math.MaxUint16)
			}
			*bounds = FeeRateBounds{uint16(minRate), uint16(maxRate)}
			return nil
		},
	}
}

// NewPriceQuorumSetting returns the Setting of the number of feeders that a price needs.
func NewPriceQuorumSetting(quorum *uint8) Setting {
	return newDecimalSetting("price-quorum", "number of price feeds whose fresh reports a price needs; above 1, their median applies", quorum, 0, "")
}

// NewTimelockSetting returns the Setting of the timelock's delay.
func NewTimelockSetting(seconds *uint32) Setting {
	setting := newDurationSetting("timelock", "delay of upgrades, new keys, grants and parameters; 0 disables it", seconds)
	parseDuration := setting.Parse
	setting.Parse = func(text string) error {
		if duration, err := time.ParseDuration(strings.TrimSpace(text)); err != nil || duration != 0 {
			return parseDuration(text)
		}
		*seconds = 0
		return nil
	}
	return setting
}

// NewPercentSetting returns a Setting that stores a percentage in basis points.
func NewPercentSetting(name, description string, bps *uint16) Setting {
	setting := newDecimalSetting(name, description, bps, PercentDecimals, "%")
	parsePercent := setting.Parse
	setting.Parse = func(text string) error {
		if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number > 0 && number <= 1 {
			return fmt.Errorf("%q could be a fraction or a percentage: add a percent sign, such as 70%% or 0.7%%", text)
		}
		return parsePercent(text)
	}
	return setting
}

func newDecimalSetting[Field uint8 | uint16 | uint64](name, description string, field *Field, decimals int, unit string) Setting {
	formatUnits := func(units Field) string { return FormatDecimal(new(big.Int).SetUint64(uint64(units)), decimals) + unit }
	return Setting{
		Name:        name,
		Description: description,
		Format:      func() string { return formatUnits(*field) },
		Parse: func(text string) error {
			units, err := ParseDecimal(strings.TrimSuffix(strings.TrimSpace(text), unit), decimals)
			if err != nil {
				return err
			}
			if maximum := ^Field(0); !units.IsUint64() || units.Uint64() > uint64(maximum) {
				return fmt.Errorf("%q exceeds the maximum of %s", text, formatUnits(maximum))
			}
			*field = Field(units.Uint64())
			return nil
		},
	}
}

func newDurationSetting(name, description string, seconds *uint32) Setting {
	return Setting{
		Name:        name,
		Description: description,
		Format:      func() string { return (time.Duration(*seconds) * time.Second).String() },
		Parse: func(text string) error {
			duration, err := time.ParseDuration(strings.TrimSpace(text))
			if err != nil || duration <= 0 || duration%time.Second != 0 || duration/time.Second > math.MaxUint32 {
				return fmt.Errorf("invalid duration %q: expected 1..%d whole seconds with a unit, such as 30s or 1h", text, uint32(math.MaxUint32))
			}
			*seconds = uint32(duration / time.Second)
			return nil
		},
	}
}
