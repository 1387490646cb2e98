package origin

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

// A legacy peer, of release 0.2.0 or earlier, deletes its retired files at a jump of the generation.
const (
	// legacyPeerFileName holds [quorum.Proposer.LegacyPeerTime], which the trackers may lose with their disks.
	legacyPeerFileName = "legacy-peer-time"
	// legacyPeerSaveInterval is the smallest advance of that time that is saved.
	legacyPeerSaveInterval = time.Hour
	// maxWriteDelay is the expected maximum time from the creation of a small file to the end of its write.
	maxWriteDelay = 500 * time.Millisecond
)

// loadLegacyPeerTime returns the saved time, or the present after an upgrade, which a stopped legacy peer may have
// missed. It returns zero for a restored directory, which may lack heads: only a legacy peer that a tracker has
// seen then prevents the jump above them.
func (o *origin) loadLegacyPeerTime() int64 {
	content, _ := os.ReadFile(o.joinPath(legacyPeerFileName))
	saved, err := strconv.ParseInt(string(content), 10, 64)
	o.savedLegacyPeerTime = saved
	unixTime := saved
	// The time of a head is rounded down to seconds.
	if head, found := o.catalog.Head(); !found || o.isRestoredAfter(head.Time.Add(time.Second), saved, err != nil) {
		unixTime = 0
	} else if err != nil {
		unixTime = time.Now().Unix()
	}
	if err != nil || unixTime != saved {
		o.saveLegacyPeerTime(unixTime)
	}
	return unixTime
}

// updateLegacyPeerTime saves the time that the trackers have reported. The caller holds generationLock.
func (o *origin) updateLegacyPeerTime() {
	unixTime := o.proposer.LegacyPeerTime()
	if unixTime-o.savedLegacyPeerTime >= int64(legacyPeerSaveInterval.Seconds()) {
		o.saveLegacyPeerTime(unixTime)
	}
}

func (o *origin) saveLegacyPeerTime(unixTime int64) {
	err := durable.WriteFile(o.joinPath(legacyPeerFileName), strconv.AppendInt(nil, unixTime, 10), 0o644)
	if err != nil {
		o.Logger.Warn("cannot save the time of the last peer of an earlier release", "error", err)
		return
	}
	o.savedLegacyPeerTime = unixTime
}

// isRestoredAfter reports whether a backup may have replaced the catalog after headTime.
func (d *stateDirectory) isRestoredAfter(headTime time.Time, savedUnixTime int64, isUpgrade bool) bool {
	catalogTimes, found := d.readFileTimes(catalogFileName)
	if !found {
		return d.isCopiedAfter(headTime)
	}
	// A copy and rsync create a new inode. The origin, chown, chmod and a rename do not.
	if catalogTimes.creation.After(headTime) {
		return true
	}
	// Every release creates both files again for each acknowledged head, and never modifies them. A copy over the
	// existing files therefore separates their modification and creation times. chown and chmod change neither.
	savedTime := time.Unix(savedUnixTime, 0)
	for _, fileName := range []string{stateFileName, publishLogFileName} {
		times, found := d.readFileTimes(fileName)
		writeDelay := times.modification.Sub(times.creation)
		isModified := found && (writeDelay < 0 || writeDelay > maxWriteDelay)
		if isModified && times.change.After(headTime) && times.change.After(savedTime) {
			return true
		}
	}
	// A copy that reverts neither file looks like chown, yet a second origin may have signed later heads.
	// It leaves legacyPeerFileName, which an upgrade lacks.
	return !isUpgrade && d.isCopiedAfter(headTime) && d.isCopiedAfter(savedTime)
}

// fileTimes holds the btime, mtime and ctime of an inode.
type fileTimes struct{ creation, modification, change time.Time }

// readFileTimes returns false if the file is missing, or its file system records no creation times.
func (d *stateDirectory) readFileTimes(fileName string) (fileTimes, bool) {
	const mask = unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_CTIME
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, d.joinPath(fileName), 0, mask, &status) != nil || status.Mask&mask != mask {
		return fileTimes{}, false
	}
	convertTime := func(value unix.StatxTimestamp) time.Time { return time.Unix(value.Sec, int64(value.Nsec)) }
	return fileTimes{convertTime(status.Btime), convertTime(status.Mtime), convertTime(status.Ctime)}, true
}

// isCopiedAfter reports whether the inodes of both the swarm file and the signing key have changed after limit.
// A copy of the directory changes both, a key rotation only one, and a file system snapshot neither.
func (d *stateDirectory) isCopiedAfter(limit time.Time) bool {
	for _, fileName := range []string{SwarmFileName, SigningKeyFileName} {
		var status syscall.Stat_t
		if syscall.Stat(d.joinPath(fileName), &status) != nil || !time.Unix(status.Ctim.Unix()).After(limit) {
			return false
		}
	}
	return true
}
