#!/bin/sh
# Written by "pkgswarm apt enable". Fails if one of the packages that apt is about to install is withdrawn,
# if the pins of withdrawn upgrades have changed its request, or if apt's lists violate a hold.
# It also sees the packages that no method has handled, such as those in apt's cache.
# On a terminal it prints what peers and deltas have saved. Its argument is the process ID of apt's frontend.

# read_input copies standard input to its end. nala's pipe is non-blocking, so cat fails whenever that is empty.
read_input() {
	failure_count=0
	until cat 2>/dev/null; do
		[ $((failure_count += 1)) -lt 1000 ] && sleep 0.02 || return
	done
}

input=$(read_input) || {
	echo 'pkgswarm: cannot read the list of packages from standard input' >&2
	exit 1
}
[ -x '@PROGRAM@' ] || exit 0
frontend_id=$1
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'

read_cache_settings() {
	[ -n "$archives_directory" ] ||
		eval "$(apt-config shell archives_directory Dir::Cache::archives/d native_architecture APT::Architecture)"
	[ -n "$archives_directory" ]
}

# print_cached_paths NAME VERSION prints the paths that apt's cache may have for a package.
print_cached_paths() {
	read_cache_settings || return
	case $1 in
	*:*) architectures=${1#*:} ;;
	*) architectures="${native_architecture:?} all" ;;
	esac
	case $2 in
	*:*) set -- "$1" "${2%%:*}%3a${2#*:}" ;;
	esac
	for architecture in $architectures; do
		printf '%s\n' "$archives_directory${1%%:*}_$2_$architecture.deb"
	done
}

# print_action_paths reads the actions of the hook protocol. nala names no path for a downgrade or a reinstallation.
print_action_paths() {
	while read -r name _ _ version action; do
		case $action in
		/*)
			printf '%s\n' "$action"
			# If nala cannot download its own name for the file, apt installs the one in its cache.
			[ -e "$action" ] || print_cached_paths "$name" "$version" || return
			;;
		'' | '**REMOVE**' | '**CONFIGURE**') ;;
		*) print_cached_paths "$name" "$version" || return ;;
		esac
	done
}

# print_argument_paths prints the packages among the frontend's arguments, which nala passes to dpkg but to no hook.
# It downloads a URL, which may end with a colon and a hash, to apt's cache.
print_argument_paths() {
	[ -r "/proc/$frontend_id/cmdline" ] && [ -n "$frontend_id" ] || return 0
	arguments=$(tr '\0' '\n' <"/proc/$frontend_id/cmdline") || return
	printf '%s\n' "$arguments" | while IFS= read -r path; do
		case $path in
		http://* | https://*)
			read_cache_settings || exit
			path=${path##*/} path=$archives_directory${path%%:*}
			;;
		esac
		if [ -f "$path" ] && head -c 21 <"$path" | grep -qx debian-binary; then
			printf '%s\n' "$path"
		fi
	done
}

# check_pins fails if apt removes a pinned package, or takes it from another suite, only because of the pins.
check_pins() {
	pins=$(cat '@PINS@') &&
		command_line=$(printf '%s\n' "$input" | LC_ALL=C sed -n '/^$/q; s/^CommandLine::AsString=//Ip') &&
		target_release=$(printf '%s\n' "$input" | LC_ALL=C sed -n '/^$/q; s/^APT::Default-Release=//Ip') || return
	printf '%s\n' "$actions" | {
		needs_check=false
		while read -r name installed_version _ version action; do
			case $action in
			'' | '**CONFIGURE**') continue ;;
			'**REMOVE**') set -- "$@" "${name%%:*}-" ;;
			*) set -- "$@" "${name%%:*}=$version" ;;
			esac
			case $pins in
			*"$newline# ${name%%:*} installed $installed_version$newline"*)
				[ "$action" != '**REMOVE**' ] && [ -z "$target_release" ] || needs_check=true
				;;
			esac
		done
		$needs_check || exit 0
		can_start_program || {
			echo "pkgswarm: cannot check the change of a package whose upgrade is withdrawn; raise 'ulimit'" >&2
			exit 1
		}
		printf '%s\n' "$withdrawals" | '@PROGRAM@' apt check-pins -- '@ROOT@' "$command_line" "$target_release" "$@"
	}
}

archives_directory='' actions='' paths=$input
case $input in
'VERSION 2'*)
	actions=$(printf '%s\n' "$input" | LC_ALL=C sed '1,/^$/d') &&
		paths=$(printf '%s\n' "$actions" | print_action_paths) || exit
	;;
esac
case $input in
*"${newline}Binary=apt$newline"* | *"${newline}Binary=apt-get$newline"*) ;;
*) paths=$(printf '%s\n' "$paths" && print_argument_paths) || exit ;;
esac
[ -n "$paths" ] || exit 0

run_program() { printf '%s\n' "$input" | '@PROGRAM@' apt "$1"; }

renew_copies
if is_on_hold; then
	can_start_program || print_limit_error
	run_program check-lists || exit
fi
if [ -t 1 ] && can_start_program; then
	run_program print-savings 2>/dev/null
fi
if ! can_start_program || ! withdrawals=$(run_program print-withdrawals 2>/dev/null); then
	withdrawals=$(print_saved_withdrawals; fetch_withdrawals "$input") || {
		printf '%s\n' "$fork_error" >&2
		exit 1
	}
fi
[ ! -e '@PINS@' ] || check_pins || exit
# apt's sandbox user must not replace a plain package while the hooks and dpkg read it. This follows the query, which
# may need the directory. The hooks after dpkg and before an update return it to that user.
case $paths in
*'@PLAIN_SUFFIX@'*) chown 0 '@CACHE_DIRECTORY@/archives/partial' 2>/dev/null ;;
esac
[ -n "$withdrawals" ] || exit 0
# apt removes this prefix from the paths that have it.
chroot_directory=$(printf '%s\n' "$input" | LC_ALL=C sed -n '/^$/q; s/%20/ /g; s/^DPkg::Chroot-Directory=//Ip') || exit
printf '%s\n' "$paths" | {
	exit_code=0
	while IFS= read -r path; do
		[ ! -e "$chroot_directory$path" ] || path=$chroot_directory$path
		[ -e "$path" ] || continue # apt's methods check a file that nala has not downloaded.
		hash=$(sha256sum <"$path") || exit
		published_hash='' # The name of a plain package has the hash of its published file.
		case $path in
		*/partial/*'@PLAIN_SUFFIX@') published_hash=${path%'@PLAIN_SUFFIX@'} published_hash=${published_hash##*.} ;;
		esac
		find_withdrawal "${hash%% *}" "$withdrawals" || find_withdrawal "${published_hash:-${hash%% *}}" "$withdrawals" || continue
		printf 'pkgswarm: %s: %s\n' "$path" "$refusal" >&2
		case $path in
		'@CACHE_DIRECTORY@'/archives/partial/*'@PLAIN_SUFFIX@') rm -f "$path" ;;
		esac
		exit_code=1
	done
	exit $exit_code
}
