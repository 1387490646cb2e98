# shellcheck shell=sh
# Functions that build a signed suite in the current directory. GNUPGHOME holds the keys of create_keys.

run_gpg() { gpg --quiet --batch --yes --passphrase '' --no-auto-check-trustdb "$@"; }

run_gpg_in_2020() { run_gpg --faked-system-time '20200101T000000!' "$@"; }

print_fingerprint() { run_gpg --with-colons --list-keys "<$1@test>" | awk -F: '$1 == "fpr" { print $10; exit }'; }

create_keys() {
	for algorithm in ed25519 rsa1024 rsa2048 dsa1024 nistp256 brainpoolP256r1 secp256k1; do
		run_gpg_in_2020 --quick-generate-key "Test <$algorithm@test>" "$algorithm" sign never
	done
	for name in other revoked; do
		run_gpg_in_2020 --quick-generate-key "Test <$name@test>" ed25519 sign never
	done
	run_gpg_in_2020 --quick-generate-key 'Test <expired@test>' ed25519 sign 1y
	run_gpg_in_2020 --cert-digest-algo SHA1 --quick-generate-key 'Test <sha1@test>' rsa2048 sign never
	run_gpg_in_2020 --quick-generate-key 'Test <subkey@test>' ed25519 cert never
	run_gpg_in_2020 --quick-add-key "$(print_fingerprint subkey)" ed25519 sign never
	run_gpg_in_2020 --quick-generate-key 'Test <weak-primary@test>' rsa1024 cert never
	run_gpg_in_2020 --quick-add-key "$(print_fingerprint weak-primary)" ed25519 sign never
}

# write_packages creates one package and its index, and enters the suite's directory.
write_packages() {
	mkdir -p archive/pool archive/dists/s/main/binary-amd64
	echo content >archive/pool/p_1_amd64.deb
	printf 'Package: p\nVersion: 1\nArchitecture: amd64\nFilename: pool/p_1_amd64.deb\nSize: 8\nSHA256: %s\n' \
		"$(print_hash sha256 archive/pool/p_1_amd64.deb)" >archive/dists/s/main/binary-amd64/Packages
	cd archive/dists/s || exit
}

print_hash() { "$1sum" <"$2" | cut -d ' ' -f 1; }

# write_release FIELD=ALGORITHM... lists every index under each FIELD.
write_release() {
	printf 'Suite: s\nDate: Mon, 05 Jan 2026 10:00:00 UTC\nArchitectures: amd64\nComponents: main\n' >Release
	for pair in "$@"; do
		echo "${pair%=*}:"
		for index in main/*/*; do
			echo " $(print_hash "${pair#*=}" "$index") $(stat -c %s "$index") $index"
		done
	done >>Release
}

set_field() { sed -i -e "/^$1:/d" -e "1a $1: $2" Release; }

# sign_release KEY OPTION... writes InRelease, and a keyring that holds KEY.
sign_release() {
	key=$1
	shift
	run_gpg --local-user "<$key@test>" "$@" --output InRelease --clearsign Release
	export_keys "$key"
}

export_keys() {
	for key in "$@"; do run_gpg --export "<$key@test>"; done >../../../keyring.gpg
}

# export_revocation adds the revocation of the key "revoked" to the keyring.
export_revocation() {
	sed 's/^:---/---/' "$GNUPGHOME/openpgp-revocs.d/$(print_fingerprint revoked).rev" |
		run_gpg --no-default-keyring --keyring "$PWD/../../../keyring.gpg" --import
	rm -f ../../../keyring.gpg~
}

# complete_suite signs a suite for which no keyring exists yet.
complete_suite() { [ -e ../../../keyring.gpg ] || [ -e ../../../keyring.asc ] || sign_release ed25519; }
