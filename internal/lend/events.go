package lend

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/core/types"
)

// Event is a decoded event of Dolmen Lend.
type Event struct {
	Name string `json:"name"`
	// Arguments holds the text of each argument, by name.
	Arguments map[string]string `json:"arguments"`
	// Description has the name and the arguments on one line.
	Description string `json:"-"`
}

// DescribeEvents returns the descriptions of DecodeEvents.
func (d Deployment) DescribeEvents(receipt *types.Receipt) (lines []string) {
	for _, event := range d.DecodeEvents(receipt) {
		lines = append(lines, event.Description)
	}
	return lines
}

// DecodeEvents returns the events that Dolmen Lend emitted in receipt. It omits
// events that this program's version of the contract does not define.
func (d Deployment) DecodeEvents(receipt *types.Receipt) []Event {
	contractABI := lendBinding.GetABI()
	var events []Event
	for _, log := range receipt.Logs {
		if log.Address != d.Lend || len(log.Topics) == 0 {
			continue
		}
		event, err := contractABI.EventByID(log.Topics[0])
		if err != nil {
			continue
		}
		indexed := slices.DeleteFunc(slices.Clone(event.Inputs), func(input abi.Argument) bool { return !input.Indexed })
		arguments := argumentsByName{}
		if event.Inputs.UnpackIntoMap(arguments, log.Data) == nil && abi.ParseTopicsIntoMap(arguments, indexed, log.Topics[1:]) == nil {
			textByName := make(map[string]string)
			for name := range arguments {
				textByName[name] = arguments.formatArgument(name)
			}
			events = append(events, Event{event.Name, textByName, event.Name + arguments.formatAll(event.Inputs)})
		}
	}
	return events
}

// DescribeCall returns the function and the arguments of a call of Dolmen Lend, its token or its vault, or else input in hex.
func DescribeCall(input []byte) string {
	for _, contractABI := range listContractABIs() {
		arguments := argumentsByName{}
		if method, err := contractABI.MethodById(input); err == nil && method.Inputs.UnpackIntoMap(arguments, input[len(method.ID):]) == nil {
			return method.RawName + arguments.formatAll(method.Inputs)
		}
	}
	return fmt.Sprintf("%x", input)
}

// argumentsByName holds the decoded arguments of an event, error or call.
type argumentsByName map[string]any

// formatAll returns " name=value" for each of inputs.
func (a argumentsByName) formatAll(inputs abi.Arguments) string {
	var text strings.Builder
	for _, input := range inputs {
		fmt.Fprintf(&text, " %s=%s", input.Name, a.formatArgument(input.Name))
	}
	return text.String()
}

// formatArgument relies on the contracts' convention that an argument's name determines its unit.
func (a argumentsByName) formatArgument(name string) string {
	switch value := a[name].(type) {
	case *big.Int:
		switch name {
		case "allowance", "amount", "assets", "balance", "debt", "debtLimit", "liquidationThreshold",
			"max", "maxRepayment", "needed", "poolBalance", "price", "referencePrice", "repayment":
			return FormatAmount(value)
		}
		if strings.HasSuffix(name, "Wei") {
			return FormatWei(value)
		}
		return value.String()
	case uint64:
		if name == "collateral" || name == "value" || strings.HasSuffix(name, "Value") {
			return FormatValue(value)
		}
	case []uint64:
		texts := make([]string, len(value))
		for index, satoshis := range value {
			texts[index] = FormatValue(satoshis)
		}
		return "[" + strings.Join(texts, ", ") + "]"
	case uint8:
		switch name {
		case "state":
			return DepositState(value).String()
		case "status":
			return PayoutStatus(value).String()
		}
	case [32]byte:
		if name == "role" || strings.HasSuffix(name, "Role") {
			return Role(value).String()
		}
		return fmt.Sprintf("%x", value)
	case []byte:
		switch name {
		case "revertData":
			return strconv.Quote(DecodeRevert(value).Error())
		case "input":
			return "(" + DescribeCall(value) + ")"
		}
		return fmt.Sprintf("%x", value)
	}
	return fmt.Sprintf("%+v", a[name])
}
