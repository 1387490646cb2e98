#!/bin/sh
# Written by "pkgswarm apt enable". Fails if one of the packages that apt is about to install is withdrawn,
# or if apt's lists violate a hold. It also sees the packages that no method has handled, such as those in apt's cache.
# On a terminal it prints what peers and deltas have saved.
[ -x '@PROGRAM@' ] || exec cat >/dev/null
input=$(cat)
case $input in
'VERSION 2'*) paths=$(printf '%s\n' "$input" | LC_ALL=C sed -n '1,/^$/d; s,^\([^ ]* \)\{4\}/,/,p') || exit ;;
*) paths=$input ;;
esac
[ -n "$paths" ] || exit 0
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'

run_program() { printf '%s\n' "$input" | '@PROGRAM@' apt "$1"; }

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
[ -n "$withdrawals" ] || exit 0
printf '%s\n' "$paths" | {
	exit_code=0
	while IFS= read -r path; do
		hash=$(sha256sum <"$path") || continue
		# The record of a plain package has the hash of its published file.
		published_hash=$(grep -sxE -m 1 '[0-9a-f]{64}' "${path%/*}/partial/${path##*/}@RECORD_SUFFIX@")
		find_withdrawal "${hash%% *}" "$withdrawals" || find_withdrawal "${published_hash:-${hash%% *}}" "$withdrawals" || continue
		printf 'pkgswarm: %s: %s\n' "$path" "$refusal" >&2
		exit_code=1
	done
	exit $exit_code
}
