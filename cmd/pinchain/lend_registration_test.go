package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegistrationAndGasGrantCommands(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("register", "AccountRegistered")
	f.requireOutput("register 1", "AccountRegistered")
	require.NotContains(t, f.requireOutput("register 0 --account 1", "receipt verified"), "AccountRegistered")
	require.Equal(t, 2, strings.Count(f.requireOutput("accounts", ""), "0x"))

	f.requireError("configure-gas-grants 0.01 --account 0", "does not have the treasurer role")
	f.requireError("configure-gas-grants 0.01 --min-collateral 0", "minCollateralValue is zero")
	f.requireError("configure-gas-grants 0.01 --fund 1e3", "--fund: invalid number")
	f.requireOutput("configure-gas-grants 0.01 --daily-count 7 --fund 0.1", "addedWei=0.1 native")
	f.requireOutput("gas-grants", "grant: 0.01 native min-collateral: 0.001 coin daily-count: 7 budget: 0.1 native remaining today: 7")
	f.requireError("withdraw-gas 0.075 --account 0", "does not have the treasurer role")
	f.requireOutput("withdraw-gas 0.075", "GasBudgetWithdrawn")
	f.requireOutput("gas-grants", "budget: 0.025 native remaining today: 2")
}
