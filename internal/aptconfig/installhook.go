package aptconfig

import "strings"

// formatInstallHook returns the DPkg::Pre-Install-Pkgs command that runs the script at scriptPath in apt's own root,
// which has the hold and the withdrawals. apt runs that command, and every other hook, inside
// DPkg::Chroot-Directory, so it cannot be a file. See journal/hook-in-a-chroot.md.
func formatInstallHook(scriptPath string) string {
	return strings.Join([]string{
		// apt's configuration cannot hold a double quote, so these settings protect each expansion.
		hookFirstWord + ` && set -f && IFS= hook='` + scriptPath + `' root=/proc/$PPID/root;`,
		`run_here() { [ ! -x $hook ] || $hook $PPID; exit; };`,
		// The /proc of another PID namespace has other processes under these numbers.
		`if [ /proc/self/ -ef /proc/$$ ]; then [ ! $root/ -ef / ] || run_here;`,
		`[ -x $root$hook ] && [ -x /usr/sbin/chroot ] && exec /usr/sbin/chroot $root $hook $PPID; fi;`,
		// Without /proc, only the input shows a chroot. nala's pipe is non-blocking, so cat can fail before its end.
		`input=$(n=0; until cat 2>/dev/null; do [ $((n+=1)) -lt 1000 ] && sleep 0.02 || exit; done) &&`,
		`target=$(printf %s $input | sed -n 's,^DPkg::Chroot-Directory=/*,,Ip') || exit;`,
		`printf '%s\n' $input | { [ $target ] || run_here;`,
		// With the root below the working directory, ".." leads to the ancestors of the chroot. That needs no other
		// privilege than apt's own call of chroot. A merged /usr has the programs and their libraries.
		// A container's seccomp filter may forbid unshare.
		`run() { if unshare true 2>/dev/null; then unshare --root=/usr --wd=. $@;`,
		`else perl -e 'chroot q(/usr) and exec @ARGV; exit 2' $@; fi; };`,
		// apt's root is the ancestor below which the chroot has its configured path, or else the nearest with the
		// script. No other user may be able to supply its programs. The topmost directory is trusted even in a
		// user namespace, where its owner is not mapped.
		`root=$(run /bin/sh -c 'set -f; IFS= d=. r=; owns() { [ -O $d/$1 ] && [ ! -L $d/$1 ] &&`,
		`mode=$(/bin/stat -c %a $d/$1) && [ $((0$mode & 022)) = 0 ]; };`,
		`until [ $d -ef $d/.. ] || [ ! -d $d/.. ]; do d=$d/..;`,
		`[ $d -ef $d/.. ] || { owns . && owns usr && owns etc; } || continue;`,
		`[ -d $d/usr/lib/apt ] && [ $d/$1 -ef . ] && r=$d && break; [ -x $d$0 ] && r=${r:-$d}; done;`,
		`echo ${r:?}' $hook $target 2>/dev/null) ||`,
		`{ echo pkgswarm needs /proc in DPkg::Chroot-Directory >&2; exit 1; };`,
		`run /sbin/chroot $root test ! -x $hook && run_here;`,
		`run /sbin/chroot $root $hook $PPID; }`,
	}, " ")
}
