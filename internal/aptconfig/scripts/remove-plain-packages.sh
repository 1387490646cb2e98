#!/bin/sh
# Written by "pkgswarm apt enable". apt runs it after dpkg. It deletes each plain package of which dpkg has installed
# that version or a later one. The repetition of a failed installation needs the others, because the peer may have
# no base for a rebuild.
cd '@CACHE_DIRECTORY@/archives/partial' 2>/dev/null || exit 0
set --
for path in *'@PLAIN_SUFFIX@' *'.deb@LEGACY_PLAIN_SUFFIX@'; do
	[ ! -e "$path" ] || set -- "$@" "${path%%_*}"
done
[ $# -gt 0 ] || exit 0
# The check for withdrawals has taken this directory from apt's sandbox user. python-apt would download as root.
chown _apt . 2>/dev/null

# Succeeds if the file $1, NAME_VERSION_ARCHITECTURE.*, is obsolete beside the version $2 for the architecture $3.
is_obsolete() {
	case ${1##*_} in
	"$3".* | all.*) ;;
	*) [ "$3" = all ] || return ;;
	esac
	file_version=${1#*_} file_version=${file_version%_*}
	while [ "${file_version#*%3a}" != "$file_version" ]; do
		file_version=${file_version%%'%3a'*}:${file_version#*%3a}
	done
	[ "$file_version" = "$2" ] || dpkg --compare-versions "$file_version" le "$2"
}

# shellcheck disable=SC2016
dpkg-query --admindir='@DPKG_DIRECTORY@' --show \
	--showformat='${Package} ${db:Status-Eflag}-${db:Status-Status} ${Version} ${Architecture}\n' -- "$@" 2>/dev/null |
	while read -r name status version architecture; do
		case $status in
		ok-installed | ok-triggers-*) ;;
		*) continue ;;
		esac
		for path in "$name"_*'@PLAIN_SUFFIX@' "$name"_*'.deb@LEGACY_PLAIN_SUFFIX@'; do
			if [ -e "$path" ] && is_obsolete "$path" "$version" "$architecture"; then
				printf '%s\0' "$path"
				# Release 0.3.0 also left a record, and a link under apt's own name.
				cached_name=${path%'@LEGACY_PLAIN_SUFFIX@'}
				[ "$cached_name" = "$path" ] || printf '%s\0' "$cached_name@LEGACY_RECORD_SUFFIX@"
				# shellcheck disable=SC3013 # dash and bash have -ef.
				[ ! "$path" -ef "../$cached_name" ] || printf '%s\0' "../$cached_name"
			fi
		done
	done 2>/dev/null | xargs -0 rm -f --
exit 0
