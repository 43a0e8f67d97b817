package world

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildSkippedRecord() Record {
	return Record{
		AgentStep: AgentStep{Step: 1}, Public: Value{Bytes: []byte("1")}, Error: []byte(`no "reply"`),
	}
}

func TestASkippedRecordHasAStableEncodingAndEndsWithItsError(t *testing.T) {
	record, decoded := buildSkippedRecord(), Record{}
	encoded := AppendRecord(nil, &record)
	require.Equal(t, "\x80\x80\x80\x80\x40\x01\x00\x00\x01\x01\x00"+strings.Repeat("\x00", 8)+"\x011\x00\x00\x00"+
		"\x0ano \"reply\"", string(encoded))
	_, err := DecodeRecord(encoded, &decoded)
	require.NoError(t, err)
	require.Equal(t, record, decoded)
	require.NoError(t, decoded.ValidateStored(0))
	require.Equal(t, `{"id":"a","step":1,"x":0,"y":0,"public":1,"private":null,"output":null,"error":"no \"reply\""}`,
		string(AppendRecordJSON(nil, "a", &decoded, nil)))

	_, err = DecodeRecord(AppendRecord(nil, &sampleRecord), &decoded)
	require.NoError(t, err)
	require.False(t, decoded.IsSkipped())
}

func TestAnImpossibleSkippedRecordIsNotStored(t *testing.T) {
	for name, corrupt := range map[string]func(*Record){
		"initial":   func(record *Record) { record.Step, record.Private.Bytes = 0, []byte("1") },
		"reused":    func(record *Record) { record.ReusedFrom = []byte("origin") },
		"idle":      func(record *Record) { record.Idle = IdlePeriod{SourceStep: 1, LastStep: 2} },
		"oversized": func(record *Record) { record.Error = make([]byte, MaxErrorBytes+1) },
		"not UTF-8": func(record *Record) { record.Error = []byte{0xff} },
	} {
		record := buildSkippedRecord()
		corrupt(&record)
		require.Error(t, record.ValidateStored(0), name)
	}
}
