package world

// OptionalKey is a key that a record's public form has only while its value is not empty.
type OptionalKey struct {
	Name string
	// EncodeValue returns the JSON value in a resolved record, or nil if it is empty.
	EncodeValue func(record *Record, ids AgentIDs) []byte
}

// OptionalKeys is in the order of the public form.
var OptionalKeys = [...]OptionalKey{
	{"room", func(record *Record, _ AgentIDs) []byte {
		if room, _, _ := record.Attributes.Split(); room != nil {
			return appendString(nil, room)
		}
		return nil
	}},
	{"follows", func(record *Record, ids AgentIDs) []byte {
		if _, follows, _ := record.Attributes.Split(); follows != nil {
			return appendStrings(nil, record.Attributes.ResolveIDs(ids.GetID).Follows)
		}
		return nil
	}},
	{"counters", func(record *Record, _ AgentIDs) []byte {
		if _, _, counters := record.Attributes.Split(); counters != nil {
			return counters.AppendJSON(nil)
		}
		return nil
	}},
	{"send", func(record *Record, ids AgentIDs) []byte {
		if len(record.Send) > 0 {
			return record.Send.appendJSON(nil, ids)
		}
		return nil
	}},
	{"parent", func(record *Record, _ AgentIDs) []byte {
		if record.IsBirth() {
			return appendString(nil, record.Parent)
		}
		return nil
	}},
	{"removed", func(record *Record, _ AgentIDs) []byte {
		if record.IsRemoved {
			return []byte("true")
		}
		return nil
	}},
	{"error", func(record *Record, _ AgentIDs) []byte {
		if record.IsSkipped() {
			return appendString(nil, record.Error)
		}
		return nil
	}},
}
