// Package systemtest lets tests use the system records without an EVM state.
package systemtest

import "github.com/ethereum/go-ethereum/common"

// MemoryStorage implements system.Storage in a map.
type MemoryStorage map[common.Hash]common.Hash

// Load implements system.Storage.
func (s MemoryStorage) Load(key common.Hash) common.Hash { return s[key] }

// Store implements system.Storage.
func (s MemoryStorage) Store(key, value common.Hash) { s[key] = value }
