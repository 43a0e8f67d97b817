package world

import (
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

func TestDecodeRecordRefusesEveryTruncation(t *testing.T) {
	encoded := AppendRecord(nil, &sampleRecord)
	for size := range len(encoded) {
		_, err := DecodeRecord(encoded[:size], &Record{})
		require.ErrorIs(t, err, ErrMalformedRecord, "size %d", size)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(AppendRecord(nil, &sampleRecord))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Record
		if _, err := DecodeRecord(data, &first); err != nil {
			return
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
