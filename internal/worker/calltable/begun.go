package calltable

// FindBegunPayload returns the Payload of a call for which BeginCall has succeeded, or nil. A finished call has none.
func (table *Table) FindBegunPayload(callID uint64) any {
	if call := table.calls[callID]; call != nil && call.hasBegun {
		return call.Payload
	}
	return nil
}
