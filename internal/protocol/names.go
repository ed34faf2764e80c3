package protocol

import "fmt"

// LendFileName names the Dolmen Lend deployment record, which is beside the genesis file.
const LendFileName = "lend.json"

// FormatValidatorName returns the name of the validator at index in a network without a peer file.
func FormatValidatorName(index int) string { return fmt.Sprintf("validator-%d", index) }
