// Package contracts holds the Solidity sources of the external-chain interface, its library and
// Dolmen Lend, with their generated Go bindings.
//
// The bindings contain the compiled code and are committed, so building needs no Solidity
// compiler. After editing a source file, run "make contracts".
package contracts

//go:generate go run ./internal/generate
