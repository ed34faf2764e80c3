package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// artifactsBySource maps a source path and a contract name to the compiled contract.
type artifactsBySource map[string]map[string]struct {
	ABI json.RawMessage
	EVM struct{ Bytecode struct{ Object string } }
}

// compileSources fails on any error, and on any warning about the project's own sources. That
// includes the warning for code over the 24 KiB limit.
func compileSources(sourcePaths []string, optimizerRuns int) (artifactsBySource, error) {
	input, err := encodeCompilerInput(sourcePaths, optimizerRuns)
	if err != nil {
		return nil, err
	}
	command := exec.Command("../tools/solc.js", "--standard-json")
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	encodedOutput, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf(`run solc (installed by "npm ci"): %w`, err)
	}
	var output struct {
		Contracts artifactsBySource
		Errors    []struct {
			Severity         string
			FormattedMessage string
			SourceLocation   struct{ File string }
		}
	}
	if err := json.Unmarshal(encodedOutput, &output); err != nil {
		return nil, fmt.Errorf("decode solc output: %w", err)
	}
	for _, diagnostic := range output.Errors {
		if diagnostic.Severity == "error" || !strings.HasPrefix(diagnostic.SourceLocation.File, "@openzeppelin/") {
			err = errors.Join(err, errors.New(diagnostic.FormattedMessage))
		}
	}
	return output.Contracts, err
}

func encodeCompilerInput(sourcePaths []string, optimizerRuns int) ([]byte, error) {
	type object = map[string]any
	sources, outputSelection := object{}, object{}
	for _, sourcePath := range sourcePaths {
		content, err := os.ReadFile(sourcePath)
		if err != nil {
			return nil, err
		}
		sources[sourcePath] = object{"content": string(content)}
		outputSelection[sourcePath] = object{getContractName(sourcePath): []string{"abi", "evm.bytecode.object"}}
	}
	return json.Marshal(object{
		"language": "Solidity",
		"sources":  sources,
		"settings": object{
			"evmVersion": "osaka",
			"viaIR":      true,
			"optimizer":  object{"enabled": true, "runs": optimizerRuns},
			// Without the metadata hash, editing a comment does not change the code.
			"metadata":        object{"bytecodeHash": "none"},
			"outputSelection": outputSelection,
		},
	})
}
