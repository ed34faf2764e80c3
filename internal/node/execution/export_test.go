package execution

// CountProgramBytes returns the size of the cached programs of execution.
func (c *Chain) CountProgramBytes() int64 { return c.processor.programs.GetUsedBytes() }
