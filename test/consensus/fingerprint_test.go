package consensus

import (
	"hash/maphash"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var (
	fingerprintSeed = maphash.MakeSeed()
	// ignoredTypes are constant, except for the generator, which selects only nonces and recipients.
	ignoredTypes = []reflect.Type{
		reflect.TypeFor[*quorum.Set](), reflect.TypeFor[*quorum.Signer](), reflect.TypeFor[*dispersal.Codec](), reflect.TypeFor[*rand.Rand](),
	}
)

func combineHashes(first, second uint64) uint64 {
	return maphash.Comparable(fingerprintSeed, [2]uint64{first, second})
}

// computeFingerprint hashes all data that the acyclic value references, including unexported fields.
func computeFingerprint(value reflect.Value) (hash uint64) {
	switch kind := value.Kind(); {
	case value.CanUint():
		return value.Uint()
	case value.CanInt():
		return uint64(value.Int())
	case kind == reflect.Bool:
		return maphash.Comparable(fingerprintSeed, value.Bool())
	case kind == reflect.String:
		return maphash.String(fingerprintSeed, value.String())
	case kind == reflect.Pointer, kind == reflect.Interface:
		if !value.IsNil() && !slices.Contains(ignoredTypes, value.Type()) {
			return combineHashes(1, computeFingerprint(value.Elem()))
		}
	case kind == reflect.Struct:
		for index := range value.NumField() { //nolint:modernize // Value.Fields also builds a StructField for each field.
			hash = combineHashes(hash, computeFingerprint(value.Field(index)))
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if value.CanAddr() && value.Type().Elem().Kind() == reflect.Uint8 {
			return maphash.Bytes(fingerprintSeed, value.Bytes())
		}
		for index := range value.Len() {
			hash = combineHashes(hash, computeFingerprint(value.Index(index)))
		}
	case kind == reflect.Map:
		for entry := value.MapRange(); entry.Next(); {
			hash += combineHashes(computeFingerprint(entry.Key()), computeFingerprint(entry.Value()))
		}
	case kind != reflect.Func:
		panic("no fingerprint for kind " + kind.String())
	}
	return hash
}
