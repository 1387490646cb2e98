#!/bin/sh
# Written by "pkgswarm apt enable". apt runs it with the argument "update" after each update, and "dpkg" after dpkg.
# The second argument is its process ID.
# It keeps the installed version of each package whose upgrade needs a withdrawn file, so that other upgrades proceed.
# It never fails: without the pins, the upgrade reports the withdrawal.
# shellcheck disable=SC3067 # dash and bash have -O.
[ -O '@SCRIPT_DIRECTORY@' ] || exit 0
# shellcheck source-path=SCRIPTDIR source=functions.sh
. '@SCRIPT_DIRECTORY@/functions'
enter_apt_directory "$2"
export PATH # After "env -i", only the shell has a default.

has_kept_package_changed() {
	# shellcheck disable=SC2016 # dpkg-query expands them.
	sed -n 's/^Package: //p' '@PINS@' |
		xargs dpkg-query --root='@ROOT@' --show --showformat='# ${Package} ${db:Status-Status} ${Version}\n' 2>&1 |
		grep -qvxFf '@PINS@'
}

# lists_have_withdrawal is much faster than apt's resolver.
lists_have_withdrawal() {
	hashes=$(print_saved_withdrawals | cut -c 1-64)
	[ -n "$hashes" ] || return
	eval "$(apt-config shell lists_directory Dir::State::lists/d)"
	printf '%s\n' "$hashes" | {
		/usr/lib/apt/apt-helper cat-file "${lists_directory:?}"*_Packages* 2>/dev/null </dev/null | grep -qFf /proc/self/fd/3
	} 3<&0
}

# uses_system_lists fails if APT_CONFIG selects private lists, which say nothing about the system's upgrades.
uses_system_lists() {
	[ -n "$APT_CONFIG" ] || return 0
	eval "$(apt-config shell lists_directory Dir::State::lists/d
		APT_CONFIG='' apt-config shell default_directory Dir::State::lists/d)"
	# shellcheck disable=SC3013,SC2154 # dash and bash have -ef. eval sets the variables.
	[ "$lists_directory" -ef '@LISTS_DIRECTORY@' ] || [ "$lists_directory" -ef "$default_directory" ]
}

uses_system_lists || exit 0
if [ "$1" = dpkg ]; then
	[ -e '@PINS@' ] && has_kept_package_changed || exit 0
fi
# The query finds an undo that a stopped peer has missed.
[ -x '@PROGRAM@' ] && can_start_program && lists_have_withdrawal &&
	withdrawals=$(print_configuration | '@PROGRAM@' apt print-withdrawals) &&
	printf '%s\n' "$withdrawals" | '@PROGRAM@' apt keep-versions '@ROOT@' && exit
[ ! -e '@PINS@' ] || rm -f '@PINS@'
exit 0
