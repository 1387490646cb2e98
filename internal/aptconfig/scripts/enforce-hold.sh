#!/bin/sh
# Written by "pkgswarm apt enable". apt runs it with the argument "before" or "after" around each update,
# and with its process ID.
# On hold, it deletes the lists of later generations. The update of another user does not touch the system's lists.
# shellcheck disable=SC3067 # dash and bash have -O.
[ -x '@PROGRAM@' ] && [ -O '@SCRIPT_DIRECTORY@' ] || exit 0
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'
enter_apt_directory "$2"

run_program() { print_configuration | '@PROGRAM@' apt "$1"; }

# The method replaces a list of plain packages that it cannot download with an empty one, which apt would keep.
for path in '@LISTS_DIRECTORY@'/*_'@PLAIN_LIST@'; do
	[ "$1" != before ] || [ ! -e "$path" ] || [ -s "$path" ] || rm -f "$path"
done
# An installation that has ended before dpkg has not returned this directory to apt's sandbox user.
cache_directory='@CACHE_DIRECTORY@/archives'
for path in "$cache_directory"/partial/*'@PLAIN_SUFFIX@'; do
	if [ -e "$path" ] && [ -r /proc/locks ] && ! grep -q ":$(stat -c %i "$cache_directory/lock") " /proc/locks; then
		chown _apt "$cache_directory/partial"
	fi 2>/dev/null
	break
done
[ "$1" != before ] || renew_copies
apt_id=$2
# Lists that are ahead of the mirror return to its own if the swarm cannot deliver. The update proceeds after a failure.
# If it has not downloaded the mirror's indexes, the later lists are restored.
if can_start_program; then
	lists_directory='' pattern='@SAVED_LIST_PREFIX@' action=restore-saved-lists
	[ "$1" != before ] || pattern='@AHEAD_NAME@' action=review-ahead-lists
	eval "$(run_apt_config shell lists_directory Dir::State::lists/d)"
	for path in "$lists_directory$pattern"*; do
		[ ! -e "$path" ] || run_program "$action"
		break
	done
fi
is_on_hold && can_start_program || exit 0
run_program remove-later-lists || [ "$1" = before ]
