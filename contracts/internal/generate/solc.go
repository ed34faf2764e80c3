package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// optimizerRuns trades code size for run-time cost. See journal/dolmen-lend.md.
const optimizerRuns = 200

// artifactsBySource maps a source path and a contract name to the compiled contract.
type artifactsBySource map[string]map[string]struct {
	ABI json.RawMessage
	EVM struct{ Bytecode struct{ Object string } }
}

// compileSources fails on any error, and on any warning about the project's own sources. That
// includes the warning for code over the 24 KiB limit.
func compileSources(sourcePaths []string) (artifactsBySource, error) {
	input, err := encodeCompilerInput(sourcePaths)
	if err != nil {
		return nil, err
	}
	encodedOutput, err := runCompiler(input)
	if err != nil {
		return nil, fmt.Errorf(`run solcjs (installed by "npm ci"): %w`, err)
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
		return nil, fmt.Errorf("decode solcjs output: %w", err)
	}
	for _, diagnostic := range output.Errors {
		if diagnostic.Severity == "error" || !strings.HasPrefix(diagnostic.SourceLocation.File, "@openzeppelin/") {
			err = errors.Join(err, errors.New(diagnostic.FormattedMessage))
		}
	}
	return output.Contracts, err
}

func encodeCompilerInput(sourcePaths []string) ([]byte, error) {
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

// runCompiler redirects solcjs from and to files. With pipes it can fail to read its input, and
// exits before it has flushed its output.
func runCompiler(input []byte) (output []byte, err error) {
	directory, err := os.MkdirTemp("", "solcjs")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	inputPath, outputPath := filepath.Join(directory, "input.json"), filepath.Join(directory, "output.json")
	if err := os.WriteFile(inputPath, input, 0o600); err != nil {
		return nil, err
	}
	const script = `node_modules/.bin/solcjs --standard-json --base-path . --include-path node_modules <"$1" >"$2"`
	command := exec.Command("sh", "-c", script, "sh", inputPath, outputPath)
	command.Stderr = os.Stderr
	if err := command.Run(); err != nil {
		return nil, err
	}
	output, err = os.ReadFile(outputPath)
	// The JSON document is the last line. Notices about SMT solvers precede it.
	output = bytes.TrimSpace(output)
	return output[bytes.LastIndexByte(output, '\n')+1:], err
}
