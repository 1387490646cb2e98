package crashfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
)

func TestDirectorySyncCostIsIndependentOfOtherDirectories(t *testing.T) {
	disk := newTree()
	unsynced := disk.createInode(syscall.S_IFDIR)
	for index := range 10_000 {
		disk.applyChange(change{{unsynced, strconv.Itoa(index)}: disk.createInode(syscall.S_IFREG)})
	}
	if allocationCount := testing.AllocsPerRun(5, func() { syncDirectory(disk.root) }); allocationCount > 0 {
		t.Errorf("allocations for the sync of an unchanged directory: expected 0, actual %v", allocationCount)
	}
}

// splitChanges is the specification of a directory sync. It persists each change to directory,
// and each change to an entry that a later persisted change has.
func splitChanges(changes []change, directory *inode) (persisted, remaining []change) {
	involved := map[entryName]bool{}
	isRequired := func(entry entryName) bool { return entry.directory == directory || involved[entry] }
	for _, pending := range slices.Backward(changes) {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(pending)), isRequired) {
			remaining = slices.Insert(remaining, 0, pending)
			continue
		}
		persisted = slices.Insert(persisted, 0, pending)
		for entry := range pending {
			involved[entry] = true
		}
	}
	return persisted, remaining
}

func TestDirectorySyncPersistsExactlyTheRequiredChanges(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 1)), newTree()
	var directories []*inode
	expected := map[*inode]map[string]*inode{}
	for index := range 6 {
		directories = append(directories, disk.createInode(syscall.S_IFDIR))
		expected[directories[index]] = map[string]*inode{}
		disk.applyChange(change{{disk.root, strconv.Itoa(index)}: directories[index]})
	}
	disk.syncAll()
	drawEntry := func() entryName {
		return entryName{directories[random.IntN(len(directories))], strconv.Itoa(random.IntN(4))}
	}
	var changes, persisted []change
	for step := range 20_000 {
		switch entry, choice := drawEntry(), random.IntN(100); {
		case choice == 0:
			disk.discardUnsynced(func() bool { return false })
			changes = nil
		case choice < 15:
			syncDirectory(entry.directory)
			persisted, changes = splitChanges(changes, entry.directory)
			for _, updates := range persisted {
				for entry, target := range updates {
					setEntry(expected[entry.directory], entry.name, target)
				}
			}
		case choice < 50:
			changes = append(changes, change{entry: disk.createInode(syscall.S_IFREG)})
			disk.applyChange(changes[len(changes)-1])
		default:
			changes = append(changes, change{entry: nil, drawEntry(): entry.directory.visible.entries[entry.name]})
			disk.applyChange(changes[len(changes)-1])
		}
		for _, directory := range directories {
			if actual := directory.durable.entries; !maps.Equal(expected[directory], actual) {
				t.Fatalf("durable entries after step %d: expected %v, actual %v", step, expected[directory], actual)
			}
		}
	}
}
