package protocol_test

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// A field of a later version that is set in a released one would change the replay of stored blocks.
func TestReleasedRulesSetOnlyTheirOwnFields(t *testing.T) {
	version2Fields := []string{
		"Version", "MinParallelGas", "SystemTransactionGas", "IsMetered", "Rates", "WorkPerMillisecond", "MaxBudget",
		"ParallelWorkerCount", "MinParallelGain", "ConflictPenalty", "MinBaseFee", "FeeDoublingMilliseconds",
	}
	for version, expected := range map[uint32][]string{
		1: {"Version", "MaxExcessSkips", "MinParallelGas"},
		2: version2Fields,
		3: append([]string{
			"BoundsDiscardedRuns", "MaxFeeRiseMilliseconds", "RejectsPrecompileValue", "ArchivesBlockHashes", "RecordsPinStalls",
			"AllowsOmittedPinHeaders",
		}, version2Fields...),
	} {
		rules, err := protocol.GetRules(version)
		require.NoError(t, err)
		var setFields []string
		for field, value := range reflect.ValueOf(*rules).Fields() {
			if !value.IsZero() {
				setFields = append(setFields, field.Name)
			}
		}
		require.ElementsMatch(t, expected, setFields, "rules version %d", version)
	}
}
