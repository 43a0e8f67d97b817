package scenario

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntriesAreCountedBeforeAnyIsBuilt(t *testing.T) {
	for path, text := range map[string]string{
		"a.csv":   "id\na\n\n\"b\nb\"\nc",
		"a.jsonl": "{}\n{\"public\":{}}\n{}",
		"a.json":  `{"a":{},"b":{},"c":{}}`,
	} {
		scan := func(reader io.Reader, visit agentVisitor) error { return fileLayout{}.scanAgents(path, reader, visit) }
		file := strings.NewReader(text)
		require.NoError(t, checkEntryCount(file, 3, "agents", scan), path)
		require.Equal(t, len(text), file.Len(), "%s is rewound", path)
		require.ErrorContains(t, checkEntryCount(file, 2, "agents", scan), "more than 2 agents", path)
	}
}

func TestAgentWithTooManyMembersIsRefusedBeforeItsEnd(t *testing.T) {
	for path, text := range map[string]string{
		"a.csv":  "id,x,y\n" + strings.Repeat(",", 10*maxMemberCount),
		"a.json": "\n{" + strings.Repeat(`"":0,`, 10*maxMemberCount),
	} {
		file := strings.NewReader(text)
		err := fileLayout{}.scanAgents(path, file, nil)
		require.ErrorIs(t, err, errTooManyMembers)
		require.ErrorContains(t, err, path+":2:")
		require.Greater(t, file.Len(), len(text)/2)
	}
	quoted := strings.NewReader("id\n\"" + strings.Repeat(",", maxMemberCount) + "\"\n")
	require.NoError(t, fileLayout{}.scanAgents("a.csv", quoted, func(int, []member) error { return nil }))
}
