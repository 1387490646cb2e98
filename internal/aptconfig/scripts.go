package aptconfig

import "strings"

// OverridesName is the file in the peer's state directory that has the hold and the withdrawals, as compact JSON.
const OverridesName = "apt-overrides.json"

// MethodCapabilities is the method's first message to apt, without the final empty line.
const MethodCapabilities = "100 Capabilities\nVersion: 1.2\nPipeline: true\nSend-Config: true\nSend-URI-Encoded: true\n"

// listCapabilities replaces MethodCapabilities for mirror lists.
const listCapabilities = MethodCapabilities + "Single-Instance: true\nAuxRequests: true\n"

// launcherFormat takes the paths of pkgswarm and of the overrides, and a scheme. apt starts its methods one at
// a time and waits for the capabilities of each, so the script sends them before it loads the program.
const launcherFormat = `#!/bin/sh
# Written by "pkgswarm apt enable". Without pkgswarm, apt's own method runs.
[ -x '%[1]s' ] || exec /usr/lib/apt/methods/%[3]s
# It also runs if pkgswarm cannot reserve 2 GiB of address space, 256 MiB of data and its threads,
# unless it would end a hold.
check_limit() {
	limit=$(ulimit "$1")
	if [ "$limit" != unlimited ] && [ "$limit" -lt "$2" ]; then
		grep -qs '"on_hold":true' '%[2]s' || exec /usr/lib/apt/methods/%[3]s
		echo "pkgswarm: the peer is on hold, which needs 'ulimit $1' of $2, actual $limit" >&2
	fi
}
check_limit -v 2097152
check_limit -d 262144
# bash and dash name the process limit differently.
if ulimit -u >/dev/null 2>&1; then check_limit -u 256; else check_limit -p 256; fi
echo '` + MethodCapabilities + `'
exec '%[1]s' apt method %[3]s
`

// IsMethodCommandLine reports whether commandLine, from /proc, is that of a launcher or of the method that it starts.
func IsMethodCommandLine(commandLine string) bool {
	return strings.Contains(commandLine, launcherDirectory+"/http") ||
		strings.Contains(commandLine, "\x00apt\x00method\x00http")
}

// hookFormat takes the paths of pkgswarm and of the overrides. The script also sees the packages that
// no method of pkgswarm has handled: those in apt's cache or in a file: source, and all under a ulimit.
const hookFormat = `#!/bin/sh
# Written by "pkgswarm apt enable". Fails if one of the packages that apt is about to install is withdrawn.
[ -x '%[1]s' ] || exec cat >/dev/null
input=$(cat)
case $input in
'VERSION 2'*) paths=$(printf '%%s\n' "$input" | LC_ALL=C sed -n '1,/^$/d; s,^\([^ ]* \)\{4\}/,/,p') || exit ;;
*) paths=$input ;;
esac
[ -n "$paths" ] || exit 0
run_query() { printf '%%s\n' "$input" | '%[1]s' apt "$@"; }
overrides=$({
	answer=$(run_query print-peer-withdrawals) || run_query print-server-withdrawals ${answer:+--peer-cut-off}
	printf '%%s\n' "$answer"
	cat '%[2]s'
} 2>/dev/null)
case $overrides in *'"withdrawals":'*) ;; *) exit 0 ;; esac
printf '%%s\n' "$paths" | {
	status=0
	while IFS= read -r path; do
		hash=$(sha256sum <"$path") || continue
		entry=$(printf '%%s' "$overrides" | grep -m 1 -oE "\"${hash%%%% *}\":"'"([^"\]|\\.)*"') || continue
		printf 'pkgswarm: %%s: the publisher has withdrawn this file: %%s\n' "$path" "${entry#*:}" >&2
		status=1
	done
	exit $status
}
`
