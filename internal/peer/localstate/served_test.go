package localstate

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestServedHistoryCombinesAllRecords(t *testing.T) {
	recordTwoGenerations := func(state *State) {
		state.RecordServedGeneration(2)
		state.RecordServedGeneration(4)
	}
	writeEarlierFormat := func(state *State) { state.ServedGeneration, state.ServedHistory = 3, nil }
	for name, testCase := range map[string]struct {
		// writeFile is nil if the file is missing.
		writeFile func(*State)
		defaults  Defaults
		expected  []uint64
	}{
		"new peer":        {nil, Defaults{}, []uint64{6}},
		"lost file":       {nil, Defaults{HasStore: true}, []uint64{1, 2, 3, 4, 5, 6}},
		"intact file":     {recordTwoGenerations, Defaults{HasStore: true, ServedGeneration: 4}, []uint64{2, 4, 6}},
		"older file":      {recordTwoGenerations, Defaults{ServedGeneration: 5}, []uint64{1, 2, 3, 4, 5, 6}},
		"earlier release": {writeEarlierFormat, Defaults{HasStore: true}, []uint64{1, 2, 3, 6}},
	} {
		swarm, path := indextest.NewSwarm(t).Swarm, filepath.Join(t.TempDir(), "peer.json")
		logger := slog.New(slog.DiscardHandler)
		if testCase.writeFile != nil {
			file, err := Open(path, swarm, logger)
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, file.Update(testCase.writeFile))
		}
		file, err := OpenWithDefaults(path, swarm, testCase.defaults, logger)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, file.Update(func(state *State) { state.RecordServedGeneration(6) }))
		file, err = Open(path, swarm, logger)
		testcheck.RequireNoError(t, err)
		actual := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7}, func(generation uint64) bool {
			return !file.State().ServedHistory.Intersects(generation, generation+1)
		})
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: served generations: expected %v, actual %v", name, testCase.expected, actual)
		}
	}
}
