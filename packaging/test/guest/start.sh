#!/bin/bash
# The start of each script that packaging/test/boot runs. It exits outside that virtual machine.
grep -q systemd.run=/test/ /proc/cmdline || exit 1
cd /test || exit 1
# shellcheck source=packaging/test/common.sh
. common.sh
exec 3>/dev/console >>/test/step.log 2>&1
set -E
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
trap '(($? == 0)) || { tail -n 40 /test/step.log; print_journal | cat; sleep 2; } >&3' EXIT
export DEBIAN_FRONTEND=noninteractive HOME=/root

# build_package NAME VERSION [FIELD...] writes NAME.deb, for $architecture if that is set.
build_package() {
	mkdir -p package/DEBIAN
	printf '%s\n' "Package: $1" "Version: $2" "Architecture: ${architecture:-all}" 'Section: misc' 'Priority: optional' \
		"${@:3}" 'Maintainer: Test <test@lanthorn.example>' 'Description: test package' >package/DEBIAN/control
	dpkg-deb --build package "$1.deb"
}
