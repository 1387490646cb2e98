#!/bin/sh
# Written by "pkgswarm apt enable". apt runs it after dpkg. It deletes the plain packages in apt's cache, which are
# large. The method has left a record of each.
set -- '@CACHE_DIRECTORY@'/archives/partial/*.deb'@RECORD_SUFFIX@'
[ -e "$1" ] || exit 0
# The repair of a half-installed package needs them, because the peer may have no base for a rebuild.
# shellcheck disable=SC2016
if dpkg-query --admindir='@CACHE_DIRECTORY@/../../lib/dpkg' --show --showformat='${db:Status-Eflag}\n' 2>/dev/null |
	grep -qx reinstreq; then
	exit 0
fi
for record; do
	name=${record##*/}
	name=${name%'@RECORD_SUFFIX@'}
	rm -f '@CACHE_DIRECTORY@'/archives/"$name" "${record%/*}/$name.plain" && rm -f "$record"
done 2>/dev/null
exit 0
