// Command generate compiles the Solidity sources and writes their Go bindings and the SDK's ABIs. It runs in the
// contracts directory, after "npm ci" in the repository root.
package main

import (
	"fmt"
	"log"
	"os"
	"path"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi/abigen"
)

// binding describes one generated file. Each source file contributes the contract of its own name.
type binding struct {
	outputPath  string
	packageName string
	// optimizerRuns trades code size for run-time cost.
	optimizerRuns int
	sourcePaths   []string
}

const (
	defaultOptimizerRuns = 2000
	// lendOptimizerRuns keeps Dolmen Lend within the code size limit. See journal/decisions/dolmen-lend.md.
	lendOptimizerRuns = 200
)

var bindings = []binding{
	{"externalchain.gen.go", "contracts", defaultOptimizerRuns, []string{"src/IExternalChain.sol"}},
	{"lend.gen.go", "contracts", lendOptimizerRuns, []string{
		"src/lend/DolmenLend.sol", "src/lend/LendProxy.sol", "src/lend/LoanToken.sol", "src/lend/CallRecorder.sol",
		"src/lend/LendCustody.sol", "src/lend/LendAdministration.sol", "src/lend/LendTreasury.sol", "src/lend/LendVault.sol",
	}},
	{"queryprobe/queryprobe.gen.go", "queryprobe", defaultOptimizerRuns, []string{"queryprobe/QueryProbe.sol"}},
	{"queryprobe/plainwatchlist.gen.go", "queryprobe", defaultOptimizerRuns, []string{"queryprobe/PlainWatchlist.sol"}},
	{"internal/testcontracts/testcontracts.gen.go", "testcontracts", defaultOptimizerRuns, []string{
		"internal/testcontracts/LibraryHarness.sol", "src/testing/MockExternalChain.sol",
	}},
}

// moduleNamesByContract lists the contracts that run at the address of another. Its binding has their functions, events
// and errors, and theirs have only the constructor.
var moduleNamesByContract = map[string][]string{"DolmenLend": {"LendCustody", "LendAdministration", "LendTreasury"}}

func main() {
	log.SetFlags(0)
	if err := generateBindings(); err != nil {
		log.Fatal(err)
	}
}

func generateBindings() error {
	abiByContract := make(map[string]string)
	for _, binding := range bindings {
		if err := binding.writeFile(abiByContract); err != nil {
			return fmt.Errorf("%s: %w", binding.outputPath, err)
		}
	}
	return writeTypeScriptABIs(abiByContract)
}

// writeFile also adds the JSON ABI of each contract to abiByContract.
func (b binding) writeFile(abiByContract map[string]string) error {
	artifacts, err := compileSources(b.sourcePaths, b.optimizerRuns)
	if err != nil {
		return err
	}
	var names, abis, bytecodes []string
	for _, sourcePath := range b.sourcePaths {
		name := getContractName(sourcePath)
		contract, exists := artifacts[sourcePath][name]
		if !exists {
			return fmt.Errorf("%s does not define %s", sourcePath, name)
		}
		names = append(names, name)
		abis = append(abis, string(contract.ABI))
		bytecodes = append(bytecodes, contract.EVM.Bytecode.Object)
	}
	if err := mergeModuleABIs(names, abis); err != nil {
		return err
	}
	for index, name := range names {
		abiByContract[name] = abis[index]
	}
	code, err := abigen.BindV2(names, abis, bytecodes, b.packageName, nil, nil)
	if err != nil {
		return err
	}
	return writeIfChanged(b.outputPath, code)
}

// writeIfChanged leaves a current file untouched, so that a compiler may read it meanwhile.
func writeIfChanged(filePath, content string) error {
	if current, err := os.ReadFile(filePath); err == nil && string(current) == content {
		return nil
	}
	return os.WriteFile(filePath, []byte(content), 0o644)
}

func getContractName(sourcePath string) string {
	return strings.TrimSuffix(path.Base(sourcePath), ".sol")
}
