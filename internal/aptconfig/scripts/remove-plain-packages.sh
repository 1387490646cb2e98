#!/bin/sh
# Written by "pkgswarm apt enable". apt runs it after dpkg. It deletes the plain packages in apt's cache, which are
# large, and which apt never uses again. The method has left a record of each.
for record in '@CACHE_DIRECTORY@'/archives/partial/*.deb'@RECORD_SUFFIX@'; do
	[ -e "$record" ] || continue
	name=${record##*/}
	name=${name%'@RECORD_SUFFIX@'}
	rm -f '@CACHE_DIRECTORY@'/archives/"$name" "${record%/*}/$name.plain" && rm -f "$record"
done 2>/dev/null
exit 0
