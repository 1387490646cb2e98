#!/bin/bash
# The functions and the first step of each script that uses one machine.
# shellcheck source=packaging/test/guest/start.sh
. /test/start.sh
archive=/srv/archive
probe_version=0

start_step() {
	echo "[$SECONDS s] $1" >&3
	# Together, the steps start the peer more often than its StartLimitBurst allows.
	systemctl reset-failed
}

print_journal() {
	journalctl -n 40 -u 'pkgswarm-*'
}

# publish_probe [FILE...] publishes the next version of a small package, and further packages.
publish_probe() {
	build_package probe $((++probe_version)) "Depends: ${probe_dependency:-dpkg}"
	reprepro -b $archive includedeb stable probe.deb "$@"
	if systemctl is-active pkgswarm-origin; then
		pkgswarm publish $archive
	fi
}

expect_probe_upgraded() {
	[[ $(dpkg-query --show -f '${Version}' probe) == "$probe_version" ]]
}

# upgrade_with PROGRAM updates and upgrades with apt or apt-get.
upgrade_with() {
	"$1" update --error-on=any
	"$1" -y upgrade
	expect_probe_upgraded
}

# The method compares each release file with the mirror's.
expect_no_apt_download_at_mirror() {
	if grep APT-HTTP /var/log/nginx/access.log | grep -v 'GET /dists/stable/InRelease '; then
		return 1
	fi
}

expect_method_enabled() {
	[[ ! -e /etc/apt/pkgswarm && ! -e /etc/apt/apt.conf.d/50pkgswarm ]]
	pkgswarm doctor --json | jq -e '.[] | select(.check == "apt") | .severity == "ok"'
}

expect_stock_apt() {
	cmp original.list /etc/apt/sources.list.d/original.list
	[[ -z $(find /etc/apt -name '*pkgswarm*') ]]
}

# create_swarm PROGRAM writes the files of an origin and its tracker.
create_swarm() {
	"$1" init --state-directory /var/lib/pkgswarm-origin --name test \
		--origin http://127.0.0.1:9980 --tracker 127.0.0.1:9979 --mirror http://mirror.test
	install -D -m 644 /var/lib/pkgswarm-origin/swarm.toml /etc/pkgswarm/swarm.toml
	install -D -m 600 /var/lib/pkgswarm-origin/trackers/0.key /var/lib/pkgswarm-tracker/tracker.key
}

start_swarm() {
	chown -R pkgswarm-origin $archive
	systemctl enable --now pkgswarm-tracker pkgswarm-origin
	pkgswarm publish $archive
	wait_until has_generation /var/lib/pkgswarm-peer
}

start_step 'create an archive and its mirror'
systemctl start dbus
create_archive $archive /test/gnupg
publish_probe "pkgswarm_${first_version:-2}_amd64.deb"
echo "server { listen 127.0.0.2:80; root $archive; }" >/etc/nginx/sites-enabled/default
nginx
echo "deb [signed-by=$archive/key.gpg] http://mirror.test stable main" >original.list
cp original.list /etc/apt/sources.list.d/
rm /etc/apt/sources.list
# Under emulation, the peer needs longer than the default timeout to start.
echo 'Acquire::pkgswarm::Timeout "120";' >/etc/apt/apt.conf.d/20timeout
apt-get update --error-on=any
