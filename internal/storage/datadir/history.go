package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
)

const historyName = "HISTORY"

func getHistoryPath(fileSystem vfs.FS, logPath string, stateNumber uint64) string {
	return fileSystem.PathJoin(fileSystem.PathDir(logPath), fmt.Sprint(statePrefix, stateNumber), historyName)
}

// SaveLogHistory durably copies the history of the log in logPath to the directory of its state machine.
func SaveLogHistory(fileSystem vfs.FS, logPath string, stateNumber uint64, history *pb.LogHistory) error {
	path := getHistoryPath(fileSystem, logPath, stateNumber)
	content, err := encodeMessage(history)
	if err = errors.Join(err, CreateDirectory(fileSystem, fileSystem.PathDir(path))); err == nil {
		err = ReplaceFile(fileSystem, path, content)
	}
	return WrapIOError("writing "+path, err)
}

// LoadLogHistory returns an empty history if that of SaveLogHistory is missing or damaged.
func LoadLogHistory(fileSystem vfs.FS, logPath string, stateNumber uint64) (*pb.LogHistory, error) {
	history := &pb.LogHistory{}
	content, err := ReadUncached(fileSystem, getHistoryPath(fileSystem, logPath, stateNumber))
	if err == nil {
		err = decodeMessage(historyName, content, history)
	}
	if IsDataLoss(err) || errors.Is(err, ErrCorrupt) {
		return history, nil
	}
	return history, err
}

// FindInstalledStateNumber corrects the loggedNumber of a log that may have lost writes, or gained another log's. It
// returns the highest number that SaveLogHistory has been given, or loggedNumber if that is higher and exists.
func FindInstalledStateNumber(fileSystem vfs.FS, logPath string, loggedNumber uint64) (uint64, error) {
	names, err := fileSystem.List(fileSystem.PathDir(logPath))
	var stateNumbers []uint64
	for _, name := range names {
		stateNumber, err := strconv.ParseUint(strings.TrimPrefix(name, statePrefix), 10, 64)
		if err != nil {
			continue
		}
		_, err = fileSystem.Stat(getHistoryPath(fileSystem, logPath, stateNumber))
		if err == nil || stateNumber == loggedNumber {
			stateNumbers = append(stateNumbers, stateNumber)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	if len(stateNumbers) == 0 {
		return loggedNumber, err
	}
	return slices.Max(stateNumbers), err
}
