package world

import (
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var sampleRecord = Record{
	AgentStep: AgentStep{Agent: 300, Step: 9}, Position: Position{X: 1, Y: 2},
	Public: Value{Step: 8, Bytes: []byte(`"a"`)}, Private: Value{Step: 3}, Output: []byte(`7`),
	InputDigest: 0x0807060504030201, Latency: 5 * time.Microsecond, Usage: []Usage{{"t", 2}},
}

func TestRecordEncodingIsStable(t *testing.T) {
	expected := "\xac\x02\x09\x01\x02\x01\x06\x05" + "\x01\x02\x03\x04\x05\x06\x07\x08" +
		"\x03\"a\"\x00\x017" + "\x01\x01t\x00\x00\x00\x00\x00\x00\x00\x40"
	require.Equal(t, []byte(expected), AppendRecord(nil, &sampleRecord))

	var decoded Record
	remaining, err := DecodeRecord([]byte(expected+"next"), &decoded)
	require.NoError(t, err)
	require.Equal(t, sampleRecord, decoded)
	require.Equal(t, "next", string(remaining))
}

// sampleCall has every section, and sampleSpan is a part of its idle period.
var (
	sampleCall = Record{
		AgentStep: AgentStep{Agent: 1, Step: 9}, Position: Position{X: 1, Y: 2},
		Public: Value{Step: 9, Bytes: []byte(`1`)}, Private: Value{Step: 9, Digest: 7},
		PrivateDelta: Delta{Bytes: []byte("d"), BaseStep: 3, Depth: 4, ChainBytes: 5},
		Idle:         IdlePeriod{SourceStep: 9, LastStep: 40, Wake: WakeNever, Path: Path{2, 1, 4, 0}},
	}
	sampleSpan = Record{
		AgentStep: AgentStep{Agent: 1, Step: 10}, Position: Position{X: 2, Y: 1},
		Public: Value{Step: 9}, Private: Value{Step: 9}, IdleStepCount: 22,
		Idle: IdlePeriod{SourceStep: 9, LastStep: 40, Wake: WakeNever, Path: Path{4, 0}},
	}
	sampleRecords = []Record{sampleRecord, sampleCall, sampleSpan}
)

func TestSectionEncodingsAreStable(t *testing.T) {
	const zeros = "\x00\x00\x00\x00\x00\x00\x00"
	const call = "\x81\x80\x80\x38\x09\x01\x02\x00\x00\x00" + "\x00" + zeros + "\x011\x00\x00\x00" +
		"\x00\x00\x1f\x01\x04\x02\x01\x04\x00" + "\x07" + zeros + "\x06\x04\x05\x01d"
	const span = "\x81\x80\x80\x08\x0a\x02\x01\x01\x01\x00" + "\x00" + zeros + "\x00\x00\x00\x00" +
		"\x16\x01\x1e\x01\x02\x04\x00"
	records, batch := []Record{sampleCall, sampleSpan, sampleRecord}, []byte(nil)
	for _, record := range records {
		batch = AppendRecord(batch, &record)
	}
	require.Equal(t, AppendRecord([]byte(call+span), &sampleRecord), batch)

	var decoded Record // No section of one record may remain in the next.
	for _, expected := range records {
		var err error
		batch, err = DecodeRecord(batch, &decoded)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func TestDecodeRecordRefusesImpossibleSections(t *testing.T) {
	for name, corrupt := range map[string]func(call, span *Record){
		"unknown section":       func(call, _ *Record) { call.Agent |= math.MinInt32 },
		"empty period":          func(call, _ *Record) { call.Idle.LastStep = call.Step },
		"period above limit":    func(call, _ *Record) { call.Idle.LastStep = call.Step + MaxIdleSteps + 1 },
		"period of other call":  func(call, _ *Record) { call.Idle.SourceStep-- },
		"incomplete move":       func(call, _ *Record) { call.Idle.Path = Path{2} },
		"negative coordinate":   func(call, _ *Record) { call.Idle.Path = Path{3, 0} },
		"delta of itself":       func(call, _ *Record) { call.PrivateDelta.BaseStep = call.Step },
		"delta without change":  func(call, _ *Record) { call.Private.Step-- },
		"depth above limit":     func(call, _ *Record) { call.PrivateDelta.Depth = MaxDeltaDepth + 1 },
		"span past its block":   func(_, span *Record) { span.IdleStepCount++ },
		"span past its period":  func(_, span *Record) { span.Idle.LastStep = span.GetLastStep() - 1 },
		"span declaring itself": func(_, span *Record) { span.Idle.SourceStep = span.Step },
	} {
		call, span := sampleCall, sampleSpan
		corrupt(&call, &span)
		remaining, err := DecodeRecord(AppendRecord(AppendRecord(nil, &call), &span), &Record{})
		if err == nil {
			_, err = DecodeRecord(remaining, &Record{})
		}
		require.ErrorIs(t, err, ErrMalformedRecord, name)
	}
}

func TestDecodeRecordRefusesEveryTruncation(t *testing.T) {
	for _, record := range sampleRecords {
		encoded := AppendRecord(nil, &record)
		for size := range len(encoded) {
			_, err := DecodeRecord(encoded[:size], &Record{})
			require.ErrorIs(t, err, ErrMalformedRecord, "size %d", size)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	for _, record := range sampleRecords {
		f.Add(AppendRecord(nil, &record))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Record
		if _, err := DecodeRecord(data, &first); err != nil {
			return
		}
		if first.ValidateStored(0) == nil && first.IsSpan() {
			first.ClipSpan(first.Step+first.IdleStepCount/2, first.GetLastStep())
			require.NoError(t, first.ValidateStored(0))
		}
		encoded := AppendRecord(nil, &first)
		remaining, err := DecodeRecord(encoded, &second)
		require.NoError(t, err)
		require.Empty(t, remaining)
		require.Equal(t, encoded, AppendRecord(nil, &second))
	})
}

func TestIsWithinMatchesArbitraryPrecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		coordinate := rapid.Int32Range(0, MaxCoordinate-1)
		a := Position{coordinate.Draw(t, "ax"), coordinate.Draw(t, "ay")}
		b := Position{coordinate.Draw(t, "bx"), coordinate.Draw(t, "by")}
		length := rapid.Int64Range(0, MaxCoordinate)
		rules := Rules{Radius: length.Draw(t, "radius"), MaxSpeed: length.Draw(t, "speed")}
		reach := rules.GetReach(Step(rapid.IntRange(0, MaxSkew).Draw(t, "lag")))

		computeSquare := func(n int64) *big.Int { return new(big.Int).Mul(big.NewInt(n), big.NewInt(n)) }
		dx, dy := int64(a.X-b.X), int64(a.Y-b.Y)
		sum := new(big.Int).Add(computeSquare(dx), computeSquare(dy))
		require.Equal(t, sum.Cmp(computeSquare(reach)) <= 0, Euclidean.IsWithin(a, b, reach))
		require.Equal(t, max(dx, -dx, dy, -dy) <= reach, Chebyshev.IsWithin(a, b, reach))
	})
}

func TestRequestEncodingAndDigestAreStable(t *testing.T) {
	request := Request{
		Run: "r", Seed: 1, Step: 2, Agent: Agent{ID: "<é\"\n", Position: Position{3, 4}, Private: []byte(`{}`)},
	}
	const prefix = `{"run":"r","seed":1,"step":2,` +
		`"agent":{"id":"<é\"\n","x":3,"y":4,"public":null,"private":{}},"neighbors":`
	require.Equal(t, prefix+`[]}`, string(AppendRequest(nil, &request)))

	request.Neighbors = []Agent{{ID: "a", Public: []byte(`1`), Private: []byte(`"secret"`)}, {ID: "b"}}
	require.Equal(t, prefix+`[{"id":"a","x":0,"y":0,"public":1},{"id":"b","x":0,"y":0,"public":null}]}`,
		string(AppendRequest(nil, &request)))
	require.Equal(t, uint64(0xef46db3751d8e999), ComputeDigest(nil))
}

func TestCompactValueRemovesOnlyWhitespace(t *testing.T) {
	compact, err := CompactValue([]byte(" {\"b\" : 1.0E+2,\r\n \"b\": \"\\u0041 \\/<\\ud800\", \"a\": [ -0 ]} "))
	require.NoError(t, err)
	require.Equal(t, `{"b":1.0E+2,"b":"\u0041 \/<\ud800","a":[-0]}`, string(compact))

	for _, invalid := range []string{"", "1 2", `{"a"}`, "\"\xff\""} {
		_, err := CompactValue([]byte(invalid))
		require.Error(t, err, "%q", invalid)
	}
}
